package io.stretchlog.kafka.produce;

import java.util.function.LongConsumer;

/** The values of {@link ProduceHandler.Stats}. Confined to one event loop. */
final class ProduceCounters {
  long requestCount;
  long acknowledgedBatchCount;
  long acknowledgedRecordCount;
  long acknowledgedBytes;
  long failedBatchCount;
  int pendingRequestCount;
  LongConsumer latencyObserver = durationNanos -> {};
}
