package io.stretchlog.kubernetes.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.kubernetes.resource.RegionSpec;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.config.Cidr;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.ProxyListenerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The pods' configuration files, derived from the documented example. */
class NodeConfigsTest {
  private static final String IDENTITY =
      "identity: {cluster_id: test, controller_disk_ids: {1001: 9223372036854775807, 1002: 2, 1003:"
          + " 3}}\n";

  private final String example =
      Files.readString(Path.of("../docs/examples/kubernetes-cluster.yaml"));

  NodeConfigsTest() throws IOException {}

  @Test
  void brokerFileIsValidOnceTheKubeletHasExpandedIt() {
    String text = createConfigs(example + IDENTITY, "east", 3, 101).formatConfig(Role.BROKER);
    ClusterConfig config =
        ConfigFile.parse(
            text.replace("$(NODE_ID)", "102").replace("$(POD_IP)", "10.0.0.7"),
            Path.of("cluster.yaml"));
    assertThat(config.getRegionOf(102)).isEqualTo("east");
    assertThat(config.getBroker(102).getClientAddress().toString())
        .isEqualTo("broker-102.example.com:9092");
    assertThat(config.getBroker(102).host()).isEqualTo("10.0.0.7");
    assertThat(config.getBroker(102).pinnedClientPort()).isEqualTo(9095);
    assertThat(config.getBroker(102).proxyListener())
        .isEqualTo(new ProxyListenerConfig(9094, List.of(Cidr.parse("10.8.0.0/16"))));
    assertThat(config.findPeerTls(102).orElseThrow().caFile())
        .isEqualTo(Path.of("/etc/stretchlog/peer-tls/ca.crt"));
    assertThat(config.getIdentity().getControllerDiskId(1001)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void brokerCountCommentsAndLineEndsCauseNoRollout() {
    String edited = "\uFEFF# A comment\n\n" + example + IDENTITY;
    for (Role role : Role.values()) {
      assertThat(createConfigs(edited.replace("\n", "\r\n"), "east", 9, 101).formatConfig(role))
          .isEqualTo(createConfigs(example + IDENTITY, "east", 3, 101).formatConfig(role));
    }
  }

  @Test
  void specThatNodesWouldRejectIsInvalid() {
    assertInvalid(example, "east", 101, "stretchlog init");
    assertInvalid(example + IDENTITY, "north", 101, "unknown region 'north'");
    assertInvalid(example + IDENTITY, "east", 1000, "include 1002");
    assertInvalid(example + IDENTITY + "tunning: {}\n", "east", 101, "unknown key 'tunning'");
    assertInvalid(
        example.replaceAll("client_security:\n(  .*\n)+", "") + IDENTITY,
        "east",
        101,
        "does not authenticate clients");
    assertInvalid(
        example
            + "    brokers: [{id: 1, host: h, peer_port: 1, client_port: 2, data_directory: /d}]\n"
            + IDENTITY,
        "west",
        101,
        "set spec.brokers.count");
  }

  @Test
  void bucketsCredentialsComeFromASecret() {
    String text =
        example
            + "    remote_storage: {endpoint: 'http://127.0.0.1:1', signing_region: r, bucket:"
            + " logs, credentials_file: keys}\n"
            + IDENTITY;
    RegionSpec spec = createSpec(text, "west", 3, 101, "s3-keys");

    assertThat(new NodeConfigs(spec).formatConfig(Role.BROKER))
        .contains("/etc/stretchlog/remote-storage/credentials");
    assertInvalid(text, "west", 101, "set spec.secrets.remoteStorage");
  }

  private static void assertInvalid(
      String clusterConfig, String region, int firstId, String expectedMessage) {
    assertThatThrownBy(() -> createConfigs(clusterConfig, region, 3, firstId))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static NodeConfigs createConfigs(
      String clusterConfig, String region, int count, int firstId) {
    return new NodeConfigs(createSpec(clusterConfig, region, count, firstId, null));
  }

  private static RegionSpec createSpec(
      String clusterConfig, String region, int count, int firstId, String bucketSecret) {
    RegionSpec.Brokers brokers =
        new RegionSpec.Brokers(
            count,
            firstId,
            "$(POD_IP)",
            "broker-$(NODE_ID).example.com",
            9095,
            List.of("10.8.0.0/16"));
    RegionSpec.Secrets secrets = new RegionSpec.Secrets("tls", "token", null, bucketSecret);
    return new RegionSpec(
        region, clusterConfig, "image", null, "0.0.0.0", secrets, brokers, null, null);
  }
}
