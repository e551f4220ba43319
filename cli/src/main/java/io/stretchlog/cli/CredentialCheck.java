package io.stretchlog.cli;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.PeerTlsConfig;
import io.stretchlog.transport.tls.CertifiedKey;
import io.stretchlog.transport.tls.PeerTls;
import io.stretchlog.transport.tls.PemFiles;
import io.stretchlog.transport.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Loads the certificates, keys, tokens and passwords of nodes as the nodes would. */
final class CredentialCheck {
  private static final Duration WARNING_PERIOD = Duration.ofDays(14);

  private interface Loader {
    void load() throws IOException;
  }

  final Set<String> errors = new TreeSet<>();
  final Set<String> warnings = new TreeSet<>();
  final Set<Path> unreadableFiles = new TreeSet<>();

  void checkNode(ClusterConfig config, NodeConfig node) {
    String region = config.getRegionOf(node.id());
    config.findPeerTls(node.id()).ifPresent(tls -> checkPeerTls(tls, region));
    if (!(node instanceof BrokerConfig)) {
      checkFiles(() -> config.findAdminTls(region));
      checkFiles(
          () -> config.readAdminToken(region),
          config.findAdminTokenFile(region).stream().toArray(Path[]::new));
      return;
    }
    ClientSecurityConfig security = config.getClientSecurity();
    if (security.bootstrapUser() != null) {
      checkToken(security.bootstrapUser().passwordFile());
    }
    if (security.tls() != null) {
      checkClientTls(security.tls().resolve(node.id(), region));
    }
    Path clientCaFile = config.findClientCaFile(node.id()).orElse(null);
    Path peerCaFile = config.findPeerTls(node.id()).map(PeerTlsConfig::caFile).orElse(null);
    if (clientCaFile != null && peerCaFile != null) {
      checkFiles(
          () -> PemFiles.checkSeparateAuthorities(clientCaFile, peerCaFile),
          clientCaFile,
          peerCaFile);
    }
  }

  /** Resolves the broker's host, so the result holds only on its own machine. */
  void checkListener(ClusterConfig config, BrokerConfig broker) {
    checkFiles(() ->
        config
            .getClientSecurity()
            .checkBindAddress(
                new InetSocketAddress(broker.getBindHost(), broker.clientPort()),
                config.insecure()));
  }

  private void checkPeerTls(PeerTlsConfig tls, String region) {
    checkAuthorities(tls.caFile());
    checkFiles(
        () -> {
          try (PeerTls loaded =
              PeerTls.load(
                  new TlsFiles(tls.certificateFile(), tls.privateKeyFile(), tls.caFile()),
                  region)) {
            checkExpiry(tls.certificateFile(), loaded.getExpiry().certificate());
          }
        },
        tls.certificateFile(),
        tls.privateKeyFile(),
        tls.caFile());
  }

  private void checkClientTls(ClientSecurityConfig.Tls tls) {
    if (tls.clientCaFile() != null) {
      checkAuthorities(tls.clientCaFile());
    }
    checkFiles(
        () -> {
          CertifiedKey key = CertifiedKey.read(tls.certificateFile(), tls.privateKeyFile());
          checkExpiry(tls.certificateFile(), key.getCertificate().getNotAfter().toInstant());
        },
        tls.certificateFile(),
        tls.privateKeyFile());
  }

  private void checkAuthorities(Path file) {
    checkFiles(() -> checkExpiry(file, PemFiles.readBundleExpiry(file)), file);
  }

  private void checkToken(Path file) {
    checkFiles(() -> ConfigFile.readToken(file), file);
  }

  private void checkExpiry(Path file, Instant expiry) {
    if (expiry.isBefore(Instant.now())) {
      errors.add(file + " expired at " + expiry);
    } else if (expiry.isBefore(Instant.now().plus(WARNING_PERIOD))) {
      warnings.add(file + " expires at " + expiry);
    }
  }

  private void checkFiles(Loader loader, Path... files) {
    List<Path> unreadable = Stream.of(files).filter(file -> !Files.isReadable(file)).toList();
    unreadableFiles.addAll(unreadable);
    try {
      if (unreadable.isEmpty()) {
        loader.load();
      }
    } catch (IOException | ConfigException e) {
      errors.add(String.valueOf(e.getMessage()));
    }
  }
}
