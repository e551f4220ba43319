package io.stretchlog.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a starting broker takes its clients. While the rest of its region can carry them, it
 * first catches up, and then takes one share of its groups at a time, so that the JVM compiles the
 * request path under a fraction of the load. It takes the next share only while it is not
 * overloaded, and starts over if it is degraded. See journal/rolling-restart.md.
 */
final class ClientRamp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientRamp.class);
  private static final long LEADER_TIMEOUT_MILLIS = 3_000;
  private static final long LEADER_POLL_MILLIS = 20;
  private static final long CATCH_UP_TIMEOUT_NANOS = MILLISECONDS.toNanos(15_000);
  private static final long CATCH_UP_POLL_MILLIS = 200;

  /** A slower ReadIndex means that a backlog is still arriving, which writes would queue behind. */
  private static final long MAX_READ_NANOS = MILLISECONDS.toNanos(300);

  private static final int MAX_READ_COUNT = 64;

  /** How long the first broker of a region leaves the clients of starting brokers to them. */
  private static final long REGION_START_MILLIS = 10_000;

  /** The first share loads the request path's classes. Meanwhile the write rate is measured. */
  private static final long FIRST_STEP_MILLIS = 500;

  /** The replicated entries per second from which the ramp takes its longest time. */
  private static final long FULL_RAMP_ENTRY_RATE = 8_000;

  /** An overloaded broker may postpone its shares for this many steps in all. */
  private static final int MAX_POSTPONED_STEP_COUNT = 40;

  private final EventLoop loop;
  private final Transport transport;
  private final NodeGroups groups;
  private final NodeHealth health;

  private final MetadataSource metadata;
  private final long maxStepMillis;
  private final Runnable startServing;
  private long stepMillis;
  private long postponementEndNanos;
  private boolean isClosed;

  ClientRamp(
      EventLoop loop,
      Transport transport,
      NodeGroups groups,
      MetadataSource metadata,
      long maxRampMillis,
      Runnable startServing) {
    this.loop = loop;
    this.transport = transport;
    this.groups = groups;
    health = groups.getHealth();

    this.metadata = metadata;
    this.maxStepMillis = maxRampMillis / PeerFlags.SHARE_COUNT;
    this.startServing = startServing;
  }

  /** Call it once, when the replicas are open. */
  void start() {
    awaitLeaders(loop.nanoTime() + MILLISECONDS.toNanos(LEADER_TIMEOUT_MILLIS));
  }

  void close() {
    isClosed = true;
  }

  /** Until a replica knows its leader, another broker of the region serves its clients faster. */
  private void awaitLeaders(long deadlineNanos) {
    groups.queryGroups(
        owned -> owned.listOpenGroupIds().stream().allMatch(groupId -> hasLeader(owned, groupId)),
        answers -> {
          if (!answers.contains(false) || loop.nanoTime() - deadlineNanos >= 0) {
            awaitCatchUp(loop.nanoTime() + CATCH_UP_TIMEOUT_NANOS);
          } else {
            schedule(LEADER_POLL_MILLIS, () -> awaitLeaders(deadlineNanos));
          }
        });
  }

  private void awaitCatchUp(long deadlineNanos) {
    Runnable retry = () -> schedule(CATCH_UP_POLL_MILLIS, () -> awaitCatchUp(deadlineNanos));
    if (maxStepMillis == 0 || !canRegionCarryClients()) {
      if (countServingBrokers() == 0) {
        health.setStartingRegion(true);
        schedule(REGION_START_MILLIS, () -> endRegionStart(REGION_START_MILLIS));
      }
      // No other broker has served this one's producers meanwhile.
      groups.getCongestionMonitor().markBacklog();
      startServing.run();
    } else if (loop.nanoTime() - deadlineNanos >= 0) {
      LOGGER.info("Broker {} takes clients before it has caught up", getNodeId());
      startRamp();
    } else {
      checkReads(results -> {
        if (results.stream().allMatch(result -> result.isPrompt() && !result.hasGaps())) {
          schedule(
              0,
              () -> {
                // Opening the replicas and catching up have paused the loops, and both have ended.
                health.discardPauses();
                startRamp();
              });
        } else {
          retry.run();
        }
      });
    }
  }

  private void checkReads(Consumer<List<ReadResult>> callback) {
    OwnerLoops loops = groups.getLoops();
    loops.queryAll(
        (loopIndex, onAnswer) ->
            new ReadCheck(loops, loopIndex, groups.getGroups(loopIndex), onAnswer).start(),
        callback);
  }

  /** When a whole region starts, waiting would leave all its clients to the first few brokers. */
  private boolean canRegionCarryClients() {
    long servingCount = countServingBrokers();
    return servingCount > 0 && servingCount * 2 >= listRegionBrokers().size();
  }

  /** Waits up to {@code remainingMillis} more for brokers that are running but not yet serving. */
  private void endRegionStart(long remainingMillis) {
    boolean isAnyBrokerStarting =
        listRegionBrokers().stream()
            .map(broker -> health.getStatus(broker.nodeId()))
            .anyMatch(status -> status.isReachable() && !status.isServingClients());
    if (isAnyBrokerStarting && remainingMillis > 0) {
      schedule(CATCH_UP_POLL_MILLIS, () -> endRegionStart(remainingMillis - CATCH_UP_POLL_MILLIS));
    } else {
      health.setStartingRegion(false);
    }
  }

  private long countServingBrokers() {
    return listRegionBrokers().stream()
        .map(Node::nodeId)
        .filter(nodeId -> nodeId != getNodeId() && !health.isStartingRegion(nodeId))
        .filter(nodeId -> health.getStatus(nodeId).servesAllClients())
        .count();
  }

  private List<Node> listRegionBrokers() {
    return metadata.getImage().getBrokers(transport.getLocalNode().region());
  }

  private void startRamp() {
    health.setWithheldShareCount(PeerFlags.SHARE_COUNT - 1);
    startServing.run();
    countCommittedEntries(startCount ->
        schedule(
            FIRST_STEP_MILLIS,
            () -> countCommittedEntries(count -> takeSecondShare(count - startCount))));
  }

  private void takeSecondShare(long newEntryCount) {
    long entryRate = newEntryCount * 1_000 / FIRST_STEP_MILLIS;
    stepMillis = Math.clamp(maxStepMillis * entryRate / FULL_RAMP_ENTRY_RATE, 0, maxStepMillis);
    postponementEndNanos =
        loop.nanoTime()
            + MILLISECONDS.toNanos(stepMillis * (PeerFlags.SHARE_COUNT + MAX_POSTPONED_STEP_COUNT));
    takeShareUnlessOverloaded(1);
  }

  /** Its substitutes serve a share faster than a broker whose compiler still takes its CPU time. */
  private void takeShareUnlessOverloaded(int shareIndex) {
    if (loop.nanoTime() - postponementEndNanos >= 0 || !canRegionCarryClients()) {
      takeShare(shareIndex);
      return;
    }
    if (isDegraded()) {
      // It has no clients now, so its reads are prompt. All its shares would return at once.
      health.setWithheldShareCount(PeerFlags.SHARE_COUNT - 1);
      schedule(CATCH_UP_POLL_MILLIS, this::resumeRamp);
      return;
    }
    checkReads(results -> {
      if (results.stream().allMatch(ReadResult::isPrompt) && !isDegraded()) {
        schedule(0, () -> takeShare(shareIndex));
      } else {
        schedule(CATCH_UP_POLL_MILLIS, () -> takeShareUnlessOverloaded(shareIndex));
      }
    });
  }

  /** Gives the first share a whole step after the verdict has ended. */
  private void resumeRamp() {
    schedule(isDegraded() ? 0 : stepMillis, () -> takeShareUnlessOverloaded(1));
  }

  private boolean isDegraded() {
    return health.getStatus(getNodeId()).isDegraded();
  }

  private void takeShare(int shareIndex) {
    health.setWithheldShareCount(PeerFlags.SHARE_COUNT - 1 - shareIndex);
    if (shareIndex + 1 < PeerFlags.SHARE_COUNT) {
      schedule(stepMillis, () -> takeShareUnlessOverloaded(shareIndex + 1));
    } else {
      LOGGER.info(
          "Broker {} has taken all its clients, in steps of {} ms", getNodeId(), stepMillis);
    }
  }

  private void countCommittedEntries(LongConsumer callback) {
    groups.queryGroups(
        owned ->
            owned.listOpenGroupIds().stream()
                .map(owned::getStatus)
                .filter(Objects::nonNull)
                .mapToLong(GroupStatus::commitIndex)
                .sum(),
        counts -> callback.accept(counts.stream().mapToLong(Long::longValue).sum()));
  }

  private static boolean hasLeader(Groups groups, long groupId) {
    return groups.getLeaderNodeId(groupId) != Groups.NO_NODE;
  }

  private int getNodeId() {
    return transport.getLocalNode().nodeId();
  }

  private void schedule(long delayMillis, Runnable task) {
    loop.scheduleMillis(
        delayMillis,
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  private record ReadResult(boolean isPrompt, boolean hasGaps) {}

  /** Times a ReadIndex on a sample of one loop's groups. */
  private static final class ReadCheck {
    private final EventLoop loop;
    private final Groups groups;
    private final int maxReadCount;
    private final Consumer<ReadResult> callback;
    private final long startNanos;
    private int outstandingCount = 1;
    private boolean hasFailed;

    ReadCheck(OwnerLoops loops, int loopIndex, Groups groups, Consumer<ReadResult> callback) {
      this.groups = groups;
      this.callback = callback;
      loop = loops.getLoop(loopIndex);
      maxReadCount = Math.ceilDiv(MAX_READ_COUNT, loops.getCount());
      startNanos = loop.nanoTime();
    }

    void start() {
      List<Long> groupIds = new ArrayList<>(groups.listOpenGroupIds());
      groupIds.removeIf(groupId -> !hasLeader(groups, groupId) || groups.isDetached(groupId));
      Collections.shuffle(groupIds, loop.getRandom());
      for (long groupId : groupIds.subList(0, Math.min(groupIds.size(), maxReadCount))) {
        outstandingCount++;
        groups.confirmRead(groupId, this::completeRead);
      }
      completeRead(true);
    }

    private void completeRead(boolean isConfirmed) {
      hasFailed |= !isConfirmed;
      if (--outstandingCount > 0) {
        return;
      }
      // Gaps are checked last, because a read may have waited for the snapshot that creates one.
      callback.accept(
          new ReadResult(
              !hasFailed && loop.nanoTime() - startNanos <= MAX_READ_NANOS,
              groups.listOpenGroupIds().stream().anyMatch(groups::hasGaps)));
    }
  }
}
