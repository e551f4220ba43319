package io.stretchlog.storage.api;

/** The format versions of a data directory, one for each feature level. Each covers every file. */
public final class FormatVersion {
  /** The version of a new directory, which every release reads. */
  public static final int INITIAL = 1;

  /** The first version with compressed segments. */
  public static final int COMPRESSION = 3;

  /** The first version whose checksums cover the file and the position of a batch. */
  public static final int SALTED_CHECKSUMS = 3;

  /** The highest version that this release reads. */
  public static final int MAX_SUPPORTED = 4;

  private FormatVersion() {}

  /** Returns the version that a directory needs before its node uses {@code featureLevel}. */
  public static int fromFeatureLevel(int featureLevel) {
    return INITIAL + featureLevel;
  }

  /** Returns the highest feature level that a directory of {@code formatVersion} permits. */
  public static int toFeatureLevel(int formatVersion) {
    return formatVersion - INITIAL;
  }
}
