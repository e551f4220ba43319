package io.stretchlog.kubernetes.reconcile;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.stretchlog.kubernetes.resource.RegionSpec;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.ControllerConfig;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * Derives the configuration files of a region's pods from the cluster's file. The results contain
 * {@code $(VARIABLE)} references, which the kubelet expands. They do not depend on the number of
 * brokers, so scaling restarts nothing.
 */
final class NodeConfigs {
  static final String CONFIG_DIRECTORY = "/run/stretchlog";
  static final String CONFIG_FILE = CONFIG_DIRECTORY + "/cluster.yaml";
  static final String VOLUME_DIRECTORY = "/var/lib/stretchlog";
  static final String PEER_TLS_DIRECTORY = "/etc/stretchlog/peer-tls";
  static final String ADMIN_TOKEN_DIRECTORY = "/etc/stretchlog/admin";
  static final String CLIENT_SECURITY_DIRECTORY = "/etc/stretchlog/client";
  static final String REMOTE_STORAGE_DIRECTORY = "/etc/stretchlog/remote-storage";
  static final int BROKER_CLIENT_PORT = 9092;
  static final int BROKER_PEER_PORT = 9093;
  static final int BROKER_PROXY_PORT = 9094;
  static final int BROKER_HTTP_PORT = 9080;

  /** Below the mount point, which may hold {@code lost+found}. */
  private static final String DATA_DIRECTORY = VOLUME_DIRECTORY + "/data";

  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .disable(YAMLGenerator.Feature.SPLIT_LINES)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .build();

  private final RegionSpec spec;
  private final ClusterConfig config;
  private final boolean hasAdminTls;

  /** Throws {@link ConfigException} if a node would reject its file. */
  NodeConfigs(RegionSpec spec) {
    this.spec = spec;
    config = ConfigFile.parse(spec.clusterConfig(), Path.of("spec.clusterConfig"));
    var unused = config.getIdentity().getControllerDiskId(getController().id());
    if (!config.getRegion(spec.region()).brokers().isEmpty()) {
      throw new ConfigException(
          "spec.clusterConfig lists brokers in region "
              + spec.region()
              + ": remove them and set spec.brokers.count");
    }
    if (hasRemoteStorage() && spec.secrets().remoteStorage() == null) {
      throw new ConfigException(
          "spec.clusterConfig has regions."
              + spec.region()
              + ".remote_storage: apply the chart's CRD, and set spec.secrets.remoteStorage");
    }
    hasAdminTls = config.findAdminTls(spec.region()).isPresent();
    int firstId = spec.brokers().firstId();
    config.getNodes().stream()
        .filter(node -> node.id() >= firstId && node.id() - firstId < spec.brokers().count())
        .findFirst()
        .ifPresent(node -> {
          throw new ConfigException(
              "the broker ids from spec.brokers.firstId "
                  + firstId
                  + " include "
                  + node.id()
                  + ", which spec.clusterConfig uses");
        });
    String example =
        formatConfig(Role.BROKER)
            .replace("$(NODE_ID)", Integer.toString(firstId))
            .replace("$(POD_NAME)", Role.BROKER.formatPodName(firstId))
            .replace("$(POD_IP)", "pod-ip.invalid");
    ClusterConfig brokerConfig = ConfigFile.parse(example, Path.of("the broker's configuration"));
    if (spec.listenAddress().matches("0\\.0\\.0\\.0|::")) {
      brokerConfig
          .getClientSecurity()
          .checkBindAddress(new InetSocketAddress(BROKER_CLIENT_PORT), config.insecure());
    }
  }

  ControllerConfig getController() {
    return config.getRegion(spec.region()).controller();
  }

  boolean hasPeerTls() {
    return config.peerTls() != null;
  }

  boolean hasAdminTls() {
    return hasAdminTls;
  }

  boolean hasAdminToken() {
    return config.adminTokenFile() != null;
  }

  boolean hasRemoteStorage() {
    return config.getRegion(spec.region()).remoteStorage() != null;
  }

  String formatConfig(Role role) {
    try {
      // The kubelet reduces "$$" to "$", and expands nothing else in the user's text.
      ObjectNode root = (ObjectNode) YAML.readTree(spec.clusterConfig().replace("$", "$$"));
      if (hasPeerTls()) {
        root.putObject("peer_tls")
            .put("certificate_file", PEER_TLS_DIRECTORY + "/tls.crt")
            .put("private_key_file", PEER_TLS_DIRECTORY + "/tls.key")
            .put("ca_file", PEER_TLS_DIRECTORY + "/ca.crt");
      }
      if (hasAdminToken()) {
        root.put("admin_token_file", ADMIN_TOKEN_DIRECTORY + "/token");
      }
      ObjectNode region = root.withObjectProperty("regions").withObjectProperty(spec.region());
      if (hasRemoteStorage()) {
        region
            .withObjectProperty("remote_storage")
            .put("credentials_file", REMOTE_STORAGE_DIRECTORY + "/credentials");
      }
      ObjectNode node =
          role == Role.BROKER ? addBroker(region) : region.withObjectProperty("controller");
      node.put("listen_address", spec.listenAddress()).put("data_directory", DATA_DIRECTORY);
      return YAML.writeValueAsString(root).replace("\"$(NODE_ID)\"", "$(NODE_ID)");
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ObjectNode addBroker(ObjectNode region) {
    ObjectNode broker =
        region
            .putArray("brokers")
            .addObject()
            .put("id", "$(NODE_ID)")
            .put("host", spec.brokers().host())
            .put("peer_port", BROKER_PEER_PORT)
            .put("client_port", BROKER_CLIENT_PORT)
            .put("http_port", BROKER_HTTP_PORT);
    if (spec.brokers().pinnedClientPort() != null) {
      broker.put("pinned_client_port", spec.brokers().pinnedClientPort());
    }
    List<String> proxyCidrs = spec.brokers().proxyCidrs();
    if (proxyCidrs != null) {
      broker
          .putObject("proxy_listener")
          .put("port", BROKER_PROXY_PORT)
          .set("source_cidrs", YAML.valueToTree(proxyCidrs));
    }
    return spec.brokers().clientHost() == null
        ? broker
        : broker.put("client_host", spec.brokers().clientHost());
  }
}
