package io.stretchlog.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rolling restart: one restart permit per node, which the gate admits a region at a time.
 *
 * @param permits in execution order, final ones included
 */
public record RollingRestartInfo(
    long rollingRestartId,
    int nodeCount,
    int restartedCount,
    boolean isFinished,
    List<PermitInfo> permits) {
  /** The body of {@code POST /v1/rolling-restarts}; {@code region} is null for all regions. */
  public record Request(@Nullable String region) {}
}
