package io.stretchlog.transport;

import java.util.List;

/**
 * A release of Stretchlog.
 *
 * @param maxFeatureLevel the highest {@link FeatureLevel} that it supports
 */
public record Release(String version, int maxFeatureLevel) {
  /** The oldest release that runs beside {@link #CURRENT}. */
  public static final Release PREVIOUS = new Release("0.2.1", FeatureLevel.LEVEL_1);

  public static final Release CURRENT = new Release("0.3.0", FeatureLevel.MAX_SUPPORTED);

  /** Indexed by feature level. */
  private static final List<String> MIN_VERSIONS =
      List.of(PREVIOUS.version(), PREVIOUS.version(), "0.3.0");

  /**
   * Returns the version of the oldest release that runs beside this one at {@code featureLevel}.
   */
  public static String getMinVersion(int featureLevel) {
    return MIN_VERSIONS.get(featureLevel);
  }
}
