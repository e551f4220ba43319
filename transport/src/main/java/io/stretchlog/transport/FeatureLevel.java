package io.stretchlog.transport;

/**
 * The cluster's feature level, which says which peer messages, log entries and disk formats every
 * node understands. A node accepts everything that its release supports, but sends or writes only
 * what the current level includes. The level never decreases. See docs/upgrading.md.
 */
public final class FeatureLevel {
  /** The level of a cluster that 0.1.0 created, until it is finalized. */
  public static final int INITIAL = 0;

  public static final int LEVEL_1 = 1;

  public static final int LEVEL_2 = 2;

  public static final int LEVEL_3 = 3;

  /** The highest level that this release supports, and the level of a new cluster. */
  public static final int MAX_SUPPORTED = LEVEL_3;

  private FeatureLevel() {}
}
