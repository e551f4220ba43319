package io.stretchlog.admin;

import io.stretchlog.metadata.Move;
import java.util.List;
import java.util.Objects;

/** A move in progress, and what it waits for; {@code partition} is {@code topic-index}. */
public record MoveInfo(
    String partition,
    long groupId,
    String region,
    int sourceNodeId,
    int targetNodeId,
    Move.Phase phase,
    List<Blocker> blockers) {

  /**
   * The body of {@code POST /v1/moves}: the replica in the region of {@code targetBrokerId} moves
   * there.
   */
  public record Request(String topic, int partition, int targetBrokerId) {
    public Request {
      topic = Objects.requireNonNullElse(topic, "");
    }
  }

  /** The body and the response of {@code /v1/rebalancing}. */
  public record Rebalancing(boolean isEnabled) {}
}
