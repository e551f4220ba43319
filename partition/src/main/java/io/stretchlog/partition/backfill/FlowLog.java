package io.stretchlog.partition.backfill;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the rate of the transfers from one source, and what limits it, while they last. */
final class FlowLog {
  private static final Logger LOG = LoggerFactory.getLogger(FlowLog.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long startNanos;
  private long receivedBytes;
  private long sliceCount;
  private long receiverBusyCount;
  private long sourceBusyCount;
  private long pausedCount;

  FlowLog(long nowNanos) {
    startNanos = nowNanos;
  }

  void recordSlice(int sizeBytes, boolean isReceiverBusy, boolean isSourceBusy, boolean isPaused) {
    receivedBytes += sizeBytes;
    sliceCount++;
    receiverBusyCount += isReceiverBusy ? 1 : 0;
    sourceBusyCount += isSourceBusy ? 1 : 0;
    pausedCount += isPaused ? 1 : 0;
  }

  void writeIfDue(long nowNanos, int nodeId, TransferWindow window) {
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    // A longer interval includes idle time, so it has no rate.
    if (elapsedNanos < 2 * INTERVAL_NANOS) {
      LOG.info(
          "Backfill from node {}: {} KB/s, {}; of the slices, {}% yielded to this broker's disk or"
              + " writes, {}% to the source's disk and {}% to an overload",
          nodeId,
          receivedBytes * 1_000_000 / elapsedNanos,
          window.describeState(),
          100 * receiverBusyCount / sliceCount,
          100 * sourceBusyCount / sliceCount,
          100 * pausedCount / sliceCount);
    }
    startNanos = nowNanos;
    receivedBytes = 0;
    sliceCount = 0;
    receiverBusyCount = 0;
    sourceBusyCount = 0;
    pausedCount = 0;
  }
}
