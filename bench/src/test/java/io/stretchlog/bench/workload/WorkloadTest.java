package io.stretchlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workload files give the same values however they are saved, or an error that names the cause. */
class WorkloadTest {
  @TempDir Path directory;

  @Test
  void acceptsEveryBundledWorkload() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../workloads"))) {
      List<Path> paths = files.toList();
      assertThat(paths).isNotEmpty();
      for (Path path : paths) {
        assertThat(Workload.readFile(path).getDouble(Key.RATE)).isPositive();
      }
    }
  }

  @Test
  void ignoresLineEndsLetterCaseCommentsAndByteOrderMark() throws IOException {
    String text = TestWorkloads.TEXT + "commit=sync\nfaults=5 isolate a\n";
    String variant =
        "\uFEFF# Title\r\n\r\n"
            + text.toUpperCase(Locale.ROOT).replace("=", " = ").replace("\n", " \r\n");
    Workload workload = Workload.readFile(Files.writeString(directory.resolve("variant"), variant));
    assertThat(workload.getEffectiveValues())
        .isEqualTo(Workload.parseText(text).getEffectiveValues());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          rates=5                              | unknown workload key 'rates'
          rate=8,000                           | rate is '8,000'; expected a number
          rate=NaN                             | rate is 'NaN'
          rate=5d                              | rate is '5d'
          topics=0                             | topics is '0'; expected an integer from 1
          topics=3 # three                     | topics is '3 # three'
          rtt.ms=20,30                         | three comma-separated numbers
          commit=async                         | one of auto, sync
          topics.per.producer=4                | expected at most topics=3
          producers=2                          | a producer in every region
          producer.region.weights=0,0,0        | a positive weight
          producer.config.lingr.ms=1           | no setting 'lingr.ms'
          consumer.config.fetch.min.bytes=many | consumer.config.fetch.min.bytes
          faults=isolate a                     | expected SECOND ACTION ARGUMENTS
          faults=21 heal                       | duration.s=20
          faults=1 explode a                   | one of the actions
          faults=1 isolate                     | expected SECOND isolate REGION
          faults=1 isolate d                   | REGION to be one of a, b, c
          faults=1 rtt a a 200                 | two different regions
          faults=1 throttle-broker a 0 0       | CPU_PERCENT to be a number from 1 to 100
          faults=1 cut a a                     | two different regions
          faults=1 kill-broker a 3             | INDEX to be an integer from 0 to 2
          """)
  void namesTheInvalidValue(String line, String expectedMessage) {
    assertThatThrownBy(() -> TestWorkloads.createWorkload(line))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void namesMissingAndRepeatedKeys() {
    assertThatThrownBy(() -> Workload.parseText(TestWorkloads.TEXT.replace("rate=600", "")))
        .hasMessageContaining("required keys [rate]");
    assertThatThrownBy(() -> Workload.parseText(TestWorkloads.TEXT + "rate=7"))
        .hasMessageContaining("rate is set twice, to '600' and '7'");
  }

  @Test
  void rejectsOtherEncodings() throws IOException {
    Path file =
        Files.writeString(directory.resolve("utf16"), TestWorkloads.TEXT, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> Workload.readFile(file)).hasMessageContaining("not UTF-8");
  }

  @Test
  void sortsFaultsByTime() {
    assertThat(TestWorkloads.createWorkload("faults=9 heal; 2.5 cut a b;").getFaults())
        .containsExactly(
            new Fault(2.5, Fault.Action.CUT, List.of("a", "b")),
            new Fault(9, Fault.Action.HEAL, List.of()));
  }

  @Test
  void substitutesTheRegionAndMasksCredentials() {
    Workload workload =
        TestWorkloads.createWorkload(
            "consumer.config.client.rack=Rack-{region}", "client.config.ssl.key.password=example");
    assertThat(workload.getOverrides(OverrideScope.CONSUMER, "b"))
        .isEqualTo(Map.of("client.rack", "Rack-b"));
    assertThat(workload.getEffectiveValues())
        .containsEntry("client.config.ssl.key.password", "[hidden]");
  }
}
