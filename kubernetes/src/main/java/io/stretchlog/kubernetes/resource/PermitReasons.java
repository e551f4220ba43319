package io.stretchlog.kubernetes.resource;

/**
 * The reasons under which the operator and the webhook request permits, and by which they recognize
 * them.
 */
public final class PermitReasons {
  public static final String PREFIX = "kubernetes: ";
  public static final String EVICTION = PREFIX + "eviction";
  public static final String DELETION = PREFIX + "pod deletion";
  public static final String IMAGE_CHANGE = PREFIX + "image change";
  public static final String DISK_REPLACEMENT = PREFIX + "disk replacement";
  public static final String FORCED_DISK_REPLACEMENT = PREFIX + "forced disk replacement";
  public static final String DISRUPTION = PREFIX + "disruption";
  public static final String OVERDUE_TERMINATION = PREFIX + "overdue termination";
  public static final String ROLLOUT = PREFIX + "rollout";
  public static final String SCALE_DOWN = PREFIX + "scale-down";

  private PermitReasons() {}
}
