package io.stretchlog.supervisor;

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
import java.net.InetAddress;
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
public final class CredentialCheck {
  private static final Duration WARNING_PERIOD = Duration.ofDays(14);

  private interface Loader {
    void load() throws IOException;
  }

  public final Set<String> errors = new TreeSet<>();
  public final Set<String> warnings = new TreeSet<>();
  public final Set<Path> unreadableFiles = new TreeSet<>();

  /** The {@link #errors} with which a node starts, because Java ignores a trust anchor's dates. */
  final Set<String> authorityExpiryErrors = new TreeSet<>();

  /** Checks a node that is to start on this machine, so all of its files must be readable. */
  public void checkLocalNode(ClusterConfig config, NodeConfig node) {
    checkNode(config, node);
    if (node instanceof BrokerConfig broker) {
      checkListener(config, broker);
    }
    unreadableFiles.forEach(file -> errors.add(file + " is missing or unreadable"));
  }

  public void checkNode(ClusterConfig config, NodeConfig node) {
    String region = config.getRegionOf(node.id());
    config.findPeerTls(node.id()).ifPresent(tls -> checkPeerTls(tls, region));
    if (!(node instanceof BrokerConfig broker)) {
      checkFiles(() ->
          config
              .findAdminTls(region)
              .ifPresent(tls ->
                  checkHostName(tls.certificateFile(), tls.privateKeyFile(), node.host(), errors)));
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
      ClientSecurityConfig.Tls tls = security.tls().resolve(node.id(), region);
      checkClientTls(tls);
      // Kafka clients can be told not to verify the name.
      checkHostName(
          tls.certificateFile(), tls.privateKeyFile(), broker.getClientAddress().host(), warnings);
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
  private void checkListener(ClusterConfig config, BrokerConfig broker) {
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

  /** Without alternative names, a client compares the subject, which is not checked here. */
  private void checkHostName(
      Path certificateFile, Path privateKeyFile, String host, Set<String> findings) {
    checkFiles(
        () -> {
          List<String> names = CertifiedKey.read(certificateFile, privateKeyFile).listHostNames();
          if (!names.isEmpty() && names.stream().noneMatch(name -> matchesHost(name, host))) {
            findings.add(
                "%s names %s, but not its node's host %s: delete it, and run 'certificates create'"
                    .formatted(certificateFile, names, host));
          }
        },
        certificateFile,
        privateKeyFile);
  }

  private static boolean matchesHost(String name, String host) {
    return host.contains(":") && name.contains(":")
        ? InetAddress.ofLiteral(name).equals(InetAddress.ofLiteral(host))
        : name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"));
  }

  private void checkAuthorities(Path file) {
    checkFiles(
        () -> {
          Instant expiry = PemFiles.readBundleExpiry(file);
          checkExpiry(file, expiry);
          if (errors.contains(formatExpiryError(file, expiry))) {
            authorityExpiryErrors.add(formatExpiryError(file, expiry));
          }
        },
        file);
  }

  private void checkToken(Path file) {
    checkFiles(() -> ConfigFile.readToken(file), file);
  }

  private void checkExpiry(Path file, Instant expiry) {
    if (expiry.isBefore(Instant.now())) {
      errors.add(formatExpiryError(file, expiry));
    } else if (expiry.isBefore(Instant.now().plus(WARNING_PERIOD))) {
      warnings.add(file + " expires at " + expiry);
    }
  }

  private static String formatExpiryError(Path file, Instant expiry) {
    return file + " expired at " + expiry;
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
