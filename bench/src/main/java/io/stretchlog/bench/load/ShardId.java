package io.stretchlog.bench.load;

import io.stretchlog.bench.workload.Workload;
import java.util.stream.IntStream;

/** Shard {@code index} of the {@code shardsPerRegion} that divide the clients of a region. */
public record ShardId(String region, int index, int shardsPerRegion) {
  public ShardId {
    if (!Workload.REGIONS.contains(region)) {
      throw new IllegalArgumentException(
          "region is '" + region + "'; expected one of " + Workload.REGIONS);
    }
    if (index < 0 || index >= shardsPerRegion) {
      throw new IllegalArgumentException(
          "the shard index is "
              + index
              + "; expected at least 0 and less than the shard count "
              + shardsPerRegion);
    }
  }

  public String formatName() {
    return region + "-" + index;
  }

  public int countAllShards() {
    return shardsPerRegion * Workload.REGIONS.size();
  }

  int getRegionIndex() {
    return Workload.REGIONS.indexOf(region);
  }

  /** Returns this shard's share of {@code count} partitions. */
  int[] selectIndexes(int count) {
    return IntStream.range(0, count).filter(this::ownsIndex).toArray();
  }

  /** Returns whether the producer or partition {@code itemIndex} belongs to this shard. */
  boolean ownsIndex(int itemIndex) {
    return itemIndex % countAllShards() == index * Workload.REGIONS.size() + getRegionIndex();
  }
}
