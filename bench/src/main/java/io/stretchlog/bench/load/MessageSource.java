package io.stretchlog.bench.load;

import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.ProducerPlan;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** The messages of one producer. They depend only on the seed, never on acknowledgements. */
final class MessageSource {
  /** A message and the time at which it is due. */
  record Message(ProducerRecord<byte[], byte[]> record, long id, long scheduledMicros) {}

  private final int producerId;
  private final long endMicros;
  private final RunClock clock;
  private final SplittableRandom random;
  private final ValueGenerator values;
  private final List<Integer> topics;
  private final List<String> topicNames;
  private final WeightedSampler topicSampler;
  private final WeightedSampler keySampler;
  private final double medianSize;
  private final double sizeSigma;
  private final int maxSize;
  private final long burstPeriodMicros;
  private final long burstLengthMicros;
  private final double burstFactor;

  private double arrivalMicros;
  private int nextSequence;

  MessageSource(
      Workload workload,
      RunClock clock,
      ProducerPlan plan,
      double[] topicRates,
      WeightedSampler keySampler,
      ValueGenerator values) {
    this.values = values;
    producerId = plan.id();
    arrivalMicros = plan.startMicros();
    endMicros = Math.min(plan.endMicros(), clock.getWindowEndMicros());
    this.clock = clock;
    this.keySampler = keySampler;
    random = new SplittableRandom(Payload.hashRecord(workload.getLong(Key.SEED), producerId));
    Topology topology = new Topology(workload);
    topics = topology.listProducerTopics(plan.role());
    topicNames = topics.stream().map(topology::getTopicName).toList();
    topicSampler =
        new WeightedSampler(topics.stream().mapToDouble(topic -> topicRates[topic]).toArray());
    medianSize = workload.getDouble(Key.SIZE_MEDIAN);
    sizeSigma = workload.getDouble(Key.SIZE_SIGMA);
    maxSize = workload.getInt(Key.SIZE_MAX);
    burstPeriodMicros = workload.getMicros(Key.BURST_EVERY_S);
    burstLengthMicros = workload.getMicros(Key.BURST_LENGTH_S);
    burstFactor = workload.getDouble(Key.BURST_FACTOR);
  }

  int getProducerId() {
    return producerId;
  }

  List<String> getTopicNames() {
    return topicNames;
  }

  /** Returns null after the end of the measured window. */
  @Nullable Message createNextMessage() {
    if (!advanceToNextArrival()) {
      return null;
    }
    long scheduledMicros = (long) arrivalMicros;
    long id = Payload.createId(producerId, nextSequence++);
    int topicIndex = topicSampler.sampleIndex(random);
    String topicName = topicNames.get(topicIndex);
    byte[] key =
        keySampler.getTotalWeight() == 0
            ? null
            : (topicName + "/" + keySampler.sampleIndex(random))
                .getBytes(StandardCharsets.US_ASCII);
    int size = (int) Math.min(maxSize, medianSize * Math.exp(sizeSigma * random.nextGaussian()));
    long epochMicros = clock.getStartEpochMs() * 1000 + scheduledMicros;
    byte[] value = values.createValue(topics.get(topicIndex), epochMicros / 1000, size, random);
    Payload.writeHeader(key, id, epochMicros, value);
    return new Message(new ProducerRecord<>(topicName, key, value), id, scheduledMicros);
  }

  /** Draws Poisson arrivals at the peak rate and accepts them in proportion to the current rate. */
  private boolean advanceToNextArrival() {
    double peakFactor = Math.max(1, burstFactor) * clock.getSteps().getPeakFactor();
    double peakRate = topicSampler.getTotalWeight() * peakFactor;
    while (peakRate > 0) {
      arrivalMicros += random.nextExponential() * 1e6 / peakRate;
      if (arrivalMicros >= endMicros) {
        break;
      }
      boolean isBurst =
          burstPeriodMicros > 0
              && arrivalMicros % burstPeriodMicros >= burstPeriodMicros - burstLengthMicros;
      double factor =
          (isBurst ? burstFactor : 1) * clock.getSteps().getFactor((long) arrivalMicros);
      if (random.nextDouble() * peakFactor < factor) {
        return true;
      }
    }
    return false;
  }
}
