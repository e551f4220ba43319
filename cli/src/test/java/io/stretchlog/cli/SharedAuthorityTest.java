package io.stretchlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.broker.BrokerServer;
import io.stretchlog.local.Credentials;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.supervisor.CredentialCheck;
import io.stretchlog.transport.tls.CertificateGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Peers accept every certificate of their CA that names a region, so clients need another CA. */
class SharedAuthorityTest {
  @TempDir private Path directory;

  private ClusterConfig createConfig(String clientCaFile) throws IOException {
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        file,
        Files.readString(Path.of("../docs/examples/cluster.yaml"))
            + """
            client_security:
              tls: {certificate_file: "tls/node-{node_id}.crt", private_key_file: "tls/node-{node_id}.key", client_ca_file: %s}
            """
                .formatted(clientCaFile));
    ClusterConfig config = ConfigFile.read(file);
    Credentials.createMissing(config, List.of());
    return config;
  }

  private static Set<String> checkBroker(ClusterConfig config) {
    CredentialCheck check = new CredentialCheck();
    check.checkNode(config, config.getBroker(1));
    return check.errors;
  }

  @Test
  void separateAuthorityIsAccepted() throws IOException {
    CertificateGenerator.createAuthority(null, Duration.ofDays(99))
        .write(directory.resolve("clients.crt"), directory.resolve("clients.key"));

    assertThat(checkBroker(createConfig("clients.crt"))).isEmpty();
  }

  /** A node's certificate stands for an intermediate that the peers' CA has signed. */
  @ParameterizedTest
  @ValueSource(strings = {"tls/ca.crt", "tls/node-2.crt"})
  void authorityThatPeersTrustIsRefused(String clientCaFile) throws IOException {
    ClusterConfig config = createConfig(clientCaFile);

    assertThat(checkBroker(config)).singleElement().asString().contains("a separate CA");
    assertThatThrownBy(() -> BrokerServer.start(config, 1)).hasMessageContaining("a separate CA");
  }
}
