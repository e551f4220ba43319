package io.stretchlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.bench.check.AckDigest;
import io.stretchlog.bench.check.Findings;
import io.stretchlog.bench.check.LogChecker;
import io.stretchlog.bench.check.PartitionLog;
import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.check.SendProgress;
import io.stretchlog.bench.check.Violation;
import io.stretchlog.bench.load.Json;
import io.stretchlog.bench.load.Metrics;
import io.stretchlog.bench.load.RunClock;
import io.stretchlog.bench.load.ShardId;
import io.stretchlog.bench.load.ShardOutput;
import io.stretchlog.bench.workload.TestWorkloads;
import io.stretchlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The verdict and headline figures of synthetic shard outputs, which pass through their files. */
class ReportTest {
  private static final String ISOLATION = "faults=5 isolate a; 15 heal";

  @TempDir Path directory;

  private final RunClock clock = new RunClock(TestWorkloads.createWorkload(), 0);
  private final Map<String, Metrics> metricsByRegion = new TreeMap<>();
  private final Findings findings = Findings.createEmpty();
  private final Findings firstShardFindings = Findings.createEmpty();

  ReportTest() {
    findings.addTotal("partitions", 2);
    findings.addTotal("acknowledged", 1);
    for (String region : Workload.REGIONS) {
      metricsByRegion.put(region, new Metrics(clock));
      recordSend(region, 11_000, 11_030);
    }
  }

  @Test
  void summarizesTheWorstSurvivingRegion() throws IOException {
    recordSend("a", 18_000, 26_000);
    recordSend("c", 15_000, 15_900);
    metricsByRegion.get("b").recordFirstDelivery("a", 18_000_000, 26_000_000);
    metricsByRegion.get("b").recordFirstDelivery("c", 15_000_000, 19_000_000);
    Report report = buildReport(ISOLATION, "max.wait.ms=5000");
    assertThat(report.hasPassed()).isTrue();
    assertThat(report.summary().survivingRegions()).containsExactly("b", "c");
    assertThat(report.summary().ackMs().max()).isBetween(900.0, 901.0);
    assertThat(report.summary().maxFirstDeliveryMs()).isEqualTo(4000);
    report.writeJson(directory.resolve("report.json"));
    assertThat(
            Json.MAPPER
                .readTree(directory.resolve("report.json").toFile())
                .at("/regions/c/latency_ms/ack/p99.9")
                .asDouble())
        .isBetween(900.0, 901.0);
  }

  @Test
  void reportsEachStepWithoutItsFirstSeconds() throws IOException {
    String[] steps = {"warmup.s=10", "duration.s=6", "rate.steps=100,200"};
    RunClock stepClock = new RunClock(TestWorkloads.createWorkload(steps), 0);
    metricsByRegion.replaceAll((_, _) -> new Metrics(stepClock));
    recordSend("a", 11_000, 11_900);
    recordSend("a", 12_000, 12_020);
    recordSend("b", 12_000, 12_050);
    recordSend("c", 15_500, 15_700);
    metricsByRegion.get("a").recordBatchAck(12_020_000);

    assertThat(buildReport(steps).steps())
        .map(step ->
            List.of(
                step.offeredPerSecond(),
                step.acksPerSecond(),
                step.batchesPerSecond(),
                Math.round(step.ackMs().p99() / 10)))
        .containsExactly(List.of(100L, 2L, 1L, 5L), List.of(200L, 1L, 0L, 20L));
  }

  @Test
  void reportsAckInsideAScheduledIsolation() throws IOException {
    recordSend("a", 18_000, 18_050);
    recordSend("a", 15_500, 15_550);
    recordSend("b", 18_000, 18_050);
    Report report = buildReport(ISOLATION);
    assertThat(report.check().violations()).isEqualTo(Map.of(Violation.ACK_WHILE_ISOLATED, 1L));
    assertThat(report.formatLines().getLast()).endsWith("FAIL");
  }

  @Test
  void usesTheRecordedTimesOfFaults() throws IOException {
    recordSend("a", 15_009, 15_100);
    recordSend("a", 15_010, 15_060);
    recordSend("a", 29_000, 29_050);
    Files.writeString(
        directory.resolve("run.json"),
        """
        {"faults": [{"action": "kill-region", "arguments": ["a"], "start_epoch_ms": 15000, "end_epoch_ms": 15010}]}
        """);
    assertThat(buildReport().check().violations())
        .isEqualTo(Map.of(Violation.ACK_WHILE_ISOLATED, 2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 cut a b                            | 3
          1 cut a b; 2 cut c a                 | 2
          1 cut-one-way b a; 2 cut-one-way c a | 2
          1 cut-one-way a b; 2 cut-one-way c a | 3
          1 isolate a; 2 isolate b             | 0
          """)
  void derivesIsolationFromCuts(String faults, int expectedSurvivorCount) throws IOException {
    assertThat(buildReport("faults=" + faults).summary().survivingRegions())
        .hasSize(expectedSurvivorCount);
  }

  @Test
  void countsAFailedSendAsAnInfiniteWait() throws IOException {
    metricsByRegion.get("b").recordOffer(20_000_000);
    Report report = buildReport("max.wait.ms=15000");
    assertThat(report.check().violations()).containsOnlyKeys(Violation.ACK_WAIT_EXCEEDED);
    assertThat(report.formatLines()).anyMatch(line -> line.contains("infinite"));
  }

  @Test
  void reportsLongWaits() throws IOException {
    recordSend("b", 12_000, 28_000);
    metricsByRegion.get("b").recordFirstDelivery("b", 12_000_000, 28_000_000);
    assertThat(buildReport("max.wait.ms=15000").check().violations())
        .containsOnlyKeys(Violation.ACK_WAIT_EXCEEDED, Violation.DELIVERY_DELAY_EXCEEDED);
  }

  /** Region a returns at 25 s, and is cut off again at 70 s. */
  @ParameterizedTest
  @CsvSource({"39000, true", "40000, false", "69900, true"})
  void limitsTheWaitsOfARegionFrom15SecondsAfterItsReturn(int sendMillis, boolean expected)
      throws IOException {
    recordSend("a", sendMillis, sendMillis + 16_000);
    Report report =
        buildReport(
            ISOLATION + "; 60 isolate a; 70 heal",
            "duration.s=80",
            "fault.margin.ms=0",
            "max.wait.ms=15000");
    assertThat(report.hasPassed()).isEqualTo(expected);
  }

  @Test
  void failsOnAViolationFromAShard() throws IOException {
    findings.addViolation(Violation.ACKNOWLEDGED_MISSING, 1, "test");
    assertThat(buildReport().check().verdict()).isEqualTo(CheckReport.Verdict.FAIL);
  }

  /** Each producer sends one message a second; 14 and 15 are outstanding at the fault. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 kill-region a | false | 0 | 14 | 1 | 0
          5 kill-region a | false | 0 | 15 | 1 | 0
          5 kill-region a | false | 0 | 15 | 2 | 1
          5 kill-region a | false | 0 | 13 | 1 | 1
          5 kill-region a | false | 0 | 16 | 1 | 1
          5 kill-region a | false | 1 | 15 | 1 | 1
          5 kill-region a | true  | 0 | 15 | 1 | 1
          5 isolate a     | false | 0 | 15 | 1 | 1
          5 silence-broker a 1 | false | 0 | 15 | 1 | 0
          5 silence-broker a 0 | false | 0 | 15 | 1 | 1
          1 kill-broker a 1; 5 silence-broker a 0 | false | 0 | 15 | 1 | 0
          """)
  void excusesOnlyOneResendOfWhatWasOutstandingAtAFailedGateway(
      String fault,
      boolean isIdempotent,
      int producer,
      int sequence,
      int extraCopyCount,
      long expectedViolationCount)
      throws IOException {
    String region = Workload.REGIONS.get(producer);
    metricsByRegion.get(region).recordGatewayIndexes(Map.of("test", 1));
    if (!isIdempotent) {
      metricsByRegion.get(region).recordSendProgress(producer, createSendProgress());
    }
    PartitionLog log = new PartitionLog();
    long id = Payload.createId(producer, sequence);
    for (int offset = 0; offset <= extraCopyCount; offset++) {
      log.appendRecord(offset, id);
    }
    new LogChecker(_ -> false, firstShardFindings)
        .checkPartition("test", log, AckDigest.ofAck(extraCopyCount, id), List.of(), List.of());

    CheckReport check = buildReport("faults=" + fault, "fault.margin.ms=0").check();
    assertThat(check.violations())
        .isEqualTo(
            expectedViolationCount == 0
                ? Map.of()
                : Map.of(Violation.DUPLICATE_ID, expectedViolationCount));
    assertThat(check.totals()).containsEntry("duplicate_id_from_" + region, (long) extraCopyCount);
    assertThat(check.totals().getOrDefault("excused_duplicate_id", 0L))
        .isEqualTo(extraCopyCount - expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({"15, true", "16, false"})
  void excusesReorderingOnlyAmongOutstandingMessages(int overtakingSequence, boolean isExcused)
      throws IOException {
    metricsByRegion.get("a").recordSendProgress(0, createSendProgress());
    PartitionLog log = new PartitionLog();
    log.appendRecord(0, Payload.createId(0, overtakingSequence));
    log.appendRecord(1, Payload.createId(0, 14));
    new LogChecker(_ -> true, firstShardFindings)
        .checkPartition("test", log, AckDigest.EMPTY, List.of(), List.of());

    assertThat(buildReport("faults=5 kill-region a", "fault.margin.ms=0").check().violations())
        .isEqualTo(isExcused ? Map.of() : Map.of(Violation.PRODUCER_ORDER, 1L));
  }

  /** One message a second, of which 14 and 15 are outstanding in second 5 of the window. */
  private static SendProgress createSendProgress() {
    SendProgress progress = SendProgress.createEmpty();
    for (int second = 0; second < 20; second++) {
      progress.recordSend(second, second * 1000L);
      progress.recordCompletion(second, second < 14 ? second * 1000L + 50 : 25_000);
    }
    return progress;
  }

  @Test
  void isIncompleteWithoutEveryShard() throws IOException {
    metricsByRegion.remove("c");
    Report report = buildReport();
    assertThat(report.check().verdict()).isEqualTo(CheckReport.Verdict.INCOMPLETE);
    assertThat(report.hasPassed()).isFalse();
  }

  private void recordSend(String region, long sendMillis, long ackMillis) {
    metricsByRegion.get(region).recordOffer(sendMillis * 1000);
    metricsByRegion
        .get(region)
        .recordAck(sendMillis * 1000, sendMillis * 1000, ackMillis * 1000, 1000);
  }

  private Report buildReport(String... overrides) throws IOException {
    for (Map.Entry<String, Metrics> entry : metricsByRegion.entrySet()) {
      Findings shardFindings = findings.createCopy();
      if (entry.getKey().equals("a")) {
        shardFindings.addAll(firstShardFindings);
      }
      entry
          .getValue()
          .createOutput(new ShardId(entry.getKey(), 0, 1), shardFindings, List.of())
          .writeTo(directory);
    }
    return Report.buildReport(
        TestWorkloads.createWorkload(overrides),
        ShardOutput.readAll(directory),
        RunRecord.readFrom(directory));
  }
}
