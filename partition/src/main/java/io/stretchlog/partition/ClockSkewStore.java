package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ClockSkews;
import io.stretchlog.storage.Storage;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the skews of the other regions' clocks across a restart, so that a region that is down then
 * still decides between two clocks that disagree. While all clocks agree, it writes nothing.
 */
final class ClockSkewStore {
  private static final String FILE_NAME = "clock-skews";
  private static final long INTERVAL_MILLIS = 1_000;

  private final EventLoop loop;
  private final ClusterClock clock;
  private final Storage storage;
  private Map<String, Long> storedSkewsByRegion;

  /** Restores the stored skews into {@code clock}; blocks. */
  ClockSkewStore(EventLoop loop, ClusterClock clock, Storage storage) {
    this.loop = loop;
    this.clock = clock;
    this.storage = storage;
    try {
      byte[] bytes = storage.getSmallFiles().read(FILE_NAME);
      storedSkewsByRegion =
          ClockSkews.parseFrom(bytes == null ? new byte[0] : bytes).getMillisByRegionMap();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + FILE_NAME, e);
    }
    clock.restoreSkews(storedSkewsByRegion);
  }

  /** Stores the skews from now on, whenever one has changed. */
  void startStoring() {
    loop.scheduleAligned(INTERVAL_MILLIS, this::startStoring);
    Map<String, Long> skewsByRegion = clock.getSkewsByRegion();
    // A write that finds no space would block the storage's background queue.
    if (skewsByRegion.entrySet().stream().anyMatch(this::hasChanged)
        && !storage.getWal().isFull()) {
      storedSkewsByRegion = new TreeMap<>(skewsByRegion);
      byte[] bytes =
          ClockSkews.newBuilder().putAllMillisByRegion(storedSkewsByRegion).build().toByteArray();
      storage.getSmallFiles().write(FILE_NAME, bytes, () -> {});
    }
  }

  private boolean hasChanged(Map.Entry<String, Long> skew) {
    Long storedMillis = storedSkewsByRegion.get(skew.getKey());
    return storedMillis == null
        ? !storedSkewsByRegion.isEmpty() || !ClusterClock.isWithinTolerance(skew.getValue(), 0)
        : !ClusterClock.isWithinTolerance(skew.getValue(), storedMillis);
  }
}
