package io.stretchlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.workload.ProducerPlan;
import io.stretchlog.bench.workload.TestWorkloads;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The generated traffic has the rates that the workload specifies, and depends only on the seed.
 */
class MessageSourceTest {
  @Test
  void followsRegionWeightsAndTopicSkew() {
    List<MessageSource.Message> messages =
        generateMessages("producer.region.weights=4,1,1", "topic.zipf=1", "topics.per.producer=3");
    assertThat(messages.size()).isBetween(17_500, 18_500);
    assertThat(
            messages.stream().filter(message -> Payload.getProducer(message.id()) % 3 == 0).count())
        .isBetween(11_600L, 12_400L);
    assertThat(
            messages.stream().filter(message -> message.record().topic().equals("load-0")).count())
        .isBetween(9_400L, 10_200L);
  }

  @Test
  void multipliesTheRateInBursts() {
    List<MessageSource.Message> messages =
        generateMessages("burst.every.s=10", "burst.length.s=2", "burst.factor=3");
    assertThat(
            messages.stream()
                .filter(message -> message.scheduledMicros() % 10_000_000 >= 8_000_000)
                .count())
        .isBetween(10_400L, 11_200L);
    assertThat(messages.size()).isBetween(24_600, 25_800);
  }

  @Test
  void followsTheRateSteps() {
    Map<Long, Long> countsByPeriod =
        generateMessages("warmup.s=10", "duration.s=20", "rate.steps=100, 1000").stream()
            .collect(
                Collectors.groupingBy(
                    message -> message.scheduledMicros() / 10_000_000, Collectors.counting()));
    assertThat(List.of(countsByPeriod.get(0L), countsByPeriod.get(1L)))
        .allMatch(count -> count > 900 && count < 1100);
    assertThat(countsByPeriod.get(2L)).isBetween(9_700L, 10_300L);
  }

  @Test
  void refusesStepsOfUnequalLength() {
    assertThatThrownBy(() -> generateMessages("duration.s=20", "rate.steps=1,2,3"))
        .hasMessageStartingWith("duration.s=20 with 3 rate.steps");
  }

  @Test
  void movedProducersKeepTheirRateInTheOtherRegions() {
    List<MessageSource.Message> messages =
        generateMessages(
            "producers=6", "warmup.s=10", "faults=0 move-producers a; 10 return-producers a");
    Map<Integer, Long> countsByRegion =
        messages.stream()
            .filter(message -> message.scheduledMicros() / 10_000_000 == 1)
            .collect(
                Collectors.groupingBy(
                    message -> Payload.getProducer(message.id()) % 3, Collectors.counting()));
    assertThat(countsByRegion).containsOnlyKeys(1, 2);
    assertThat(countsByRegion.values()).allMatch(count -> count > 2_800 && count < 3_200);
    assertThat(messages.size()).isBetween(17_500, 18_500);
    assertThat(messages.stream().map(MessageSource.Message::id).distinct()).hasSameSizeAs(messages);
  }

  @Test
  void dependsOnlyOnTheSeed() {
    assertThat(computeHashes("seed=1"))
        .isEqualTo(computeHashes("seed=1"))
        .isNotEqualTo(computeHashes("seed=2"));
  }

  @Test
  void shardsDivideEveryIndexExactlyOnce() {
    int[] indexes =
        Workload.REGIONS.stream()
            .flatMap(region -> Stream.of(new ShardId(region, 0, 2), new ShardId(region, 1, 2)))
            .flatMapToInt(shard -> Arrays.stream(shard.selectIndexes(20)))
            .toArray();
    assertThat(indexes).containsExactlyInAnyOrder(IntStream.range(0, 20).toArray());
  }

  private static List<Integer> computeHashes(String override) {
    return generateMessages(override).stream()
        .map(message -> Arrays.hashCode(message.record().value()))
        .toList();
  }

  private static List<MessageSource.Message> generateMessages(String... overrides) {
    Workload workload = TestWorkloads.createWorkload(overrides);
    List<MessageSource.Message> messages = new ArrayList<>();
    for (ProducerPlan plan : ProducerPlan.listPlans(workload)) {
      double[] rates =
          new Topology(workload).computeProducerRates(Topology.getProducerRegion(plan.role()));
      MessageSource source =
          new MessageSource(
              workload,
              new RunClock(workload, 0),
              plan,
              rates,
              WeightedSampler.createZipf(100, 0.9),
              ValueGenerator.create(workload));
      Stream.generate(source::createNextMessage).takeWhile(Objects::nonNull).forEach(messages::add);
    }
    return messages;
  }
}
