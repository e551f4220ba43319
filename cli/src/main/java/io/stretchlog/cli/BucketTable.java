package io.stretchlog.cli;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.metadata.BucketState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The part of {@code stretchlog status} that shows the regions' buckets. */
final class BucketTable {
  private BucketTable() {}

  /** Prints nothing unless a broker has a bucket. */
  static void printBuckets(Output output, ClusterStatus status) {
    Map<String, List<ClusterStatus.NodeStatus>> brokersByRegion =
        status.brokers().stream()
            .filter(
                broker -> broker.isUp() && broker.counters().containsKey(BucketState.COUNTER_NAME))
            .collect(
                Collectors.groupingBy(
                    ClusterStatus.NodeStatus::region, TreeMap::new, Collectors.toList()));
    if (brokersByRegion.isEmpty()) {
      return;
    }
    output.printLine("");
    output.printTable(
        "BUCKET-OF-REGION STATE STORED-MB PENDING-MB LOST-OBJECTS",
        brokersByRegion.entrySet(),
        region ->
            List.of(
                region.getKey(),
                describeWorstState(region.getValue()),
                streamCounter(region.getValue(), "remoteStoredBytes").sum() / 1_000_000,
                streamCounter(region.getValue(), "remotePendingBytes").sum() / 1_000_000,
                streamCounter(region.getValue(), "remoteLostObjectCount").sum()));
    List<String> heldRegions =
        brokersByRegion.entrySet().stream()
            .filter(
                region -> streamCounter(region.getValue(), BucketState.HOLD_COUNTER_NAME).sum() > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (!heldRegions.isEmpty()) {
      output.printLine(
          "Deletions are held in regions "
              + heldRegions
              + ": objects from before the start of the whole cluster are kept, because it may be a"
              + " copy. If no other copy is needed, run 'stretchlog remote-storage"
              + " release-deletions' for each.");
    }
  }

  private static String describeWorstState(List<ClusterStatus.NodeStatus> brokers) {
    long ordinal = streamCounter(brokers, BucketState.COUNTER_NAME).max().orElseThrow();
    BucketState state =
        BucketState.values()[Math.clamp(ordinal, 0, BucketState.values().length - 1)];
    if (state == BucketState.HEALTHY) {
      return state.formatName();
    }
    List<Integer> brokerIds =
        brokers.stream()
            .filter(broker -> getCounter(broker, BucketState.COUNTER_NAME) == ordinal)
            .map(ClusterStatus.NodeStatus::id)
            .toList();
    return state.formatName() + ": see the logs of brokers " + brokerIds;
  }

  private static LongStream streamCounter(List<ClusterStatus.NodeStatus> brokers, String name) {
    return brokers.stream().mapToLong(broker -> getCounter(broker, name));
  }

  private static long getCounter(ClusterStatus.NodeStatus broker, String name) {
    return broker.counters().getOrDefault(name, 0L);
  }
}
