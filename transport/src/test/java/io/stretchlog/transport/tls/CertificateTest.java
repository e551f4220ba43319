package io.stretchlog.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  @TempDir Path directory;
  private final CertifiedKey authorityA = CertificateGenerator.createAuthority("a", VALIDITY);
  private final CertifiedKey authorityB = CertificateGenerator.createAuthority("b", VALIDITY);
  private final RegionTrustManager trust =
      new RegionTrustManager(List.of(authorityA.getCertificate(), authorityB.getCertificate()));

  @Test
  void authorityVouchesOnlyForItsRegion() throws CertificateException {
    X509Certificate genuine = issue(authorityA, "a").getCertificate();
    X509Certificate forged = issue(authorityB, "a").getCertificate();
    X509Certificate regionless = issue(authorityA, null).getCertificate();
    trust.checkClientTrusted(new X509Certificate[] {genuine}, "UNKNOWN");

    for (X509Certificate[] chain :
        new X509Certificate[][] {{forged}, {forged, genuine}, {regionless}}) {
      assertThatThrownBy(() -> trust.checkClientTrusted(chain, "UNKNOWN"))
          .isInstanceOf(CertificateException.class);
      assertThatThrownBy(() -> trust.checkServerTrusted(chain, "UNKNOWN"))
          .isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void sharedAuthorityVouchesForEveryRegionButNodeMustUseItsOwn() throws IOException {
    TlsFiles files = writeFiles(CertificateGenerator.createAuthority(null, VALIDITY), "c");
    PeerTls.load(files, "c").close();
    assertThatThrownBy(() -> PeerTls.load(files, "a"))
        .hasMessageContaining("is for region 'c' (OU), but this node is in region 'a'");
  }

  @Test
  void keyFileIsPrivateAndAcceptsWindowsLineEnds() throws IOException {
    TlsFiles files = writeFiles(authorityA, "a");
    assertThat(Files.getPosixFilePermissions(files.privateKeyFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    for (Path file : List.of(files.certificateFile(), files.privateKeyFile())) {
      Files.writeString(file, ("# comment\n" + Files.readString(file)).replace("\n", "\r\n"));
    }
    assertThat(CertifiedKey.read(files.certificateFile(), files.privateKeyFile()).getChain())
        .hasSize(1);
  }

  @Test
  void halfRotatedFilesKeepPreviousContext() throws IOException {
    TlsFiles files = writeFiles(authorityA, "a");
    try (ReloadingSslContext reloading = startServer(files)) {
      SslContext original = reloading.getContext();
      CertifiedKey rotated = issue(authorityA, "a");
      PemFiles.writePrivateKey(files.privateKeyFile(), rotated.getPrivateKey());
      reloading.reloadIfChanged();
      assertThat(reloading.getContext()).isSameAs(original);

      PemFiles.writeCertificates(files.certificateFile(), rotated.getChain());
      reloading.reloadIfChanged();
      assertThat(reloading.getContext()).isNotSameAs(original);
    }
  }

  @Test
  void authorityThatClientsAndPeersShareIsNotLoaded() throws IOException {
    TlsFiles files = writeFiles(authorityA, "a");
    Path clientCaFile = files.caFile().resolveSibling("clients.crt");
    PemFiles.writeCertificates(
        clientCaFile, CertificateGenerator.createAuthority(null, Duration.ofDays(1)).getChain());
    try (ReloadingSslContext reloading =
        ReloadingSslContext.startServer(
            files.certificateFile(),
            files.privateKeyFile(),
            clientCaFile,
            files.caFile(),
            ClientAuth.REQUIRE)) {
      SslContext original = reloading.getContext();
      PemFiles.writeCertificates(clientCaFile, PemFiles.readCertificates(files.caFile()));
      reloading.reloadIfChanged();
      assertThat(reloading.getContext()).isSameAs(original);
    }
    var shared =
        new TlsFiles(files.certificateFile(), files.privateKeyFile(), files.caFile(), clientCaFile);
    assertThatThrownBy(() -> PeerTls.load(shared, "a")).hasMessageContaining("a separate CA");
  }

  @Test
  void expiredCertificateIsRefusedAtStartAndOnReload() throws IOException {
    TlsFiles files = writeFiles(authorityA, "a");
    try (ReloadingSslContext reloading = startServer(files)) {
      SslContext original = reloading.getContext();

      replaceCertificate(files, Duration.ofMinutes(-1));
      reloading.reloadIfChanged();
      assertThat(reloading.getContext()).isSameAs(original);
      assertThat(reloading.getExpiry().certificate()).isInTheFuture();
      assertThatThrownBy(() -> startServer(files))
          .hasMessageStartingWith(files.certificateFile() + " expired at ");

      Instant renewedExpiry = replaceCertificate(files, Duration.ofDays(90));
      reloading.reloadIfChanged();
      assertThat(reloading.getExpiry().certificate()).isEqualTo(renewedExpiry);
    }
  }

  @Test
  void expiredIntermediateIsRefusedAndItsExpiryIsReported() throws IOException {
    TlsFiles files = writeFiles(authorityA, "a");
    Instant intermediateExpiry = writeChain(files, Duration.ofHours(1));
    try (ReloadingSslContext reloading = startServer(files)) {
      SslContext original = reloading.getContext();
      assertThat(reloading.getExpiry().certificate()).isEqualTo(intermediateExpiry);

      writeChain(files, Duration.ofMinutes(-1));
      reloading.reloadIfChanged();

      assertThat(reloading.getContext()).isSameAs(original);
      assertThatThrownBy(() -> startServer(files))
          .hasMessageStartingWith("the intermediate certificate in " + files.certificateFile());
    }
  }

  /** Writes a valid leaf and its intermediate, and returns the intermediate's expiry time. */
  private Instant writeChain(TlsFiles files, Duration intermediateValidity) throws IOException {
    CertifiedKey intermediate =
        CertificateGenerator.issueCertificate(
            authorityA, "intermediate", "a", List.of(), intermediateValidity);
    CertifiedKey leaf = issue(intermediate, "a");
    new CertifiedKey(
            leaf.getPrivateKey(), List.of(leaf.getCertificate(), intermediate.getCertificate()))
        .write(files.certificateFile(), files.privateKeyFile());
    return intermediate.getCertificate().getNotAfter().toInstant();
  }

  @Test
  void missingFileIsNamed() throws IOException {
    TlsFiles files = writeFiles(authorityA, "a");
    Files.delete(files.caFile());
    assertThatThrownBy(() -> PeerTls.load(files, "a"))
        .hasMessage(files.caFile() + " does not exist");
  }

  private static ReloadingSslContext startServer(TlsFiles files) throws IOException {
    return ReloadingSslContext.startServer(
        files.certificateFile(), files.privateKeyFile(), null, null, ClientAuth.NONE);
  }

  /** Returns the new expiry time. */
  private Instant replaceCertificate(TlsFiles files, Duration validity) throws IOException {
    CertifiedKey key =
        CertificateGenerator.issueCertificate(authorityA, "node", "a", List.of(), validity);
    key.write(files.certificateFile(), files.privateKeyFile());
    return key.getCertificate().getNotAfter().toInstant();
  }

  private static CertifiedKey issue(CertifiedKey authority, String region) {
    return CertificateGenerator.issueCertificate(authority, "node", region, List.of(), VALIDITY);
  }

  private TlsFiles writeFiles(CertifiedKey authority, String region) throws IOException {
    TlsFiles files =
        new TlsFiles(
            directory.resolve("node.pem"),
            directory.resolve("node.key"),
            directory.resolve("ca.pem"));
    issue(authority, region).write(files.certificateFile(), files.privateKeyFile());
    PemFiles.writeCertificates(files.caFile(), authority.getChain());
    return files;
  }
}
