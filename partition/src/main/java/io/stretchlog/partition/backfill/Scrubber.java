package io.stretchlog.partition.backfill;

import io.stretchlog.storage.api.VerifyResult;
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

  /** The cost charged for a small step, which bounds the number of steps per second. */
  private static final int MIN_STEP_BYTES = 32 << 10;

  /** Leaves two days of the default retention for pauses. */
  private static final long MAX_PASS_SECONDS = TimeUnit.DAYS.toSeconds(5);

  private static final long MAX_FIRST_DELAY_MILLIS = 60_000;
  private static final long PAUSE_MILLIS = 1_000;

  private final EventLoop loop;
  private final int loopCount;
  private final Collection<? extends BackfillReplica> replicas;
  private final BooleanSupplier isDiskCongested;
  private final ArrayDeque<BackfillReplica> remainingReplicas = new ArrayDeque<>();
  private BackfillConfig config;
  private long passStartNanos;
  private long storedBytes;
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
    this.loopCount = loopCount;
    this.loop = loop;
    this.config = config;
    this.replicas = replicas;
    this.isDiskCongested = isDiskCongested;
  }

  void start() {
    loop.scheduleMillis(
        Math.min(config.scrubIntervalMillis(), MAX_FIRST_DELAY_MILLIS), this::startPass);
  }

  /** Applies from the next step. A rate of 0 suspends the current pass. */
  void setConfig(BackfillConfig config) {
    this.config = config;
  }

  long getPassCount() {
    return passCount;
  }

  private void startPassIfDue() {
    if (TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - passStartNanos)
        >= config.scrubIntervalMillis()) {
      startPass();
    } else {
      loop.scheduleMillis(PAUSE_MILLIS, this::startPassIfDue);
    }
  }

  private void startPass() {
    passStartNanos = loop.nanoTime();
    // A random order reaches every log even if the process restarts more often than a pass takes.
    List<BackfillReplica> order = new ArrayList<>(replicas);
    Collections.shuffle(order, loop.getRandom());
    remainingReplicas.addAll(order);
    storedBytes = order.stream().mapToLong(replica -> replica.getLog().getSizeBytes()).sum();
    verifyNextStep(0);
  }

  private void verifyNextStep(long offset) {
    BackfillReplica replica = remainingReplicas.peekFirst();
    if (config.scrubBytesPerSecond() == 0 || (replica != null && isDiskCongested.getAsBoolean())) {
      loop.scheduleMillis(PAUSE_MILLIS, () -> verifyNextStep(offset));
    } else if (replica == null) {
      passCount++;
      loop.scheduleMillis(PAUSE_MILLIS, this::startPassIfDue);
    } else {
      if (offset == 0) {
        endOffset = replica.getLog().getEndOffset();
      }
      long startNanos = loop.nanoTime();
      replica.getLog().verify(offset, STEP_BYTES, result -> finishStep(result, startNanos));
    }
  }

  private void finishStep(VerifyResult result, long startNanos) {
    long nextOffset = result.nextOffset() < endOffset ? result.nextOffset() : -1;
    stepBytes = Math.max(result.byteCount(), MIN_STEP_BYTES);
    if (nextOffset < 0) {
      remainingReplicas.removeFirst();
    }
    scheduleStep(Math.max(0, nextOffset), startNanos);
  }

  /** Waits in short intervals, so that a higher rate applies to the current wait. */
  private void scheduleStep(long offset, long previousStartNanos) {
    long bytesPerSecond =
        Math.max(
            Math.ceilDiv(config.scrubBytesPerSecond(), loopCount),
            1 + storedBytes / MAX_PASS_SECONDS);
    long waitNanos =
        previousStartNanos + TimeUnit.SECONDS.toNanos(stepBytes) / bytesPerSecond - loop.nanoTime();
    if (waitNanos > TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS)) {
      loop.scheduleMillis(PAUSE_MILLIS, () -> scheduleStep(offset, previousStartNanos));
    } else {
      loop.scheduleNanos(Math.max(0, waitNanos), () -> verifyNextStep(offset));
    }
  }
}
