package io.stretchlog.kafka.group;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.kafka.group.proto.OffsetsRecord;
import io.stretchlog.kafka.group.proto.ShardRequest;
import io.stretchlog.kafka.group.proto.ShardResponse;
import io.stretchlog.kafka.group.proto.ShardStatus;
import io.stretchlog.replication.Groups;
import io.stretchlog.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator of one shard, from its load on the Raft leader until the term ends or a write
 * fails. The library's state runs ahead of the replicated state by the writes in flight, so it
 * cannot be reused after either event.
 */
final class ShardRuntime {
  /** The library's read position that selects its latest state. */
  static final long LATEST_STATE = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(ShardRuntime.class);
  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();
  private static final int MAX_OPEN_CALL_COUNT = 50_000;
  private static final long MAX_UNCOMMITTED_BYTES = 4 << 20;
  private static final int MAX_SWEEPS_PER_CALL = 6;
  private static final long NO_PRODUCER_ID = -1;
  private static final short NO_PRODUCER_EPOCH = -1;

  private final Groups groups;
  private final Leadership leadership;
  private final Consumer<String> failureHandler;
  private final ShardWriter writer;
  private final ShardTimers timers;
  private final GroupCoordinatorShard shard;
  private final MemberRegions memberRegions;
  private final UnusedMemberIds unusedMemberIds;
  private final JoinSizes joinSizes;
  private final RebalanceWatches rebalanceWatches;
  private final Set<ShardCall> openCalls = new LinkedHashSet<>();
  private long replayedRecordCount;
  private boolean isClosed;

  /** Creates an empty runtime. {@code failureHandler} must {@link #close} it. */
  ShardRuntime(
      EventLoop loop,
      Groups groups,
      CoordinatorLibrary library,
      ImpairedRegions regions,
      Leadership leadership,
      Consumer<String> failureHandler) {
    this.groups = groups;
    this.leadership = leadership;
    this.failureHandler = failureHandler;
    writer = new ShardWriter(loop, groups, leadership, failureHandler);
    rebalanceWatches = new RebalanceWatches(loop);
    timers = new ShardTimers(loop, library.getClock(), this::writeTimerResult);
    shard = library.createShard(leadership.raftGroupId(), timers);
    memberRegions = new MemberRegions(loop, shard, writer, this::write, regions, rebalanceWatches);
    joinSizes = new JoinSizes(getMemberQuota());
    unusedMemberIds = new UnusedMemberIds(loop, memberRegions::removeUnusedId);
  }

  /** Replays the replicated state, which must not have commands in flight. */
  void load(TopicCatalog catalog) {
    for (OffsetsRecord record : leadership.state().getRecords()) {
      replay(
          SERDE.deserialize(
              record.getKey().asReadOnlyByteBuffer(), record.getValue().asReadOnlyByteBuffer()));
    }
    shard.onLoaded(catalog);
    memberRegions.load(leadership.state().getMembers());
  }

  GroupCoordinatorShard getShard() {
    return shard;
  }

  MemberRegions getMemberRegions() {
    return memberRegions;
  }

  UnusedMemberIds getUnusedMemberIds() {
    return unusedMemberIds;
  }

  RebalanceWatches getRebalanceWatches() {
    return rebalanceWatches;
  }

  JoinSizes getJoinSizes() {
    return joinSizes;
  }

  StateQuota getMemberQuota() {
    return leadership.state().getQuotas().members();
  }

  /** Returns whether a further call must wait for earlier ones. */
  boolean isOverloaded() {
    return openCalls.size() >= MAX_OPEN_CALL_COUNT
        || writer.getUncommittedBytes() >= MAX_UNCOMMITTED_BYTES;
  }

  /** Returns a call that fails with an unknown outcome if this runtime closes before its answer. */
  ShardCall openCall(
      ShardRequest request, String gatewayRegion, Consumer<ShardResponse> responder) {
    ShardCall call = new ShardCall(request, gatewayRegion, responder, openCalls::remove);
    openCalls.add(call);
    return call;
  }

  /**
   * Applies the records of a library operation to the library's state, and replicates them.
   *
   * @throws RecordTooLargeException if the operation is too large and has changed nothing
   * @throws InvalidCommitOffsetSizeException likewise, if its offsets exceed the quota
   */
  void write(CoordinatorResult<?, CoordinatorRecord> result) {
    CompletableFuture<Void> appendFuture = result.appendFuture();
    try {
      appendRecords(result);
    } catch (RuntimeException e) {
      boolean isRefused =
          e instanceof RecordTooLargeException || e instanceof InvalidCommitOffsetSizeException;
      if (isRefused && appendFuture != null) {
        appendFuture.completeExceptionally(e);
      } else if (isRefused && result.replayRecords()) {
        throw e;
      } else {
        LOG.error("Offsets group {} cannot apply its own records", leadership.raftGroupId(), e);
        failureHandler.accept(e.toString());
      }
      return;
    }
    if (appendFuture != null) {
      writer.runAfterCommit(() -> appendFuture.complete(null));
    }
  }

  /** Answers once the state from which {@code response} was computed has been committed. */
  void respondAfterCommit(ShardCall call, ApiMessage response) {
    writer.runAfterCommit(() -> call.respond(response));
  }

  /**
   * Answers a read linearizably. If a successor exists, the confirmation fails, or it succeeds only
   * after this replica has stepped down, which has already failed the call.
   */
  void respondAfterConfirmation(ShardCall call, ApiMessage response) {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    writer.runAfterCommit(() -> committed.complete(null));
    groups.confirmRead(
        leadership.raftGroupId(),
        isConfirmed -> {
          if (isConfirmed) {
            committed.thenRun(() -> call.respond(response));
          } else {
            call.respondWithStatus(ShardStatus.SHARD_STATUS_OUTCOME_UNKNOWN);
          }
        });
  }

  void updateTopics(TopicCatalog.Delta delta, TopicCatalog catalog) {
    shard.onMetadataUpdate(delta, catalog);
    if (!delta.deletedTopicIds().isEmpty()) {
      write(shard.onTopicsDeleted(delta.listDeletedTopics()));
    }
  }

  /**
   * Runs once a minute. The library never answers a join or sync that the same member has repeated,
   * so old calls are ended here; the gateway resends those that a client still awaits.
   */
  void sweep() {
    memberRegions.sweep();
    joinSizes.removeFormerMembers(memberRegions::listMemberIds);
    for (ShardCall call : List.copyOf(openCalls)) {
      if (call.incrementSweepCount() > MAX_SWEEPS_PER_CALL) {
        call.respondWithStatus(ShardStatus.SHARD_STATUS_OUTCOME_UNKNOWN);
      }
    }
  }

  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    writer.close();
    timers.close();
    unusedMemberIds.close();
    joinSizes.close();
    // Before onUnloaded, which would answer waiting joins with an error that the gateway passes on.
    List.copyOf(openCalls)
        .forEach(call -> call.respondWithStatus(ShardStatus.SHARD_STATUS_OUTCOME_UNKNOWN));
    try {
      shard.onUnloaded();
    } catch (RuntimeException e) {
      LOG.warn("Offsets group {} did not unload cleanly", leadership.raftGroupId(), e);
    }
  }

  private void writeTimerResult(CoordinatorResult<?, CoordinatorRecord> result) {
    write(result);
    rebalanceWatches.notifyAllGroupsChanged();
  }

  private void appendRecords(CoordinatorResult<?, CoordinatorRecord> result) {
    List<OffsetsRecord> records = result.records().stream().map(ShardRuntime::serialize).toList();
    LongStream sizes = records.stream().mapToLong(OffsetsRecord::getSerializedSize);
    MessageCodec.checkSize(result.isAtomic() ? sizes.sum() : sizes.max().orElse(0));
    OffsetsStateMachine state = leadership.state();
    state
        .getQuotas()
        .offsets()
        .checkGrowth(records.stream().mapToLong(state::getOffsetGrowthBytes).sum());
    if (result.replayRecords()) {
      result.records().forEach(this::replay);
    } else {
      result.records().forEach(rebalanceWatches::observeRecord);
    }
    if (!result.isAtomic()) {
      records.forEach(record -> writer.appendRecords(List.of(record)));
    } else if (!records.isEmpty()) {
      writer.appendRecords(records);
    }
  }

  private void replay(CoordinatorRecord record) {
    rebalanceWatches.observeRecord(record);
    shard.replay(replayedRecordCount++, NO_PRODUCER_ID, NO_PRODUCER_EPOCH, record);
  }

  private static OffsetsRecord serialize(CoordinatorRecord record) {
    OffsetsRecord.Builder builder =
        OffsetsRecord.newBuilder()
            .setKey(UnsafeByteOperations.unsafeWrap(SERDE.serializeKey(record)));
    byte[] value = SERDE.serializeValue(record);
    if (value != null) {
      builder.setValue(UnsafeByteOperations.unsafeWrap(value));
    }
    return builder.build();
  }
}
