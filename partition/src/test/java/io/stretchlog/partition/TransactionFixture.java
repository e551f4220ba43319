package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TestBatches.createTransactionalBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.transaction.TransactionCommands;
import io.stretchlog.partition.transaction.TransactionMarker;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Partition 1 of a {@link PartitionCluster}. Each producer has one transaction, of epoch 0. */
final class TransactionFixture {
  static final long GROUP_ID = 1;

  final PartitionCluster partitions = new PartitionCluster(1, 1);

  TransactionFixture start(Map<String, String> topicConfig) {
    partitions.settings = PartitionSettings.parseTopicConfig(topicConfig);
    partitions.start();
    return this;
  }

  void openTransaction(long producerId, String key, String value) {
    openTransaction(producerId, 0, createRecord(partitions.getWallClockMillis(), key, value));
  }

  void openTransaction(long producerId, int epoch, SimpleRecord record) {
    byte[] batch = createTransactionalBatch(producerId, epoch, 0, record);
    assertThat(partitions.append(1, GROUP_ID, batch).error()).isEqualTo(PartitionError.NONE);
  }

  void endTransaction(long producerId, boolean isCommit) {
    TransactionMarker marker =
        new TransactionMarker(
            producerId, (short) 0, (short) 1, 1, isCommit, partitions.getWallClockMillis());
    PartitionError result =
        partitions.awaitResult(callback ->
            partitions
                .cluster
                .getNode(1)
                .host()
                .propose(
                    GROUP_ID,
                    TransactionCommands.encodeMarker(marker),
                    new ProposalAdapter((error, _) -> callback.accept(error))));
    assertThat(result).isEqualTo(PartitionError.NONE);
  }

  void runTransaction(long producerId, String key, String value, boolean isCommit) {
    openTransaction(producerId, key, value);
    endTransaction(producerId, isCommit);
  }

  ReadResult readCommitted(int nodeId, long offset, int maxWaitMillis) {
    return partitions.awaitResult(callback ->
        partitions
            .getHost(nodeId)
            .readCommitted(GROUP_ID, offset, 64 << 10, maxWaitMillis, callback));
  }

  long getLastStableOffset(int nodeId) {
    OffsetResult result = listCommittedOffset(nodeId, Partitions.LATEST_TIMESTAMP);
    assertThat(result.error()).isEqualTo(PartitionError.NONE);
    return result.offset();
  }

  OffsetResult listCommittedOffset(int nodeId, long timestamp) {
    return partitions.awaitResult(
        callback -> partitions.getHost(nodeId).listCommittedOffset(GROUP_ID, timestamp, callback));
  }

  /** Consumes as a client does, whose position must end at the last stable offset. */
  List<String> consumeCommittedValues(int nodeId) {
    long stableOffset = getLastStableOffset(nodeId);
    long offset = listCommittedOffset(nodeId, Partitions.EARLIEST_TIMESTAMP).offset();
    List<String> values = new ArrayList<>();
    for (int readCount = 0; offset < stableOffset; readCount++) {
      assertThat(readCount).as("reads before offset %d", offset).isLessThan(1_000);
      ReadResult result = readCommitted(nodeId, offset, 100);
      assertThat(result.error()).isEqualTo(PartitionError.NONE);
      for (StoredBatch batch : result.batches()) {
        if (!BatchHeader.isControlBatch(batch.bytes())) {
          TestBatches.decodeRecords(batch).forEach(record -> values.add(record.value()));
        }
        offset = batch.getEndOffset();
      }
    }
    assertThat(offset).isEqualTo(stableOffset);
    return values;
  }
}
