package io.stretchlog.storage.segment;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each segment that has stopped growing by a compressed copy if that is smaller, one at a
 * time and in paced steps. That applies to raw segments, and to those whose writes were too small
 * to compress well. It yields to a {@link LogRewrite}, which a swap would end, and which compresses
 * its own output. Loop-owned. See journal/compression-at-rest.md.
 */
final class SegmentCompressor {
  private static final int MAX_STEP_BYTES = 8 << 20;
  private static final int MIN_STEP_COUNT = 4;
  private static final int MAX_SCANNED_LOG_COUNT = 256;

  /** The node's rate when idle. Twice the rate of segment writes is added. */
  private static final long BASE_BYTES_PER_SECOND = 16 << 20;

  /** Above this storage pressure, compression waits unless free space is running out. */
  private static final double MAX_PRESSURE = 0.1;

  /** Free space is running out below this multiple of {@code minFreeBytes}. */
  private static final int LOW_SPACE_FACTOR = 8;

  private static final int RETRY_DELAY_SECONDS = 10;

  private final SegmentContext context;
  private final int stepBytes;

  /** The logs that may have a segment to compress. */
  private final LinkedHashSet<LogState> pendingLogs = new LinkedHashSet<>();

  private DoubleSupplier storagePressure = () -> 0;
  private long creditBytes;
  private long lastWrittenBytes;
  private int remainingDelaySeconds;
  private boolean isAwaitingIo;
  private @Nullable Task task;

  private record Task(LogState log, SegmentCopy copy) {}

  SegmentCompressor(SegmentContext context) {
    this.context = context;
    stepBytes = Math.clamp(context.config.segmentBytes() / MIN_STEP_COUNT, 1, MAX_STEP_BYTES);
  }

  void setStoragePressure(DoubleSupplier storagePressure) {
    this.storagePressure = storagePressure;
  }

  /** Notes that a segment of {@code log} may have stopped growing, or that the log is deleted. */
  void checkLog(LogState log) {
    if (log.isDeleted()) {
      pendingLogs.remove(log);
    } else {
      pendingLogs.add(log);
    }
  }

  /** Call about once a second. */
  void runMaintenance() {
    long writtenBytes = context.totals.writtenBytes.get();
    creditBytes =
        Math.min(0, creditBytes)
            + BASE_BYTES_PER_SECOND / context.totals.loopCount
            + 2 * (writtenBytes - lastWrittenBytes);
    lastWrittenBytes = writtenBytes;
    remainingDelaySeconds = Math.max(0, remainingDelaySeconds - 1);
    startNextStep();
  }

  private void startNextStep() {
    if (isAwaitingIo) {
      return;
    }
    if (task != null && isObsolete(task)) {
      discardTask(task);
    } else if (context.shouldCompress() && hasCapacity()) {
      if (task == null) {
        startNextSegment();
      } else {
        runStep(task);
      }
    }
  }

  private boolean hasCapacity() {
    long lowFreeBytes = LOW_SPACE_FACTOR * context.config.minFreeBytes();
    return creditBytes > 0
        && remainingDelaySeconds == 0
        && (storagePressure.getAsDouble() <= MAX_PRESSURE
            || context.io.freeSpace().getFreeBytes() < lowFreeBytes);
  }

  private boolean isObsolete(Task running) {
    return running.copy().isStale() || running.log().rewriteCount > 0 || !context.shouldCompress();
  }

  private void startNextSegment() {
    long availableBytes = context.io.freeSpace().getFreeBytes() - context.config.minFreeBytes() / 2;
    for (int i = Math.min(MAX_SCANNED_LOG_COUNT, pendingLogs.size()); i > 0; i--) {
      LogState log = pendingLogs.removeFirst();
      Segment segment = findCandidate(log);
      if (segment != null) {
        pendingLogs.add(log);
        if (segment.getBytesFrom(0) <= availableBytes) {
          isAwaitingIo = true;
          segment.seal();
          context.syncer.sync(log, () -> sampleSegment(log, segment));
          return;
        }
      }
    }
  }

  private @Nullable Segment findCandidate(LogState log) {
    if (log.rewriteCount > 0) {
      return null;
    }
    SegmentMap map = log.getMap();
    for (Segment segment : map.getSegments()) {
      long sizeBytes = segment.getBytesFrom(map.getStartOffset());
      boolean mayShrink =
          !segment.isIncompressible()
              && sizeBytes >= context.config.indexIntervalBytes()
              && (segment.isSealed() || map.findCovering(segment.getToOffset()) != null);
      if (mayShrink || (sizeBytes > 0 && needsSalt(segment))) {
        return segment;
      }
    }
    return null;
  }

  /** A file of an earlier format would accept another partition's batch, so it is always copied. */
  private boolean needsSalt(Segment segment) {
    return context.shouldSalt() && !segment.getFile().salt.isPresent();
  }

  private void sampleSegment(LogState log, Segment segment) {
    if (segment.isRemoved()) {
      continueAfterIo();
      return;
    }
    creditBytes -= (long) CompressionSample.BLOCK_COUNT * context.config.indexIntervalBytes();
    CompressionSample.testSegment(
        context,
        segment,
        sample -> {
          log.recordCompression(sample.logicalBytes(), sample.storedBytes());
          if (!segment.isRemoved() && !sample.isSmallerThan(segment) && !needsSalt(segment)) {
            markIncompressible(log, segment);
          } else if (!segment.isRemoved() && context.shouldCompress()) {
            task = new Task(log, new SegmentCopy(log, List.of(segment), batch -> batch));
          }
          continueAfterIo();
        });
  }

  private void markIncompressible(LogState log, Segment segment) {
    segment.markIncompressible();
    if (!segment.isCompressed()) {
      context.totals.incompressibleBytes.addAndGet(segment.getBytesFrom(0));
    }
    // The record only saves a sample after a restart, so it takes no space from a full disk.
    if (!context.io.freeSpace().isLow()) {
      log.markDirty(segment);
      context.syncer.requestSync(log);
    }
  }

  private void runStep(Task running) {
    isAwaitingIo = true;
    creditBytes -= stepBytes;
    running.copy().runStep(stepBytes, status -> finishStep(running, status));
  }

  private void finishStep(Task running, SegmentCopy.Status status) {
    if (status == SegmentCopy.Status.FAILED) {
      remainingDelaySeconds = RETRY_DELAY_SECONDS;
      discardTask(running);
    } else if (isObsolete(running)) {
      discardTask(running);
    } else if (status == SegmentCopy.Status.COMPLETE) {
      task = null;
      running.copy().swapIn(this::continueAfterIo);
    } else {
      continueAfterIo();
    }
  }

  private void discardTask(Task running) {
    task = null;
    isAwaitingIo = true;
    running.copy().discard(this::continueAfterIo);
  }

  private void continueAfterIo() {
    isAwaitingIo = false;
    startNextStep();
  }
}
