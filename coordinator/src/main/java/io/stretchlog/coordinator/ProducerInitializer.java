package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.proto.TransactionalIdRecord;
import io.stretchlog.coordinator.transaction.ProducerIds;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Executes InitProducerId on a shard's leader, which alone can check the quota of ids. */
record ProducerInitializer(
    EventLoop loop,
    Groups groups,
    MetadataSource metadata,
    TransactionClient client,
    ReplicaQuotas quotas,
    int maxTimeoutMillis) {
  private static final long POLL_INTERVAL_MILLIS = 10;

  /** The wait for markers ends well before the gateway's call times out. */
  private static final int MAX_POLL_COUNT = 200;

  void initProducer(Leadership leadership, TransactionSweeper sweeper, ShardCall call) {
    InitProducerIdRequestData request = call.decodeBody(new InitProducerIdRequestData());
    String transactionalId = request.transactionalId();
    long shard = leadership.raftGroupId();
    TransactionTable table = leadership.state().getTransactions();
    if (table.findRecord(transactionalId) == null) {
      try {
        quotas.checkTransactionalIdGrowth(
            shard, transactionalId.length() + (long) TransactionTable.RECORD_OVERHEAD_BYTES);
      } catch (CoordinatorNotAvailableException e) {
        // Flink may commit a transaction again until its timeout.
        sweeper.expireIds(maxTimeoutMillis);
        throw e;
      }
    }
    int shardIndex = metadata.getImage().getPartition(shard).partitionIndex();
    TransactionCommand.Builder command =
        TransactionClient.createCommand(
            transactionalId, request.producerId(), request.producerEpoch());
    command
        .getInitBuilder()
        .setNewProducerId(ProducerIds.createId(loop.getRandom().nextLong(), shardIndex))
        .setTimeoutMillis(request.transactionTimeoutMs())
        .setHasExpectedEpoch(request.producerId() != RecordBatch.NO_PRODUCER_ID);
    // Bound to this term, so that it cannot fence the producer after its retry at the next leader.
    groups.proposeAsLeader(
        shard,
        leadership.term(),
        TransactionClient.encodeCommand(client.buildCommand(command)),
        TransactionClient.adaptCallback(
            result -> respondAfterMarkers(table, transactionalId, result, call, 0)));
  }

  /** An application expects to see the results of its predecessor's transactions afterwards. */
  private void respondAfterMarkers(
      TransactionTable table,
      String transactionalId,
      CoordinatorResult result,
      ShardCall call,
      int pollCount) {
    TransactionalIdRecord record = table.findRecord(transactionalId);
    var response = new InitProducerIdResponseData().setProducerEpoch(RecordBatch.NO_PRODUCER_EPOCH);
    if (result.status() == Status.UNAVAILABLE) {
      call.respondWithStatus(ShardStatus.SHARD_STATUS_OUTCOME_UNKNOWN);
    } else if (result.status() != Status.OK) {
      call.respond(response.setErrorCode(TransactionGateway.convertStatus(result.status()).code()));
    } else if (record == null
        || record.getEpoch() != result.epoch()
        || pollCount > MAX_POLL_COUNT) {
      call.respond(response.setErrorCode(Errors.CONCURRENT_TRANSACTIONS.code()));
    } else if (record.getPendingDecisionsCount() == 0) {
      call.respond(response.setProducerId(record.getProducerId()).setProducerEpoch(result.epoch()));
    } else if (!call.isComplete()) {
      loop.scheduleMillis(
          POLL_INTERVAL_MILLIS,
          () -> respondAfterMarkers(table, transactionalId, result, call, pollCount + 1));
    }
  }
}
