package io.stretchlog.simulator.faults;

import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.ReadResult;

/**
 * A consumer that changes its broker often, and sometimes rewinds or jumps to the committed end.
 */
final class ModelConsumer extends ModelClient {
  private long position;
  private boolean isSeekingEnabled = true;

  ModelConsumer(FaultCluster cluster, ModelLog log, String region, int meanIntervalMillis) {
    super(cluster, log, region, meanIntervalMillis);
  }

  @Override
  public void stop() {
    isSeekingEnabled = false;
  }

  @Override
  public boolean isCaughtUp() {
    return position == log.getEndOffset();
  }

  @Override
  void sendRequests() {
    if (getPendingRequestCount() > 0) {
      return;
    }
    int choice = isSeekingEnabled ? cluster.random.nextInt(20) : -1;
    if (choice == 0) {
      position = cluster.random.nextLong(log.getEndOffset() + 1);
    } else if (choice > 15) {
      // As after a group rebalance: the previous owner read from the most advanced replica.
      position = log.getEndOffset();
    }
    long offset = position;
    long sendMillis = cluster.scheduler.getNowMillis();
    int maxBytes = isSeekingEnabled ? 1 << cluster.random.nextInt(6, 16) : 1 << 20;
    int maxWaitMillis = cluster.random.nextInt(300);
    this.<ReadResult>sendRequest(
        (partitions, callback) ->
            partitions.read(log.groupId, offset, maxBytes, maxWaitMillis, callback),
        result -> checkResult(offset, result),
        result -> handleResult(sendMillis, result));
  }

  private void checkResult(long offset, ReadResult result) {
    cluster.trace.recordEvent(
        "fetch", this, offset, result.error(), result.batches().size(), result.endOffset());
    log.checkRead(
        offset,
        result.error() == PartitionError.OFFSET_OUT_OF_RANGE,
        result.endOffset(),
        result.batches(),
        this);
  }

  private void handleResult(long sendMillis, ReadResult result) {
    if (result.error() == PartitionError.OFFSET_OUT_OF_RANGE) {
      position = log.getStartOffset();
    } else if (!result.batches().isEmpty()) {
      position = result.batches().getLast().getEndOffset();
      recordSuccess(sendMillis);
    } else if (isCaughtUp()) {
      recordSuccess(sendMillis);
    }
  }
}
