package io.stretchlog.coordinator;

/** One term in which the local replica leads an offsets shard. */
record Leadership(long raftGroupId, long term, OffsetsStateMachine state) {
  /** Observes leaderships; for each shard, the two calls alternate. */
  interface Listener {
    void onLeadershipGained(Leadership leadership);

    void onLeadershipLost(long raftGroupId);
  }
}
