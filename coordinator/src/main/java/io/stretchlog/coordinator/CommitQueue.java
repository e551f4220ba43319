package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Forwards offset commits so that a stale one never lowers a committed offset.
 *
 * <p>Each member has one batch in flight per connection, and its later commits merge while they
 * wait. That keeps their order across retries, and lets a consumer commit faster than once per
 * round trip.
 *
 * <p>A commit can still be delayed beyond its successor, in a paused gateway or on the network,
 * after the client has given up and moved to another connection. So the coordinator refuses to
 * lower an offset, and returns the current ones. If the client's connection is still open after
 * that, the commit is the client's latest intent, and the gateway repeats it as a compare-and-set,
 * unless the client may have resent it: see {@link CommitResends}.
 *
 * <p>A delayed commit can also raise an offset that its client has lowered since, so the commits of
 * a closed connection are not sent at all. If the close is lost, {@link CommitOrder} applies.
 */
final class CommitQueue {

  /** Lets the event loop see a close of the client's connection that follows a commit. */
  private static final long CLOSE_DELAY_MILLIS = 10;

  private static final int MAX_BATCHES_PER_MEMBER = 64;

  /** The batches that wait behind each member's batch in flight; absent if none is in flight. */
  private static final class WaitingBatches implements Connection.Attachment {
    final Map<MemberKey, Deque<CommitBatch>> batchesByMember = new HashMap<>();
  }

  private final EventLoop loop;
  private final ShardRouter router;
  private final RoutingView routing;
  private final long incarnation;

  CommitQueue(EventLoop loop, ShardRouter router, RoutingView routing, long incarnation) {
    this.incarnation = incarnation;
    this.routing = routing;
    this.loop = loop;
    this.router = router;
  }

  void add(long raftGroupId, CommitBatch.Commit commit) {
    MemberKey member = new MemberKey(commit.request().groupId(), commit.request().memberId());
    Map<MemberKey, Deque<CommitBatch>> waitingBatches = getWaitingBatches(commit.client());
    Deque<CommitBatch> waiting = waitingBatches.get(member);
    if (waiting != null && !waiting.isEmpty() && waiting.getLast().tryAdd(commit)) {
      return;
    }
    CommitBatch batch = new CommitBatch(raftGroupId);
    batch.tryAdd(commit);
    if (waiting == null) {
      waitingBatches.put(member, new ArrayDeque<>());
      scheduleSend(member, batch);
    } else if (waiting.size() < MAX_BATCHES_PER_MEMBER) {
      waiting.add(batch);
    } else {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
  }

  private static Map<MemberKey, Deque<CommitBatch>> getWaitingBatches(KafkaRequest client) {
    return client
        .getConnection()
        .getAttachment(WaitingBatches.class, WaitingBatches::new)
        .batchesByMember;
  }

  private void scheduleSend(MemberKey member, CommitBatch batch) {
    loop.scheduleMillis(CLOSE_DELAY_MILLIS, () -> send(member, batch));
  }

  private void send(MemberKey member, CommitBatch batch) {
    if (!batch.isAwaited()) {
      complete(member, batch, Errors.NOT_COORDINATOR);
      return;
    }
    ShardRequest request;
    try {
      request = batch.buildRequest(incarnation, loop.nanoTime());
    } catch (RecordTooLargeException e) {
      complete(member, batch, Errors.INVALID_COMMIT_OFFSET_SIZE);
      return;
    }
    router.send(
        request,
        batch::isAwaited,
        response -> {
          if (response.getStatus() != ShardStatus.SHARD_STATUS_REWIND_UNCONFIRMED) {
            complete(member, batch, response);
          } else if (batch.mayContainResend() && !response.getFollowsMembers()) {
            complete(member, batch, CommitResends.getRefusalError(batch.getFirstRequest()));
          } else {
            loop.scheduleMillis(
                CLOSE_DELAY_MILLIS, () -> confirmRewind(member, batch, request, response));
          }
        });
  }

  private void confirmRewind(
      MemberKey member, CommitBatch batch, ShardRequest request, ShardResponse refusal) {
    if (!batch.isCertainlyAwaited(routing)) {
      complete(member, batch, refusal);
      return;
    }
    router.send(
        request.toBuilder()
            .setConnectionAgeNanos(loop.nanoTime() - request.getConnectionId())
            .addAllReplacedOffsets(refusal.getReplacedOffsetsList())
            .build(),
        () -> batch.isCertainlyAwaited(routing),
        response -> complete(member, batch, response));
  }

  private void complete(MemberKey member, CommitBatch batch, ShardResponse response) {
    if (response.getStatus() == ShardStatus.SHARD_STATUS_CONNECTION_SUPERSEDED) {
      // A client that still uses this connection retries on a new one, which supersedes all others.
      Connection connection = batch.getFirstRequest().getConnection();
      connection.closeWhenIdle();
      if (ClientSoftware.of(connection).mayBeNamedLibrdkafka()) {
        // After NOT_COORDINATOR, it drops its coordinator repeatedly with a growing backoff.
        complete(member, batch, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        return;
      }
    }
    complete(
        member,
        batch,
        response.getStatus() == ShardStatus.SHARD_STATUS_OK
            ? Errors.NONE
            : GroupGateway.getError(response).error());
  }

  private void complete(MemberKey member, CommitBatch batch, Errors error) {
    KafkaRequest client = batch.getFirstRequest();
    batch.recordError(error, loop.nanoTime());
    // Responding can start the connection's next commit, which must queue behind the waiting ones.
    batch.respond(error);
    Map<MemberKey, Deque<CommitBatch>> waitingBatches = getWaitingBatches(client);
    CommitBatch next = Objects.requireNonNull(waitingBatches.get(member)).poll();
    if (next == null) {
      waitingBatches.remove(member);
    } else {
      scheduleSend(member, next);
    }
  }
}
