package io.stretchlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.bench.Benchmark;
import io.stretchlog.bench.report.Report;
import io.stretchlog.bench.workload.Workload;
import io.stretchlog.cli.LocalTarget;
import io.stretchlog.local.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The load generator's client libraries send, receive and check every message. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BenchClientsTest {
  private static final Workload WORKLOAD =
      Workload.parseText(
          """
          seed=1
          brokers.per.region=1
          topics=2
          partitions.per.topic=6
          producers=6
          rate=100
          groups=2
          warmup.s=3
          duration.s=3
          faults=1 move-producers a
          """);

  @TempDir private Path directory;

  @Test
  void lightAndJavaClientsPassTheChecker() throws Exception {
    assertRunPasses(Map.of("client.library", "light", "light.java.percent", "30"));
  }

  @Test
  @EnabledIfSystemProperty(named = "compatibility", matches = "true")
  void librdkafkaPassesTheChecker() throws Exception {
    assertRunPasses(Map.of("client.library", "librdkafka"));
  }

  private void assertRunPasses(Map<String, String> values) throws Exception {
    Workload workload = WORKLOAD.withValues(values);
    try (LocalCluster cluster =
        LocalCluster.start(directory, LocalTarget.createOptions(workload))) {
      Report report = new Benchmark(workload, new LocalTarget(cluster)).runWorkload();
      assertThat(report.hasPassed()).as(String.join("\n", report.formatLines())).isTrue();
      assertThat(report.summary().failedSends()).isZero();
      assertThat(report.check().totals().get("acknowledged")).isBetween(500L, 700L);
    }
  }
}
