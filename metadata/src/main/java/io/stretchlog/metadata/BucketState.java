package io.stretchlog.metadata;

import java.util.Locale;

/** How a broker finds its region's bucket, best first. Brokers report the ordinal. */
public enum BucketState {
  /** The region has no {@code remote_storage} section. */
  NOT_CONFIGURED,
  HEALTHY,
  /** The bucket's owner record is readable, but other requests fail. */
  FAILING,
  /** Another cluster, or another history of this one, owns the bucket. It is only read. */
  NOT_OWNED,
  /** The bucket has no owner record: it is new, or was emptied. */
  UNCLAIMED,
  /** The owner record cannot be read. */
  UNAVAILABLE;

  /** The counter of a broker's report that holds the ordinal. */
  public static final String COUNTER_NAME = "remoteStorageState";

  /** The counter of a broker's replicas that rely on objects which the bucket may lack. */
  public static final String UNVERIFIED_COUNTER_NAME = "remoteUnverifiedReplicaCount";

  /** The counter that is 1 while objects from before a start of the whole cluster are kept. */
  public static final String HOLD_COUNTER_NAME = "remoteDeletionsHeld";

  public String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
