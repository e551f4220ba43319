package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import io.stretchlog.coordinator.proto.CommitOrigin;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;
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
  private static final int MAX_OPEN_CALL_COUNT = 50_000;
  private static final long MAX_UNCOMMITTED_BYTES = 4 << 20;
  private static final int MAX_SWEEPS_PER_CALL = 6;
  private static final long NO_PRODUCER_ID = -1;
  private static final short NO_PRODUCER_EPOCH = -1;

  private final EventLoop loop;
  private final long loadNanos;
  private final Groups groups;
  private final ClusterClock clock;
  private final Leadership leadership;
  private final Consumer<String> failureHandler;
  private final ShardWriter writer;
  private final ShardTimers timers;
  private final GroupCoordinatorShard shard;
  private final MemberRegions memberRegions;
  private final UnusedMemberIds unusedMemberIds;
  private final SuspendedCommitters suspendedCommitters;
  private final JoinSizes joinSizes;
  private final RebalanceWatches rebalanceWatches;
  private final ReplicaQuotas quotas;
  private final ResponseBudget responseBudget;
  private final StoredMembers storedMembers;
  private final StartOffsets startOffsets;
  private final OffsetRenewal offsetRenewal;
  private final PendingOffsets pendingOffsets = new PendingOffsets();

  /** The topics that have had offsets here, until their deletion has been applied. */
  private final Set<DeletedTopic> committedTopics = new LinkedHashSet<>();

  private final Set<ShardCall> openCalls = new LinkedHashSet<>();
  private TopicCatalog catalog = new TopicCatalog(MetadataImage.EMPTY);
  private long replayedRecordCount;
  private boolean isClosed;

  /** Creates an empty runtime. {@code failureHandler} must {@link #close} it. */
  ShardRuntime(
      EventLoop loop,
      Groups groups,
      CoordinatorLibrary library,
      ImpairedRegions regions,
      ReplicaQuotas quotas,
      ResponseBudget responseBudget,
      TransactionClient transactions,
      OffsetLookup offsetLookup,
      Leadership leadership,
      Consumer<String> failureHandler) {
    this.loop = loop;
    loadNanos = loop.nanoTime();
    suspendedCommitters = new SuspendedCommitters(loop);
    this.quotas = quotas;
    this.responseBudget = responseBudget;
    this.groups = groups;
    clock = library.getClock();
    this.leadership = leadership;
    this.failureHandler = failureHandler;
    writer = new ShardWriter(loop, groups, leadership, failureHandler);
    rebalanceWatches = new RebalanceWatches(loop);
    timers = new ShardTimers(loop, library.getWorker(), clock, this::writeTimerResult);
    EvictedMembers evictedMembers = new EvictedMembers();
    shard = library.createShard(leadership.raftGroupId(), timers, evictedMembers::isEmpty);
    startOffsets = new StartOffsets(loop, this, writer, offsetLookup);
    storedMembers = new StoredMembers(startOffsets::recordGroupChange);
    memberRegions =
        new MemberRegions(
            loop,
            clock,
            shard,
            writer,
            this::write,
            regions,
            rebalanceWatches,
            storedMembers,
            evictedMembers,
            new MemberFencer(transactions, this::isClosed),
            startOffsets);
    offsetRenewal = new OffsetRenewal(shard, writer, clock);
    joinSizes = new JoinSizes(leadership.state().getQuotas().members());
    unusedMemberIds = new UnusedMemberIds(loop, memberRegions::removeUnusedId);
  }

  /** Replays the replicated state, which must not have commands in flight. */
  void load(TopicCatalog catalog) {
    for (OffsetsRecord record : leadership.state().getRecords()) {
      if (PendingOffsets.isOwnRecord(record)) {
        pendingOffsets.applyRecord(record);
        continue;
      }
      if (OffsetCheckRecords.isOwnRecord(record)) {
        startOffsets.loadRecord(record);
        continue;
      }
      CoordinatorRecord decoded = RecordCodec.deserialize(record);
      replay(decoded);
      storedMembers.applyRecords(List.of(decoded));
    }
    shard.onLoaded(catalog);
    storedMembers.recordTopicChanges(_ -> true);
    this.catalog = catalog;
    memberRegions.load(leadership.state().getMembers());
  }

  GroupCoordinatorShard getShard() {
    return shard;
  }

  TopicCatalog getCatalog() {
    return catalog;
  }

  /** Extends the sessions of the members of {@code region}, which has a silent broker. */
  void extendSessions(String region) {
    memberRegions.listRegionMembers(region).forEach(new SessionExtender(timers)::extendSession);
  }

  MemberRegions getMemberRegions() {
    return memberRegions;
  }

  StartOffsets getStartOffsets() {
    return startOffsets;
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

  StoredMembers getStoredMembers() {
    return storedMembers;
  }

  SuspendedCommitters getSuspendedCommitters() {
    return suspendedCommitters;
  }

  PendingOffsets getPendingOffsets() {
    return pendingOffsets;
  }

  TransactionTable getTransactions() {
    return leadership.state().getTransactions();
  }

  long getRaftGroupId() {
    return leadership.raftGroupId();
  }

  long getTimeMillis() {
    return clock.getTimeMillis();
  }

  boolean isClosed() {
    return isClosed;
  }

  CommitOrder createCommitOrder(ShardCall call, OffsetCommitRequestData body, long waitNanos) {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - loadNanos);
    return CommitOrder.of(call.getRequest(), body, waitNanos, clock.getTimeMillis(), ageMillis);
  }

  /** Returns the origin of the offset that each of {@code records} would replace, or null. */
  List<@Nullable CommitOrigin> listStoredOrigins(List<CoordinatorRecord> records) {
    List<@Nullable CommitOrigin> origins = new ArrayList<>();
    records.forEach(record -> origins.add(findStoredOrigin(RecordCodec.serialize(record))));
    return origins;
  }

  /** Throws GROUP_MAX_SIZE_REACHED unless every replica has space for more member state. */
  void checkMemberGrowth(long growthBytes) {
    quotas.checkMemberGrowth(leadership.raftGroupId(), growthBytes);
  }

  /** Throws INVALID_COMMIT_OFFSET_SIZE unless every replica has space for {@code records}. */
  void checkOffsetGrowth(List<OffsetsRecord> records) {
    quotas.checkOffsetGrowth(
        leadership.raftGroupId(),
        records.stream().mapToLong(leadership.state()::getGrowthBytes).sum());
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
   * @throws GroupMaxSizeReachedException likewise, if its resolved regular expressions do
   */
  void write(CoordinatorResult<?, CoordinatorRecord> result) {
    write(result, stored -> stored);
  }

  /** {@code originUpdater} maps the stored origin of each written offset to its new one. */
  void write(
      CoordinatorResult<?, CoordinatorRecord> result,
      UnaryOperator<@Nullable CommitOrigin> originUpdater) {
    CompletableFuture<Void> appendFuture = result.appendFuture();
    try {
      appendRecords(result, originUpdater);
    } catch (RuntimeException e) {
      boolean isRefused =
          e instanceof RecordTooLargeException
              || e instanceof InvalidCommitOffsetSizeException
              || e instanceof GroupMaxSizeReachedException;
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

  /** Applies and atomically replicates committed offsets and records of {@link PendingOffsets}. */
  void writeSerialized(List<OffsetsRecord> records) {
    for (OffsetsRecord record : records) {
      if (PendingOffsets.isOwnRecord(record)) {
        pendingOffsets.applyRecord(record);
      } else {
        replay(RecordCodec.deserialize(record));
      }
    }
    if (!records.isEmpty()) {
      writer.appendRecords(records);
    }
  }

  void runAfterCommit(Runnable action) {
    writer.runAfterCommit(action);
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
    runAfterConfirmation(call, () -> call.respond(response));
  }

  /**
   * Like {@link #respondAfterConfirmation}, for a request that has changed nothing and may be
   * refused.
   */
  void respondToRead(ShardCall call, ApiMessage response) {
    ByteString body = call.encodeBody(response);
    responseBudget.reserveBytes(call, body.size());
    runAfterConfirmation(call, () -> call.respondWithBody(body));
  }

  private void runAfterConfirmation(ShardCall call, Runnable action) {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    writer.runAfterCommit(() -> committed.complete(null));
    groups.confirmRead(
        leadership.raftGroupId(),
        isConfirmed -> {
          if (isConfirmed) {
            committed.thenRun(action);
          } else {
            call.respondWithStatus(ShardStatus.SHARD_STATUS_OUTCOME_UNKNOWN);
          }
        });
  }

  void updateTopics(TopicCatalog.Delta delta, TopicCatalog catalog) {
    shard.onMetadataUpdate(delta, catalog);
    MetadataImage previous = this.catalog.image();
    storedMembers.recordTopicChanges(
        name -> !Objects.equals(previous.findTopic(name), catalog.image().findTopic(name)));
    this.catalog = catalog;
    deleteOffsets(delta.listDeletedTopics());
  }

  /**
   * Returns the topics with offsets that {@code catalog} lacks: it is stale, or they were deleted.
   */
  List<DeletedTopic> listUnknownTopics(TopicCatalog catalog) {
    return committedTopics.stream().filter(topic -> catalog.findTopic(topic.id()) == null).toList();
  }

  void deleteOffsets(List<DeletedTopic> topics) {
    if (!topics.isEmpty()) {
      write(shard.onTopicsDeleted(topics));
      topics.forEach(committedTopics::remove);
      Set<Uuid> topicIds = topics.stream().map(DeletedTopic::id).collect(Collectors.toSet());
      deletePendingOffsets((_, value) -> topicIds.contains(value.topicId()));
    }
  }

  /**
   * Completes a deletion, for which the library has seen only the committed offsets. Returns the
   * ids of the groups that had matching offsets.
   */
  Set<String> deletePendingOffsets(BiPredicate<OffsetCommitKey, OffsetCommitValue> filter) {
    Set<String> groupIds = new HashSet<>();
    for (PendingOffsets.Transaction transaction : pendingOffsets.listTransactions()) {
      List<OffsetsRecord> tombstones = new ArrayList<>();
      for (OffsetsRecord offset : pendingOffsets.listOffsets(transaction)) {
        CoordinatorRecord decoded = RecordCodec.deserialize(offset);
        OffsetCommitKey key = (OffsetCommitKey) decoded.key();
        if (filter.test(key, (OffsetCommitValue) decoded.value().message())) {
          groupIds.add(key.group());
          tombstones.add(PendingOffsets.createTombstone(transaction, offset.getKey()));
        }
      }
      writeSerialized(tombstones);
    }
    return groupIds;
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

  private void appendRecords(
      CoordinatorResult<?, CoordinatorRecord> result,
      UnaryOperator<@Nullable CommitOrigin> originUpdater) {
    List<OffsetsRecord> records = serializeWithinLimits(result, originUpdater);
    if (result.replayRecords()) {
      result.records().forEach(this::replay);
    } else {
      result.records().forEach(rebalanceWatches::observeRecord);
    }
    // Ahead of the members' records, so that no coordinator loads their departure without these.
    storedMembers.applyRecords(result.records()).forEach(this::renewOffsets);
    supersedePendingOffsets(records);
    if (!result.isAtomic()) {
      records.forEach(record -> writer.appendRecords(List.of(record)));
    } else if (!records.isEmpty()) {
      writer.appendRecords(records);
    }
  }

  /** Adds tombstones, so that no transaction replaces one of {@code records} by an older offset. */
  private void supersedePendingOffsets(List<OffsetsRecord> records) {
    if (pendingOffsets.isEmpty()) {
      return;
    }
    for (OffsetsRecord record : List.copyOf(records)) {
      if (record.hasValue()) {
        List<OffsetsRecord> tombstones = pendingOffsets.listSuperseded(record.getKey(), null);
        tombstones.forEach(pendingOffsets::applyRecord);
        records.addAll(tombstones);
      }
    }
  }

  /** Stops at the first record beyond the limit, because each repeats the group id. */
  private List<OffsetsRecord> serializeWithinLimits(
      CoordinatorResult<?, CoordinatorRecord> result,
      UnaryOperator<@Nullable CommitOrigin> originUpdater) {
    List<OffsetsRecord> records = new ArrayList<>();
    long writeBytes = 0;
    long offsetGrowthBytes = 0;
    long regexGrowthBytes = 0;
    for (CoordinatorRecord record : result.records()) {
      OffsetsRecord serialized = serializeWithOrigin(record, originUpdater);
      writeBytes = (result.isAtomic() ? writeBytes : 0) + serialized.getSerializedSize();
      MessageCodec.checkSize(writeBytes);
      if (record.key() instanceof OffsetCommitKey) {
        offsetGrowthBytes += leadership.state().getGrowthBytes(serialized);
      } else if (record.key() instanceof ConsumerGroupRegularExpressionKey) {
        regexGrowthBytes += leadership.state().getGrowthBytes(serialized);
      }
      records.add(serialized);
    }
    quotas.checkOffsetGrowth(leadership.raftGroupId(), offsetGrowthBytes);
    checkMemberGrowth(regexGrowthBytes);
    return records;
  }

  private OffsetsRecord serializeWithOrigin(
      CoordinatorRecord record, UnaryOperator<@Nullable CommitOrigin> originUpdater) {
    OffsetsRecord serialized = RecordCodec.serialize(record);
    CommitOrigin origin =
        serialized.hasValue() ? originUpdater.apply(findStoredOrigin(serialized)) : null;
    return origin == null ? serialized : serialized.toBuilder().setOrigin(origin).build();
  }

  private @Nullable CommitOrigin findStoredOrigin(OffsetsRecord record) {
    OffsetsRecord stored = writer.findLatestRecord(record.getKey());
    return stored != null && stored.hasOrigin() ? stored.getOrigin() : null;
  }

  private void renewOffsets(String groupId, Set<String> topics) {
    for (CoordinatorRecord record : offsetRenewal.createRecords(groupId, topics)) {
      replay(record);
      writer.appendRecords(List.of(serializeWithOrigin(record, stored -> stored)));
    }
  }

  private void replay(CoordinatorRecord record) {
    rebalanceWatches.observeRecord(record);
    if (record.key() instanceof OffsetCommitKey key
        && record.value() != null
        && record.value().message() instanceof OffsetCommitValue value
        && !value.topicId().equals(Uuid.ZERO_UUID)) {
      committedTopics.add(new DeletedTopic(value.topicId(), key.topic()));
    }
    shard.replay(replayedRecordCount++, NO_PRODUCER_ID, NO_PRODUCER_EPOCH, record);
  }
}
