package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.CommitOrigin;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Delays a connection's commits to a group while a client that {@link CommitOrder} has refused in
 * its favour reconnects. Otherwise a client that commits continuously would starve every other. The
 * order of commits does not depend on this delay.
 */
final class SuspendedCommitters {
  private static final long TIMEOUT_MILLIS = 1_000;

  private record Committer(String groupId, long gatewayIncarnation, long connectionId) {
    Committer(String groupId, CommitOrigin origin) {
      this(groupId, origin.getGatewayIncarnation(), origin.getConnectionId());
    }
  }

  private record Suspension(Timer timer, List<Runnable> waitingCommits) {}

  private final EventLoop loop;
  private final Map<Committer, Suspension> suspensions = new HashMap<>();

  SuspendedCommitters(EventLoop loop) {
    this.loop = loop;
  }

  /** Does not extend a suspension that has begun. */
  void suspendCommitter(String groupId, CommitOrigin origin) {
    suspensions.computeIfAbsent(
        new Committer(groupId, origin),
        _ ->
            new Suspension(
                loop.scheduleMillis(TIMEOUT_MILLIS, () -> resumeCommitter(groupId, origin)),
                new ArrayList<>()));
  }

  void resumeCommitter(String groupId, CommitOrigin origin) {
    Suspension suspension = suspensions.remove(new Committer(groupId, origin));
    if (suspension != null) {
      suspension.timer().cancel();
      suspension.waitingCommits().forEach(loop::execute);
    }
  }

  /** Runs {@code commit} now or when the suspension ends, with the nanoseconds it has waited. */
  void runWhenResumed(String groupId, ShardRequest request, LongConsumer commit) {
    Suspension suspension =
        suspensions.get(
            new Committer(groupId, request.getGatewayIncarnation(), request.getConnectionId()));
    if (suspension == null) {
      commit.accept(0);
    } else {
      long startNanos = loop.nanoTime();
      suspension.waitingCommits().add(() -> commit.accept(loop.nanoTime() - startNanos));
    }
  }
}
