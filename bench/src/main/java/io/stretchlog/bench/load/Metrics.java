package io.stretchlog.bench.load;

import io.stretchlog.bench.check.Findings;
import io.stretchlog.bench.check.IsolationWindow;
import io.stretchlog.bench.check.SendProgress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The latency series and counters of one shard, and the names that reports use. Thread-safe. */
public final class Metrics {
  public static final String ACK = "ack";
  public static final String SEND_FAILURE = "send_failure";
  public static final String SEND_LAG = "send_lag";
  public static final String END_TO_END = "end_to_end";
  public static final String END_TO_END_FROM = "end_to_end_from_";
  public static final String OFFERED = "offered";
  public static final String ACKNOWLEDGED_OF_OFFERED = "acknowledged_of_offered";
  public static final String ACKS_IN_WINDOW = "acks_completed_in_window";
  public static final String PAYLOAD_BYTES_IN_WINDOW = "payload_bytes_completed_in_window";
  public static final String ACKS_WITHOUT_OFFSET = "acks_without_offset";
  public static final String ACKS_IN_STEP = "acks_completed_in_step_";
  public static final String BATCHES_IN_STEP = "batches_completed_in_step_";

  /** What happened since the previous sample. */
  public record ProgressSample(long ackCount, long maxAckWaitMicros, long deliveryCount) {}

  private final RunClock clock;
  private final Map<String, LatencySeries> series = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> errors = new ConcurrentHashMap<>();
  private final Map<String, String> firstErrorMessages = new ConcurrentHashMap<>();
  private final Map<Long, LongAdder> ackTimes = new ConcurrentHashMap<>();
  private final Map<String, Map<Integer, LongAccumulator>> maxFirstDeliveryMicros =
      new ConcurrentHashMap<>();
  private final Map<Integer, SendProgress> sendProgress = new ConcurrentHashMap<>();
  private final Map<String, Integer> gatewayIndexes = new ConcurrentHashMap<>();
  private final LongAdder recentAckCount = new LongAdder();
  private final LongAdder recentDeliveryCount = new LongAdder();
  private final LongAccumulator recentMaxAckWaitMicros = new LongAccumulator(Math::max, 0);
  private final List<LongAdder> stepAckCounts;
  private final List<LongAdder> stepBatchCounts;

  public Metrics(RunClock clock) {
    this.clock = clock;
    stepAckCounts = createStepCounters(ACKS_IN_STEP);
    stepBatchCounts = createStepCounters(BATCHES_IN_STEP);
  }

  private List<LongAdder> createStepCounters(String prefix) {
    return IntStream.range(0, clock.getSteps().getRates().size())
        .mapToObj(index -> getCounter(prefix + index))
        .toList();
  }

  private void countInStep(List<LongAdder> stepCounts, long micros) {
    int stepIndex = clock.getSteps().findMeasuredStep(micros);
    if (stepIndex >= 0) {
      stepCounts.get(stepIndex).increment();
    }
  }

  public void recordBatchAck(long ackMicros) {
    countInStep(stepBatchCounts, ackMicros);
  }

  LatencySeries getSeries(String name) {
    return series.computeIfAbsent(name, key -> new LatencySeries(clock));
  }

  LongAdder getCounter(String name) {
    return counters.computeIfAbsent(name, key -> new LongAdder());
  }

  void recordError(String operation, Throwable error) {
    String key = operation + ":" + error.getClass().getSimpleName();
    firstErrorMessages.putIfAbsent(key, String.valueOf(error.getMessage()));
    errors.computeIfAbsent(key, unused -> new LongAdder()).increment();
  }

  public void recordOffer(long scheduledMicros) {
    if (clock.isInWindow(scheduledMicros)) {
      getCounter(OFFERED).increment();
    }
  }

  public void recordAck(long scheduledMicros, long sendMicros, long ackMicros, int payloadBytes) {
    getSeries(ACK).recordLatency(scheduledMicros, ackMicros);
    ackTimes
        .computeIfAbsent(
            IsolationWindow.createAckTimeKey(sendMicros, ackMicros), key -> new LongAdder())
        .increment();
    if (clock.isInWindow(scheduledMicros)) {
      getCounter(ACKNOWLEDGED_OF_OFFERED).increment();
    }
    if (clock.isInWindow(ackMicros)) {
      getCounter(ACKS_IN_WINDOW).increment();
      getCounter(PAYLOAD_BYTES_IN_WINDOW).add(payloadBytes);
    }
    countInStep(stepAckCounts, ackMicros);
    recentAckCount.increment();
    recentMaxAckWaitMicros.accumulate(ackMicros - scheduledMicros);
  }

  public void recordFirstDelivery(String sourceRegion, long scheduledMicros, long deliveryMicros) {
    if (clock.isInWindow(scheduledMicros)) {
      maxFirstDeliveryMicros
          .computeIfAbsent(sourceRegion, key -> new ConcurrentHashMap<>())
          .computeIfAbsent(
              clock.toWindowSecond(scheduledMicros), key -> new LongAccumulator(Math::max, 0))
          .accumulate(deliveryMicros - scheduledMicros);
    }
  }

  /** {@code progress} must not change any more. */
  public void recordSendProgress(int producer, SendProgress progress) {
    sendProgress.put(producer, progress);
  }

  public void recordGatewayIndexes(Map<String, Integer> indexes) {
    gatewayIndexes.putAll(indexes);
  }

  void recordPoll(int recordCount) {
    recentDeliveryCount.add(recordCount);
  }

  ProgressSample takeProgressSample() {
    return new ProgressSample(
        recentAckCount.sumThenReset(),
        recentMaxAckWaitMicros.getThenReset(),
        recentDeliveryCount.sumThenReset());
  }

  public ShardOutput createOutput(
      ShardId shard, Findings findings, List<String> incompleteReasons) {
    Map<String, LatencySeries.Encoded> encodedSeries = new TreeMap<>();
    series.forEach((name, value) -> encodedSeries.put(name, value.encodeHistograms()));
    Map<String, Map<Integer, Long>> firstDeliveries = new TreeMap<>();
    maxFirstDeliveryMicros.forEach(
        (source, seconds) -> firstDeliveries.put(source, copyValues(seconds)));
    return new ShardOutput(
        shard,
        clock.getStartEpochMs(),
        encodedSeries,
        copyValues(counters),
        copyValues(errors),
        new TreeMap<>(firstErrorMessages),
        copyValues(ackTimes),
        firstDeliveries,
        new TreeMap<>(sendProgress),
        Map.copyOf(gatewayIndexes),
        findings.createCopy(),
        List.copyOf(incompleteReasons));
  }

  private static <K> Map<K, Long> copyValues(Map<K, ? extends Number> values) {
    Map<K, Long> copy = new TreeMap<>();
    values.forEach((key, value) -> copy.put(key, value.longValue()));
    return copy;
  }
}
