package io.stretchlog.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/history}: what one controller has seen in the last hour.
 *
 * @param nowMillis the controller's clock, to which the samples' times refer
 * @param samples oldest first
 */
public record StatusHistory(long nowMillis, List<Sample> samples) {
  public static final String PATH = "/v1/history";

  /** The regions' figures at one time. */
  public record Sample(long timeMillis, List<RegionSample> regions) {}

  /** The acknowledged records per second and the commit's p99; null if no broker reports them. */
  public record RegionSample(
      String name, @Nullable Long recordRate, @Nullable Double latencyMillis) {}
}
