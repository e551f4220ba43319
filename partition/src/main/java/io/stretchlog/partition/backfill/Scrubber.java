package io.stretchlog.partition.backfill;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Slowly verifies every stored batch. The log turns a damaged range into a gap, which backfill then
 * fills, so damage is repaired while the other copies still exist.
 */
final class Scrubber {
  private static final int STEP_BYTES = 1 << 20;

  /** The cost charged for a small log, which bounds the number of steps per second. */
  private static final int MIN_STEP_BYTES = 32 << 10;

  /** Leaves two days of the default retention for pauses. */
  private static final long MAX_PASS_SECONDS = TimeUnit.DAYS.toSeconds(5);

  private static final long MAX_FIRST_DELAY_MILLIS = 60_000;
  private static final long CONGESTION_PAUSE_MILLIS = 1_000;

  private final EventLoop loop;
  private final BackfillConfig config;
  private final long minBytesPerSecond;
  private final Collection<? extends BackfillReplica> replicas;
  private final BooleanSupplier isDiskCongested;
  private final ArrayDeque<BackfillReplica> remainingReplicas = new ArrayDeque<>();
  private long passStartNanos;
  private long bytesPerSecond;
  private long stepBytes;

  /** Where the current log ended when its scrub began. Writes can outrun the scrub. */
  private long endOffset;

  private long passCount;

  Scrubber(
      EventLoop loop,
      BackfillConfig config,
      Collection<? extends BackfillReplica> replicas,
      BooleanSupplier isDiskCongested,
      int loopCount) {
    minBytesPerSecond = Math.ceilDiv(config.scrubBytesPerSecond(), loopCount);
    this.loop = loop;
    this.config = config;
    this.replicas = replicas;
    this.isDiskCongested = isDiskCongested;
  }

  void start() {
    if (config.scrubBytesPerSecond() > 0) {
      loop.scheduleMillis(
          Math.min(config.scrubIntervalMillis(), MAX_FIRST_DELAY_MILLIS), this::startPass);
    }
  }

  long getPassCount() {
    return passCount;
  }

  private void startPass() {
    passStartNanos = loop.nanoTime();
    // A random order reaches every log even if the process restarts more often than a pass takes.
    List<BackfillReplica> order = new ArrayList<>(replicas);
    Collections.shuffle(order, loop.getRandom());
    remainingReplicas.addAll(order);
    long storedBytes = order.stream().mapToLong(replica -> replica.getLog().getSizeBytes()).sum();
    bytesPerSecond = Math.max(minBytesPerSecond, storedBytes / MAX_PASS_SECONDS);
    verifyNextStep(0);
  }

  private void verifyNextStep(long offset) {
    BackfillReplica replica = remainingReplicas.peekFirst();
    if (replica == null) {
      passCount++;
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - passStartNanos);
      loop.scheduleMillis(
          Math.max(CONGESTION_PAUSE_MILLIS, config.scrubIntervalMillis() - elapsedMillis),
          this::startPass);
    } else if (isDiskCongested.getAsBoolean()) {
      loop.scheduleMillis(CONGESTION_PAUSE_MILLIS, () -> verifyNextStep(offset));
    } else {
      if (offset == 0) {
        endOffset = replica.getLog().getEndOffset();
        stepBytes = Math.clamp(replica.getLog().getSizeBytes(), MIN_STEP_BYTES, STEP_BYTES);
      }
      long nextStepNanos = loop.nanoTime() + TimeUnit.SECONDS.toNanos(stepBytes) / bytesPerSecond;
      replica
          .getLog()
          .verify(
              offset, STEP_BYTES, next -> finishStep(next < endOffset ? next : -1, nextStepNanos));
    }
  }

  private void finishStep(long nextOffset, long nextStepNanos) {
    if (nextOffset < 0) {
      remainingReplicas.removeFirst();
    }
    loop.scheduleNanos(
        Math.max(0, nextStepNanos - loop.nanoTime()),
        () -> verifyNextStep(Math.max(0, nextOffset)));
  }
}
