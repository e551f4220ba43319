package io.stretchlog.cli;

import static io.stretchlog.cli.CommandResult.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.PeerTlsConfig;
import io.stretchlog.metadata.config.TransportConfigs;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.disk.FileSystemDisk;
import io.stretchlog.supervisor.process.StateFiles;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import io.stretchlog.transport.tls.PeerTls;
import io.stretchlog.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the commands that need no running cluster, and the messages for wrong input. */
class SetupCommandsTest {
  @TempDir Path directory;

  @Test
  void loadBalancerNeedsItsOwnAddressForEachBroker() throws IOException {
    run("load-balancer-config", "--config", copyExample(), "--region", "east")
        .assertFailure(1, "needs an http_port, and the load balancer's address");
    run(
            "load-balancer-config",
            "--route=proxy:1,first:9092,9080,pinned=11",
            "--route=proxy:1,second:9092,9080,pinned=12")
        .assertFailure(1, "its own address and port for each");

    assertThat(
            run(
                    "load-balancer-config",
                    "--route=proxy:1,first:9092,9080,pinned=11",
                    "--route=proxy:2,second:9094,9080,proxy,pinned=12")
                .assertSuccess()
                .out())
        .containsSubsequence(
            "on-marked-up shutdown-backup-sessions",
            "second:9094 send-proxy-v2 proxy-v2-options unique-id backup",
            "bind proxy:2",
            "server broker second:9094 send-proxy-v2",
            "first:9092 backup");
  }

  @Test
  void loadBalancerLeavesMarkedFallbackConnectionsToTheBackup() {
    assertThat(
            run(
                    "load-balancer-config",
                    "--route=proxy:1,first:9094,9080,proxy,pinned=11",
                    "--route=proxy:2,second:9094,9080,proxy,pinned=12")
                .assertSuccess()
                .out())
        .contains("unique-id-format stretchlog-fallback", "proxy-v2-options unique-id backup")
        .doesNotContain("shutdown-backup-sessions");
  }

  @Test
  void loadBalancerRefusesARouteWhoseWritesItWouldCloseEarly() {
    run("load-balancer-config", "--route=proxy:1,first:9092,9080")
        .assertFailure(1, "first:9092 needs a pinned_client_port");
  }

  @Test
  void pinnedListenerClosesLateAndMarksItsFallbackConnections() {
    String first = "--route=proxy:1,first:9092,9080,pinned=11";
    run("load-balancer-config", first, "--route=proxy:2,second:9092,9080,pinned=1")
        .assertFailure(1, "its own address and port for each");

    assertThat(
            run("load-balancer-config", first, "--route=proxy:2,second:9092,9080,pinned=3")
                .assertSuccess()
                .out())
        .contains("listen second:9092-pinned\n  bind proxy:3\n")
        .endsWith(
            """
              server broker second:9092 check inter 300ms fastinter 10ms fall 31
              unique-id-format stretchlog-pinned-fallback
              server backup-1 first:9092 send-proxy-v2 proxy-v2-options unique-id backup \
            track first:9092-pinned/broker
            """);
  }

  @Test
  void initAppendsTheIdentityOnceAndKeepsTheRestOfTheFile() throws IOException {
    Path file = copyExample();
    String original = Files.readString(file);

    run("init", "--config", file).assertSuccess();
    String initialized = Files.readString(file);
    run("init", "--config", file).assertSuccess();

    assertThat(Files.readString(file)).isEqualTo(initialized).startsWith(original);
    assertThat(ConfigFile.read(file).getAdminUri("east")).hasScheme("https");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "identity: {cluster_id: x, initial_release: 0.2.1}\n",
        "\uFEFFidentity: # fixed\r\n  cluster_id: x\r\n\r\n# note\r\n  initial_release: 0.2.1\r\n"
      })
  void restoreChangesOnlyTheIdentity(String section) throws IOException {
    Path file = copyExample();
    String example = Files.readString(file);
    Files.writeString(file, section + example);

    run("restore", "--config", file).assertFailure(2, "--same-cluster");
    run("restore", "--config", file, "--new-cluster=a/b").assertFailure(1, "is not 1 to 64");
    run("restore", "--config", file, "--same-cluster").assertSuccess();
    ClusterConfig config = ConfigFile.read(file);
    assertThat(config.getIdentity().confirmedControllers())
        .isEqualTo(config.hashControllerAddresses());
    assertThat(TransportConfigs.create(config, 1, 1).clusterId()).isEqualTo("x");

    run("restore", "--new-cluster", "--config", file).assertSuccess();
    run("restore", "--config", file, "--new-cluster", "007").assertSuccess();
    run("restore", "--config", file, "--new-cluster", "007").assertSuccess();
    config = ConfigFile.read(file);
    assertThat(config.getIdentity().instanceIds()).hasSize(2);
    assertThat(TransportConfigs.create(config, 1, 1).clusterId()).isEqualTo("x/007");
    assertThat(Files.readString(file)).endsWith(example);

    Files.writeString(file, Files.readString(file).replace(".0.10", ".9.10"));
    run("restore", "--config", file, "--new-cluster", "007").assertFailure(1, "a copy would join");
  }

  @Test
  void clusterOfTheFirstReleaseKeepsPlainHttpUntilItOptsIn() throws IOException {
    Path file = copyExample();
    String text =
        Files.readString(file) + "\nidentity: {cluster_id: x, controller_disk_ids: {1001: 1}}\n";

    assertThat(ConfigFile.parse(text, file).getAdminUri("east")).hasScheme("http");
    assertThat(
            ConfigFile.parse(text + "tuning: {controller: {admin_tls: true}}", file)
                .getAdminUri("east"))
        .hasScheme("https");
  }

  @Test
  void repeatedInitNeverRecreatesADiskId() throws IOException {
    Path file = copyExample();
    Files.writeString(file, Files.readString(file).replaceFirst("/var/lib/stretchlog", "data"));
    run("init", "--config", file).assertSuccess();
    long diskId = formatController(file);
    assertThat(formatController(file)).isEqualTo(diskId);

    StateFiles.deleteContent(directory.resolve("data"));

    assertThat(formatController(file)).isNotEqualTo(diskId);
  }

  private long formatController(Path file) throws IOException {
    run("init", "--config", file, "--controller-id", 1001).assertSuccess();
    return DataDirectory.readIdentity(new FileSystemDisk(directory.resolve("data"))).diskId();
  }

  @Test
  void createsCertificatesThatNodesAcceptAndNeverReplacesThem() throws IOException {
    Path file = copyExample();

    run("certificates", "create", "--config", file).assertSuccess();

    ClusterConfig config = ConfigFile.read(file);
    PeerTlsConfig files = config.findPeerTls(5).orElseThrow();
    PeerTls.load(
            new TlsFiles(files.certificateFile(), files.privateKeyFile(), files.caFile()), "west")
        .close();
    assertThat(config.readAdminToken("east"))
        .isPresent()
        .isNotEqualTo(config.readAdminToken("west"));
    assertThat(run("certificates", "create", "--config", file, "--json").readJson()).isEmpty();
  }

  @Test
  void checkConfigReportsExpiredExpiringAndMissingCredentials() throws IOException {
    Path file = copyExample();
    Files.writeString(
        file,
        Files.readString(file)
            + "\n"
            + "client_security: {scram: true, tls: {certificate_file: 'tls/node-{node_id}.crt',"
            + " private_key_file: 'tls/node-{node_id}.key'}}\n");
    run("certificates", "create", "--config", file).assertSuccess();
    Path tls = directory.resolve("tls");
    Files.delete(tls.resolve("node-6.key"));
    issueCertificate(tls, Duration.ofDays(3));
    CommandResult result = run("check-config", "--config", file);
    result.assertSuccess();
    assertThat(result.toString()).contains("node-1.crt expires at", "node-6.key is missing");
    run("check-config", "--config", file, "--id", 6).assertFailure(1, "node-6.key is missing");

    issueCertificate(tls, Duration.ofMinutes(-1));

    run("check-config", "--config", file).assertFailure(1, "node-1.crt expired at");
    run("check-config", "--config", file, "--id", 2).assertSuccess();
  }

  @Test
  void checkConfigRefusesTheCertificateOfAControllersFormerHost() throws IOException {
    Path file = copyExample();
    run("certificates", "create", "--config", file).assertSuccess();
    ControllerConfig controller = ConfigFile.read(file).getRegion("east").controller();
    Files.writeString(
        file,
        Files.readString(file)
            .replace("host: " + controller.host() + "\r", "host: moved.invalid\r"));

    run("check-config", "--config", file, "--id", controller.id())
        .assertFailure(1, "not its node's host moved.invalid");
    Files.delete(directory.resolve("tls/node-" + controller.id() + ".crt"));
    run("certificates", "create", "--config", file).assertSuccess();
    run("check-config", "--config", file, "--id", controller.id()).assertSuccess();
  }

  private static void issueCertificate(Path tls, Duration validity) throws IOException {
    CertifiedKey authority = CertifiedKey.read(tls.resolve("ca.crt"), tls.resolve("ca.key"));
    CertificateGenerator.issueCertificate(authority, "node-1", "east", List.of(), validity)
        .write(tls.resolve("node-1.crt"), tls.resolve("node-1.key"));
  }

  @Test
  void wrongInputGetsAMessageWithoutAStackTrace() throws IOException {
    run("status").assertFailure(1, "exactly one of --dir D");
    run("status", "--dir", directory).assertFailure(1, "stretchlog local up --dir");
    run("stats").assertFailure(2, "Did you mean");
    run("broker", "restart", 1, "--timeout", "soon").assertFailure(2, "'soon' is not a duration");
    run("local", "up", "--dir", directory, "--rtt-ms", "1,2")
        .assertFailure(1, "needs three values");
    run("local", "up", "--dir", directory, "--set", "a.b=1")
        .assertFailure(1, "unknown setting 'a.b'");
    run("run", "broker", "--id", 77, "--config", copyExample())
        .assertFailure(1, "no broker with id 77");
    run("local", "up", "--dir", directory).assertFailure(1, "already has 'cluster.yaml'");
    run("check-config", "--config", "a\u001b[2J").assertFailure(1, "a?[2J: no such file");
  }

  private Path copyExample() throws IOException {
    String text = Files.readString(Path.of("../docs/examples/cluster.yaml"));
    return Files.writeString(directory.resolve("cluster.yaml"), text.replace("\n", "\r\n").strip());
  }
}
