package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Creates real Kafka batches with a unique marker, and finds those markers in raw disk writes. The
 * disk, not the production code, thus says in which regions a batch has become durable.
 */
final class BatchRegistry {
  private static final int MARKER_PREFIX = 0xb7c1d3e5;
  private static final int MARKER_BYTES = 3 * Integer.BYTES;
  private static final int KEY_COUNT = 8;

  /** The keys in use advance with time, so that a wrong final value is not overwritten. */
  private static final int MILLIS_PER_KEY = 400;

  private final FaultCluster cluster;
  private final List<ModelBatch> batches = new ArrayList<>();

  BatchRegistry(FaultCluster cluster) {
    this.cluster = cluster;
    for (ClusterNode broker : cluster.brokers) {
      int regionBit = 1 << REGIONS.indexOf(broker.region);
      Consumer<ByteBuffer> listener =
          bytes -> forEachBatch(bytes, batch -> batch.durableRegionBits |= regionBit);
      broker.disk.setDurableWriteListener(listener);
      // A write that a power failure interrupted may have reached the disk all the same.
      broker.recoveryListener =
          recovery ->
              recovery
                  .groups()
                  .values()
                  .forEach(group ->
                      group
                          .entries()
                          .forEach(entry -> listener.accept(ByteBuffer.wrap(entry.payload()))));
    }
  }

  /** Creates a batch of one to three records; {@code producerId} is -1 without idempotence. */
  ModelBatch createBatch(long groupId, long producerId, int firstSequence, long timestamp) {
    RandomGenerator random = cluster.random;
    int id = batches.size();
    // Two copies, because a sector header may split one.
    ByteBuffer marker = ByteBuffer.allocate(2 * MARKER_BYTES);
    while (marker.hasRemaining()) {
      marker.putInt(MARKER_PREFIX).putInt(id).putInt(~id);
    }
    SimpleRecord[] records = new SimpleRecord[random.nextInt(1, 4)];
    for (int i = 0; i < records.length; i++) {
      byte[] value =
          random.nextInt(4) == 0
              ? null
              : Arrays.copyOf(
                  (id + "-" + i).getBytes(UTF_8),
                  random.nextInt(50) == 0 ? 3_000 : random.nextInt(10, 200));
      Header[] headers =
          i == 0 ? new Header[] {new RecordHeader("marker", marker.array())} : new Header[0];
      records[i] =
          new SimpleRecord(
              timestamp,
              ("key"
                      + (cluster.scheduler.getNowMillis() / MILLIS_PER_KEY
                          + random.nextInt(KEY_COUNT)))
                  .getBytes(UTF_8),
              value,
              headers);
    }
    MemoryRecords built =
        producerId < 0
            ? MemoryRecords.withRecords(Compression.NONE, records)
            : MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, firstSequence, records);
    byte[] bytes = new byte[built.sizeInBytes()];
    built.buffer().get(bytes);
    batches.add(new ModelBatch(id, groupId, bytes, List.of(records)));
    return batches.getLast();
  }

  /** Creates a producer's next batch; {@code predecessor} is null for its first. */
  ModelBatch createSuccessor(
      ModelBatch predecessor, long groupId, long producerId, int firstSequence) {
    ModelBatch batch =
        createBatch(groupId, producerId, firstSequence, cluster.scheduler.getWallClockMillis());
    batch.predecessor = predecessor;
    batch.requiresPredecessor = producerId >= 0 && predecessor != null;
    return batch;
  }

  List<ModelBatch> getBatches() {
    return batches;
  }

  /** Returns the batch whose marker {@code bytes} contain, or null. */
  ModelBatch findBatch(byte[] bytes) {
    List<ModelBatch> found = new ArrayList<>(2);
    forEachBatch(ByteBuffer.wrap(bytes), found::add);
    return found.isEmpty() ? null : found.getFirst();
  }

  private void forEachBatch(ByteBuffer bytes, Consumer<ModelBatch> consumer) {
    for (int position = 0; position <= bytes.limit() - MARKER_BYTES; position++) {
      long word = bytes.getLong(position);
      if (word == 0) {
        position += Long.BYTES - 1;
      } else if ((int) (word >>> Integer.SIZE) == MARKER_PREFIX
          && bytes.getInt(position + Long.BYTES) == ~(int) word) {
        consumer.accept(batches.get((int) word));
      }
    }
  }
}
