package io.stretchlog.transport.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** Reads and writes PEM files. Errors name the file, and never quote its contents. */
public final class PemFiles {
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private PemFiles() {}

  /** Returns the certificates in {@code file}: at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(readBytes(file)))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " contains no certificate");
      }
      return certificates;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a PEM certificate file: " + e.getMessage(), e);
    }
  }

  private static void checkValidity(String name, X509Certificate certificate) throws IOException {
    try {
      certificate.checkValidity();
    } catch (CertificateExpiredException e) {
      throw new IOException(name + " expired at " + certificate.getNotAfter().toInstant(), e);
    } catch (CertificateNotYetValidException e) {
      throw new IOException(
          name + " is not valid before " + certificate.getNotBefore().toInstant(), e);
    }
  }

  /** Throws unless the leaf of {@code chain} and the intermediate that issued it are valid. */
  static void checkChainValidity(Path file, List<X509Certificate> chain) throws IOException {
    checkValidity(file.toString(), chain.getFirst());
    Optional<X509Certificate> intermediate = findIntermediate(chain);
    if (intermediate.isPresent()) {
      checkValidity("the intermediate certificate in " + file, intermediate.get());
    }
  }

  /**
   * Returns the leaf's issuer with the latest expiry, unless it is a root. Clients have their own
   * copy of a root, and often another path past the later certificates, which may be cross-signed.
   */
  private static Optional<X509Certificate> findIntermediate(List<X509Certificate> chain) {
    X500Principal issuer = chain.getFirst().getIssuerX500Principal();
    return chain.stream()
        .filter(certificate ->
            certificate.getSubjectX500Principal().equals(issuer)
                && !certificate.getIssuerX500Principal().equals(issuer))
        .max(Comparator.comparing(X509Certificate::getNotAfter));
  }

  /** Returns when the first certificate of a chain, or the intermediate that issued it, expires. */
  public static Instant readLeafExpiry(Path file) throws IOException {
    List<X509Certificate> chain = readCertificates(file);
    X509Certificate leaf = chain.getFirst();
    return findIntermediate(chain)
        .filter(intermediate -> intermediate.getNotAfter().before(leaf.getNotAfter()))
        .orElse(leaf)
        .getNotAfter()
        .toInstant();
  }

  /** Returns when the last authority of a bundle expires. Earlier ones remain from a rotation. */
  public static Instant readBundleExpiry(Path file) throws IOException {
    return Collections.max(
            readCertificates(file).stream().map(X509Certificate::getNotAfter).toList())
        .toInstant();
  }

  /**
   * Throws if a certificate from an authority of {@code clientCaFile} would be valid for a peer.
   */
  public static void checkSeparateAuthorities(Path clientCaFile, Path peerCaFile)
      throws IOException {
    List<X509Certificate> peerAuthorities = readCertificates(peerCaFile);
    for (X509Certificate client : readCertificates(clientCaFile)) {
      for (X509Certificate peer : peerAuthorities) {
        if (client.getPublicKey().equals(peer.getPublicKey()) || isSignedBy(client, peer)) {
          throw new IOException(
              "the authority '%s' of client_ca_file %s is trusted by peer_tls.ca_file %s, so a client could join as a broker: issue the clients' certificates from a separate CA"
                  .formatted(client.getSubjectX500Principal(), clientCaFile, peerCaFile));
        }
      }
    }
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Writes the certificates, concatenated, replacing {@code file} atomically. */
  public static void writeCertificates(Path file, List<X509Certificate> certificates)
      throws IOException {
    StringBuilder text = new StringBuilder();
    try {
      for (X509Certificate certificate : certificates) {
        text.append(encodeBlock("CERTIFICATE", certificate.getEncoded()));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encode a certificate for " + file, e);
    }
    replaceFile(file, text.toString(), "rw-r--r--");
  }

  /** Reads an unencrypted PKCS#8 key. */
  public static PrivateKey readPrivateKey(Path file, String algorithm) throws IOException {
    Matcher block = PRIVATE_KEY.matcher(new String(readBytes(file), StandardCharsets.ISO_8859_1));
    if (!block.find()) {
      throw new IOException(
          file + " contains no unencrypted PKCS#8 key: use 'openssl pkcs8 -topk8 -nocrypt'");
    }
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not a valid " + algorithm + " private key", e);
    }
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    replaceFile(file, encodeBlock("PRIVATE KEY", key.getEncoded()), "rw-------");
  }

  static byte[] readBytes(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      throw new IOException(file + " does not exist", e);
    }
  }

  private static String encodeBlock(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private static void replaceFile(Path file, String text, String permissions) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Files.createDirectories(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".pem",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
