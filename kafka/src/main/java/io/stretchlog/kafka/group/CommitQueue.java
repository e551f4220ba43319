package io.stretchlog.kafka.group;

import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.kafka.group.proto.ShardRequest;
import io.stretchlog.kafka.group.proto.ShardResponse;
import io.stretchlog.kafka.group.proto.ShardStatus;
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
 * <p>Each member has one batch in flight, and its later commits merge while they wait. That keeps
 * their order across retries, and lets a consumer commit faster than once per round trip.
 *
 * <p>A commit can still be delayed beyond its successor, in a paused gateway or on the network,
 * after the client has given up and moved to another connection. So the coordinator refuses to
 * lower an offset, and returns the current ones. If the client's connection is still open after
 * that, the commit is the client's latest intent, and the gateway repeats it as a compare-and-set.
 */
final class CommitQueue {
  /** Lets the event loop see a pending close of the client's connection before confirming. */
  private static final long CONFIRMATION_DELAY_MILLIS = 10;

  private static final int MAX_BATCHES_PER_MEMBER = 64;

  private final EventLoop loop;
  private final ShardRouter router;
  private final RoutingView routing;

  /** The batches that wait behind each member's batch in flight; absent if none is in flight. */
  private final Map<MemberKey, Deque<CommitBatch>> waitingBatches = new HashMap<>();

  CommitQueue(EventLoop loop, ShardRouter router, RoutingView routing) {
    this.routing = routing;
    this.loop = loop;
    this.router = router;
  }

  void add(long raftGroupId, CommitBatch.Commit commit) {
    MemberKey member = new MemberKey(commit.request().groupId(), commit.request().memberId());
    Deque<CommitBatch> waiting = waitingBatches.get(member);
    if (waiting != null && !waiting.isEmpty() && waiting.getLast().tryAdd(commit)) {
      return;
    }
    CommitBatch batch = new CommitBatch(raftGroupId);
    batch.tryAdd(commit);
    if (waiting == null) {
      waitingBatches.put(member, new ArrayDeque<>());
      send(member, batch);
    } else if (waiting.size() < MAX_BATCHES_PER_MEMBER) {
      waiting.add(batch);
    } else {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
  }

  private void send(MemberKey member, CommitBatch batch) {
    ShardRequest request;
    try {
      request = batch.buildRequest();
    } catch (RecordTooLargeException e) {
      ShardResponse refusal =
          ShardResponse.newBuilder()
              .setStatus(ShardStatus.SHARD_STATUS_ERROR)
              .setErrorCode(Errors.INVALID_COMMIT_OFFSET_SIZE.code())
              .build();
      loop.execute(() -> complete(member, batch, refusal));
      return;
    }
    router.send(
        request,
        batch::isAwaitedByAny,
        response -> {
          if (response.getStatus() == ShardStatus.SHARD_STATUS_REWIND_UNCONFIRMED) {
            loop.scheduleMillis(
                CONFIRMATION_DELAY_MILLIS, () -> confirmRewind(member, batch, request, response));
          } else {
            complete(member, batch, response);
          }
        });
  }

  private void confirmRewind(
      MemberKey member, CommitBatch batch, ShardRequest request, ShardResponse refusal) {
    if (!batch.isAwaitedByAll(routing)) {
      complete(member, batch, refusal);
      return;
    }
    router.send(
        request.toBuilder().addAllReplacedOffsets(refusal.getReplacedOffsetsList()).build(),
        () -> batch.isAwaitedByAll(routing),
        response -> complete(member, batch, response));
  }

  private void complete(MemberKey member, CommitBatch batch, ShardResponse response) {
    // Responding can start the connection's next commit, which must queue behind the waiting ones.
    batch.respond(response);
    CommitBatch next = Objects.requireNonNull(waitingBatches.get(member)).poll();
    if (next == null) {
      waitingBatches.remove(member);
    } else {
      send(member, next);
    }
  }
}
