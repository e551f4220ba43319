package io.stretchlog.metadata.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the YAML reader on the documented example and on damaged copies of it. */
class ConfigFileTest {
  private static final Path FILE = Path.of("/etc/stretchlog/cluster.yaml");

  private final String example = Files.readString(Path.of("../docs/examples/cluster.yaml"));

  ConfigFileTest() throws IOException {}

  @Test
  void readsTheDocumentedExample() {
    ClusterConfig config = ConfigFile.parse(example, FILE);

    assertThat(config.getRegionOf(4)).isEqualTo("central");
    assertThat(config.getBroker(1).getClientAddress()).hasToString("10.1.0.11:9092");
    assertThat(config.findPeerTls(5).orElseThrow().certificateFile())
        .hasToString("/etc/stretchlog/tls/node-5.crt");
    assertThat(config.findClientRegion(InetAddress.ofLiteral("10.3.255.1"))).contains("west");
    assertThat(config.findClientRegion(InetAddress.ofLiteral("10.4.0.1"))).isEmpty();
    assertThatThrownBy(config::getClusterId).hasMessageContaining("stretchlog init");
  }

  @Test
  void ignoresByteOrderMarkAndLineEnds() {
    assertThat(
            ConfigFile.parse("\uFEFF" + example.replace("\n", "\r\n") + "tuning:\r\n---\r\n", FILE))
        .isEqualTo(ConfigFile.parse(example, FILE));
  }

  @Test
  void readsWhatItWrites() {
    ClusterConfig config =
        ConfigFile.parse(
                example.replace("  west:\n", "  west:\n    cross_region_proxy: '[::1]:1080'\n"),
                FILE)
            .withTuning(Tuning.DEFAULTS.with(Settings.SUPERVISOR_STOP_TIMEOUT_MS, 500));
    config = config.withIdentity(ClusterIdentity.generate());

    assertThat(ConfigFile.parse(ConfigFile.format(config, FILE), FILE)).isEqualTo(config);
  }

  @Test
  void regionTuningOverridesClusterTuning() {
    ClusterConfig config =
        ConfigFile.parse(
            example
                + "    tuning: {supervisor: {stop_timeout_ms: 200}}\n"
                + "tuning: {supervisor: {stop_timeout_ms: 300}}\n",
            FILE);

    assertThat(config.getTuning("west").get(Settings.SUPERVISOR_STOP_TIMEOUT_MS)).isEqualTo(200);
    assertThat(config.getTuning("east").get(Settings.SUPERVISOR_STOP_TIMEOUT_MS)).isEqualTo(300);
  }

  @Test
  void regionsMustAgreeOnTheSettingsOfTheControllerLeader() {
    String override = "tuning: {controller: {max_stopped_percent: 100, client_drain_ms: 5}}\n";
    String text = example + "    " + override;

    ClusterConfig differing = ConfigFile.parse(text, FILE);
    assertThatThrownBy(differing::checkClusterWideSettings)
        .hasMessageContaining("regions.west.tuning.controller.max_stopped_percent")
        .hasMessageContaining("applies to the whole cluster");
    ClusterConfig config =
        ConfigFile.parse(text + "tuning: {controller: {max_stopped_percent: 100}}\n", FILE);
    assertThat(config.getTuning("west").get(Settings.CONTROLLER_CLIENT_DRAIN_MS)).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          host: 10.1.0.11  | hots: 10.1.0.11  | :20: regions.east.brokers[0].hots: unknown key 'hots'
          host: 10.1.0.11  | id: 7            | :20: regions.east.brokers[0].id: duplicate key, first set on line 19
          host: 10.1.0.11  | host:            | :20: regions.east.brokers[0].host: required key
          host: 10.1.0.11  | host: x:9092     | :20: regions.east.brokers[0].host: 'x:9092' is not a host name
          admin_port: 9080 | admin_port: http | :16: regions.east.controller.admin_port: expected an integer, found 'http'
          admin_port: 9080 | admin_port: 90.8 | :16: regions.east.controller.admin_port: expected an integer
          admin_port: 9080 | admin_port: 70000 | :16: regions.east.controller.admin_port: port 70000
          admin_port: 9080 | admin_port: 9093 | address 10.1.0.10:9093 is already used
          {id: 4,          | {id: 3,          | :31: regions.central.brokers[1]: node id 3 is already used
          10.1.0.0/16      | 10.1.0.0/33      | :11: regions.east.client_cidrs[0]: '10.1.0.0/33' is not an address range
          10.1.0.0/16      | 10.0.0.0/8       | :11: regions.east.client_cidrs: 10.0.0.0/8 overlaps 10.2.0.0/16
          [10.1.0.0/16]    | 10.1.0.0/16      | :11: regions.east.client_cidrs: expected a list
          [10.1.0.0/16]    | [10.1.0.0/16     | invalid YAML
          admin_token_file: tls/admin-{region}.token | tuning: {wal: {size: 1}} | :7: tuning.wal.size: unknown setting
          """)
  void errorNamesLineAndKey(String original, String replacement, String expectedMessage) {
    String text = example.replaceFirst(Pattern.quote(original), replacement);

    assertThatThrownBy(() -> ConfigFile.parse(text, FILE))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }
}
