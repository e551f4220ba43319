package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.loop.LoopCounter;
import java.util.function.LongConsumer;

/** The values of {@link ProduceHandler.Stats}. One loop changes them. */
final class ProduceCounters {
  final LoopCounter requestCount = new LoopCounter();
  final LoopCounter acknowledgedBatchCount = new LoopCounter();
  final LoopCounter acknowledgedRecordCount = new LoopCounter();
  final LoopCounter acknowledgedBytes = new LoopCounter();
  final LoopCounter failedBatchCount = new LoopCounter();
  final LoopCounter pendingRequestCount = new LoopCounter();
  LongConsumer latencyObserver = durationNanos -> {};
}
