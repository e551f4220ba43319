package io.stretchlog.transport;

import java.util.List;

/**
 * A release of Stretchlog.
 *
 * @param maxFeatureLevel the highest {@link FeatureLevel} that it supports
 */
public record Release(String version, int maxFeatureLevel) {
  /** The oldest release that runs beside {@link #CURRENT}. */
  public static final Release OLDEST_COMPATIBLE = new Release("0.2.1", FeatureLevel.LEVEL_1);

  public static final Release PREVIOUS = new Release("0.3.0", FeatureLevel.LEVEL_2);

  public static final Release CURRENT = new Release("0.3.1", FeatureLevel.MAX_SUPPORTED);

  /** Indexed by feature level. */
  private static final List<String> MIN_VERSIONS =
      List.of(
          OLDEST_COMPATIBLE.version(),
          OLDEST_COMPATIBLE.version(),
          PREVIOUS.version(),
          CURRENT.version());

  /**
   * Returns the version of the oldest release that runs beside this one at {@code featureLevel}.
   */
  public static String getMinVersion(int featureLevel) {
    return MIN_VERSIONS.get(featureLevel);
  }
}
