package io.stretchlog.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/latency}: where the writes of the last 5 s spent their time. */
public record LatencyInfo(List<Stage> stages) {
  public static final String PATH = "/v1/latency";

  /**
   * One stage, over the brokers of {@code region}. The times are null without a sample.
   *
   * @param stage {@code queue}, {@code commit}, or a part of a commit: {@code link} or {@code disk}
   * @param peerRegion the other end of a link; otherwise null, like {@code
   *     retransmissionsPerSecond}
   * @param slowestBrokerId the broker with the highest p99 of its own
   */
  public record Stage(
      String region,
      String stage,
      @Nullable String peerRegion,
      long sampleCount,
      @Nullable Double p50Millis,
      @Nullable Double p99Millis,
      @Nullable Integer slowestBrokerId,
      @Nullable Double retransmissionsPerSecond) {}
}
