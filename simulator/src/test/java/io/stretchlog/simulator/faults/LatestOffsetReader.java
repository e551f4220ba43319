package io.stretchlog.simulator.faults;

import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;

/** Polls the latest offset, which must be linearizable. */
final class LatestOffsetReader extends ModelClient {
  LatestOffsetReader(FaultCluster cluster, ModelLog log, String region, int meanIntervalMillis) {
    super(cluster, log, region, meanIntervalMillis);
  }

  @Override
  public boolean isCaughtUp() {
    return true;
  }

  @Override
  void sendRequests() {
    if (getPendingRequestCount() > 0) {
      return;
    }
    long minOffset = log.getEndOffset();
    long sendMillis = cluster.scheduler.getNowMillis();
    this.<OffsetResult>sendRequest(
        (partitions, callback) ->
            partitions.listOffset(log.groupId, Partitions.LATEST_TIMESTAMP, callback),
        result -> checkResult(minOffset, result),
        result -> {
          if (result.error() == PartitionError.NONE) {
            recordSuccess(sendMillis);
          } else {
            disconnect();
          }
        });
  }

  private void checkResult(long minOffset, OffsetResult result) {
    cluster.trace.recordEvent("list-offset", this, result);
    if (result.error() == PartitionError.NONE) {
      Invariant.LATEST_OFFSET_MONOTONIC.check(
          result.offset() >= minOffset,
          "%s got latest offset %d after a replica had applied %d",
          this,
          result.offset(),
          minOffset);
      Invariant.NO_READ_PAST_COMMIT.check(
          result.offset() <= log.getEndOffset(),
          "%s got latest offset %d, but the log ends at %d",
          this,
          result.offset(),
          log.getEndOffset());
    }
  }
}
