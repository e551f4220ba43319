package io.stretchlog.transport;

import java.util.List;

/**
 * A release of Stretchlog.
 *
 * @param maxFeatureLevel the highest {@link FeatureLevel} that it supports
 */
public record Release(String version, int maxFeatureLevel) {
  /** The release of a peer that reports none. */
  public static final Release FIRST = new Release("0.1.0", FeatureLevel.INITIAL);

  public static final Release CURRENT = new Release("0.3.0", FeatureLevel.MAX_SUPPORTED);

  /** Indexed by feature level. */
  private static final List<String> MIN_VERSIONS = List.of(FIRST.version(), "0.2.0", "0.3.0");

  /** Returns the version of the oldest release that supports {@code featureLevel}. */
  public static String getMinVersion(int featureLevel) {
    return MIN_VERSIONS.get(featureLevel);
  }
}
