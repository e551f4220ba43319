package io.stretchlog.local;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.PeerTlsConfig;
import io.stretchlog.supervisor.process.StateFiles;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Creates the admin tokens and peer certificates that a configuration names. */
public final class Credentials {
  private static final int TOKEN_BYTES = 32;
  private static final Duration VALIDITY = Duration.ofDays(3650);

  private Credentials() {}

  /**
   * Returns the files that it created. Existing files are never replaced.
   *
   * @param extraHosts further names in the certificates
   */
  public static List<Path> createMissing(ClusterConfig config, List<String> extraHosts)
      throws IOException {
    List<Path> created = new ArrayList<>();
    for (String region : config.getRegionNames()) {
      Optional<Path> file = config.findAdminTokenFile(region).filter(Files::notExists);
      if (file.isPresent()) {
        byte[] token = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(token);
        StateFiles.writeText(file.get(), HexFormat.of().formatHex(token) + "\n");
        created.add(file.get());
      }
    }
    for (NodeConfig node : config.getNodes()) {
      created.addAll(
          createCertificateIfMissing(config, node.id(), config.getRegionOf(node.id()), extraHosts));
    }
    return created;
  }

  /**
   * Issues a node's certificate, and the CA if there is none. Returns the files that it created.
   */
  public static List<Path> createCertificateIfMissing(
      ClusterConfig config, int nodeId, String region, List<String> extraHosts) throws IOException {
    PeerTlsConfig template = config.peerTls();
    if (template == null) {
      return List.of();
    }
    PeerTlsConfig files = template.resolve(nodeId, region);
    if (Files.exists(files.certificateFile())) {
      return List.of();
    }
    if (!files.caFile().equals(template.caFile())
        || files.certificateFile().equals(template.certificateFile())
        || files.privateKeyFile().equals(template.privateKeyFile())) {
      throw new ConfigException(
          "to create certificates, peer_tls needs {node_id} or {region} in certificate_file and"
              + " private_key_file, and neither in ca_file");
    }
    Path caKeyFile = files.caFile().resolveSibling("ca.key");
    List<Path> created = new ArrayList<>();
    if (Files.notExists(files.caFile()) && Files.notExists(caKeyFile)) {
      CertificateGenerator.createAuthority(null, VALIDITY).write(files.caFile(), caKeyFile);
      created.addAll(List.of(files.caFile(), caKeyFile));
    }
    CertifiedKey authority = CertifiedKey.read(files.caFile(), caKeyFile);
    List<String> hosts =
        Stream.concat(Stream.of(getVerifiedHost(config, nodeId, region)), extraHosts.stream())
            .toList();
    CertificateGenerator.issueCertificate(authority, "node-" + nodeId, region, hosts, VALIDITY)
        .write(files.certificateFile(), files.privateKeyFile());
    created.addAll(List.of(files.certificateFile(), files.privateKeyFile()));
    return created;
  }

  /**
   * A broker that the file does not list is one that a supervisor adds, on its controller's host.
   */
  private static String getVerifiedHost(ClusterConfig config, int nodeId, String region) {
    return config.getBrokers().stream()
        .filter(broker -> broker.id() == nodeId)
        .map(broker -> broker.getClientAddress().host())
        .findFirst()
        .orElse(config.getRegion(region).controller().host());
  }
}
