package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import io.stretchlog.coordinator.PendingOffsets.Transaction;
import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.OffsetsProducer;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.coordinator.proto.OffsetsRegistration;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;

/** Executes an offsets shard's part as a participant of transactions, on its coordinator. */
final class TransactionalOffsets {
  /** A commit writes each offset and its tombstone in one command. */
  private static final int MAX_TRANSACTION_BYTES = MessageCodec.MAX_MESSAGE_BYTES / 4;

  private static final long PRODUCER_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(1);

  private TransactionalOffsets() {}

  static void commitOffsets(ShardRuntime runtime, ShardCall call, TopicCatalog catalog) {
    ShardRequest forwarded = call.getRequest();
    TxnOffsetCommitRequestData request = call.decodeBody(new TxnOffsetCommitRequestData());
    Iterator<String> topicIds = forwarded.getTopicIdsList().iterator();
    for (var topic : request.topics()) {
      topic.setTopicId(OffsetOperations.parseTopicId(topic.name(), topicIds.next(), catalog));
    }
    var transaction =
        new Transaction(
            request.producerId(), request.producerEpoch(), forwarded.getRegistration().getNumber());
    OffsetsProducer producer = runtime.getPendingOffsets().getProducer(request.producerId());
    if (transaction.epoch() < producer.getEpoch()) {
      throw Errors.INVALID_PRODUCER_EPOCH.exception();
    }
    if (transaction.number() <= producer.getMarkerNumber()) {
      throw Errors.INVALID_TXN_STATE.exception();
    }
    if (transaction.epoch() == producer.getEpoch()
        && mayBeAbandoned(forwarded, producer, runtime.getTimeMillis())) {
      call.respondWithStatus(ShardStatus.SHARD_STATUS_CONNECTION_SUPERSEDED);
      return;
    }
    MemberRegions members = runtime.getMemberRegions();
    MemberKey key = new MemberKey(request.groupId(), request.memberId());
    if (request.memberId().isEmpty()) {
      members.admitAnonymousProducer(
          request.groupId(),
          forwarded.getClientRegion(),
          request.transactionalId(),
          transaction.number());
    }
    RejoinFence.checkTransaction(
        members.findPresentMember(key),
        runtime.getTimeMillis(),
        () -> repeatsInput(runtime, request));
    List<OffsetsRecord> records =
        createPendingRecords(
            runtime.getPendingOffsets(),
            transaction,
            runtime.getShard().commitTransactionalOffset(call.getContext(), request).records());
    records.add(
        PendingOffsets.createProducerRecord(
            request.producerId(),
            producer.toBuilder()
                .setEpoch(transaction.epoch())
                .setConnectionId(forwarded.getConnectionId())
                .setGatewayIncarnation(forwarded.getGatewayIncarnation())
                .setConnectionOpenMillis(forwarded.getRegistration().getConnectionOpenMillis())
                .setFollowsAbort(false)
                .setUpdateMillis(runtime.getTimeMillis())
                .build()));
    runtime.checkOffsetGrowth(records);
    runtime.writeSerialized(records);
    members.recordTransaction(key, request.transactionalId(), transaction.number());
    runtime.runAfterCommit(() -> call.respondWithStatus(ShardStatus.SHARD_STATUS_OK));
  }

  /** Returns whether {@code request} lowers a committed offset, or raises none. */
  private static boolean repeatsInput(ShardRuntime runtime, TxnOffsetCommitRequestData request) {
    AssignedOffsets offsets = new AssignedOffsets(runtime);
    Set<Integer> comparisons = new HashSet<>();
    for (var topic : request.topics()) {
      for (var partition : topic.partitions()) {
        var key = new TopicPartition(topic.name(), partition.partitionIndex());
        long committedOffset = offsets.fetchOffset(request.groupId(), key).committedOffset();
        comparisons.add(Long.compare(partition.committedOffset(), committedOffset));
      }
    }
    return comparisons.contains(-1) || !comparisons.contains(1);
  }

  /** Is never refused by a limit. */
  static void applyMarker(ShardRuntime runtime, ShardCall call) {
    Decision marker = call.getRequest().getMarker();
    OffsetsProducer producer = runtime.getPendingOffsets().getProducer(marker.getProducerId());
    if (marker.getNumber() > producer.getMarkerNumber()) {
      OffsetsProducer.Builder next =
          producer.toBuilder()
              .setMarkerNumber(marker.getNumber())
              .setUpdateMillis(runtime.getTimeMillis());
      if (marker.getNextEpoch() > producer.getEpoch()) {
        next.setEpoch(marker.getNextEpoch()).clearConnectionId().clearFollowsAbort();
      }
      if (!marker.getIsCommit() && marker.getEpoch() == next.getEpoch()) {
        next.setFollowsAbort(true);
      }
      runtime.writeSerialized(
          List.of(PendingOffsets.createProducerRecord(marker.getProducerId(), next.build())));
    }
    resolveOffsets(
        runtime,
        new Transaction(marker.getProducerId(), (short) marker.getEpoch(), marker.getNumber()),
        marker.getIsCommit());
    runtime.runAfterCommit(() -> call.respondWithStatus(ShardStatus.SHARD_STATUS_OK));
  }

  /** Replaces each offset that a transaction may still change by UNSTABLE_OFFSET_COMMIT. */
  static void hideUnstableOffsets(PendingOffsets pending, OffsetFetchResponseGroup response) {
    if (pending.isEmpty()) {
      return;
    }
    for (OffsetFetchResponseTopics topic : response.topics()) {
      for (OffsetFetchResponsePartitions partition : topic.partitions()) {
        CoordinatorRecord tombstone =
            GroupCoordinatorRecordHelpers.newOffsetCommitTombstoneRecord(
                response.groupId(), topic.name(), partition.partitionIndex());
        if (pending.isPending(RecordCodec.serialize(tombstone).getKey())) {
          partition
              .setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code())
              .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
              .setCommittedLeaderEpoch(-1)
              .setMetadata("");
        }
      }
    }
  }

  /**
   * Forgets idle producers, and deletes offsets whose marker will never come: they were delayed
   * until their producer was forgotten, or its shard was recovered without the transaction.
   */
  static void sweepTransactions(ShardRuntime runtime, CoordinatorClient coordinator) {
    PendingOffsets pending = runtime.getPendingOffsets();
    for (long producerId :
        pending.listProducerIdsUpdatedBefore(runtime.getTimeMillis() - PRODUCER_RETENTION_MILLIS)) {
      runtime.writeSerialized(List.of(PendingOffsets.createProducerRecord(producerId, null)));
    }
    for (Transaction transaction : pending.listTransactions()) {
      coordinator.findListing(
          transaction.producerId(),
          transaction.epoch(),
          runtime.getRaftGroupId(),
          result -> {
            // A marker is applied before its decision is removed, so it has left no offsets.
            if (result.status() == Status.OK
                && result.listing() == Listing.UNLISTED
                && !runtime.isClosed()) {
              resolveOffsets(runtime, transaction, false);
            }
          });
    }
  }

  /**
   * A client abandons a request by an abort or by moving to another connection. See {@link
   * TransactionBindings}.
   */
  private static boolean mayBeAbandoned(
      ShardRequest request, OffsetsProducer producer, long nowMillis) {
    boolean isOfOtherConnection =
        producer.hasConnectionId()
            && (producer.getConnectionId() != request.getConnectionId()
                || producer.getGatewayIncarnation() != request.getGatewayIncarnation());
    OffsetsRegistration registration = request.getRegistration();
    if (registration.hasConnectionOpenMillis()) {
      // A time in the future would refuse every new connection until the clock reaches it.
      return isOfOtherConnection
          && registration.getConnectionOpenMillis() <= producer.getConnectionOpenMillis()
          && producer.getConnectionOpenMillis() <= nowMillis;
    }
    return (isOfOtherConnection || producer.getFollowsAbort()) && !registration.getIsRepeated();
  }

  private static List<OffsetsRecord> createPendingRecords(
      PendingOffsets pending, Transaction transaction, List<CoordinatorRecord> offsets) {
    Map<ByteString, Integer> sizesByKey = new HashMap<>();
    long totalBytes = 0;
    for (OffsetsRecord offset : pending.listOffsets(transaction)) {
      sizesByKey.put(offset.getKey(), offset.getSerializedSize());
      totalBytes += offset.getSerializedSize();
    }
    List<OffsetsRecord> records = new ArrayList<>();
    for (CoordinatorRecord record : offsets) {
      OffsetsRecord offset = RecordCodec.serialize(record);
      totalBytes += offset.getSerializedSize() - sizesByKey.getOrDefault(offset.getKey(), 0);
      // A key that the request repeats is counted each time, which bounds the command too.
      sizesByKey.remove(offset.getKey());
      if (totalBytes > MAX_TRANSACTION_BYTES) {
        throw Errors.INVALID_COMMIT_OFFSET_SIZE.exception(
            "the offsets of one transaction exceed " + MAX_TRANSACTION_BYTES + " bytes");
      }
      records.add(PendingOffsets.createPendingRecord(transaction, offset));
    }
    return records;
  }

  private static void resolveOffsets(
      ShardRuntime runtime, Transaction transaction, boolean isCommit) {
    PendingOffsets pending = runtime.getPendingOffsets();
    List<OffsetsRecord> records = new ArrayList<>();
    for (OffsetsRecord offset : pending.listOffsets(transaction)) {
      records.add(PendingOffsets.createTombstone(transaction, offset.getKey()));
      if (isCommit) {
        // These may take effect alone, because the marker is repeated until it has succeeded.
        runtime.writeSerialized(pending.listSuperseded(offset.getKey(), transaction));
        records.add(offset);
      }
    }
    runtime.writeSerialized(records);
  }
}
