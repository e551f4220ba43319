package io.stretchlog.transport.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;

/** A private key and its certificate chain, the key's own certificate first. */
public final class CertifiedKey {
  private final PrivateKey privateKey;
  private final List<X509Certificate> chain;

  CertifiedKey(PrivateKey privateKey, List<X509Certificate> chain) {
    this.privateKey = privateKey;
    this.chain = List.copyOf(chain);
  }

  /**
   * Reads both files. Checks that the certificate is valid now, and that the files belong together,
   * which may not hold during a rotation.
   */
  public static CertifiedKey read(Path certificateFile, Path privateKeyFile) throws IOException {
    return read(certificateFile, privateKeyFile, PemFiles::readPrivateKey);
  }

  /** As {@link #read(Path, Path)}, for a key in another format than PKCS#8. */
  static CertifiedKey read(Path certificateFile, Path privateKeyFile, PrivateKeyReader keyReader)
      throws IOException {
    List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
    PemFiles.checkChainValidity(certificateFile, chain);
    PublicKey publicKey = chain.getFirst().getPublicKey();
    CertifiedKey key =
        new CertifiedKey(keyReader.readPrivateKey(privateKeyFile, publicKey.getAlgorithm()), chain);
    try {
      Signature signature = Signature.getInstance(key.getSignatureAlgorithm());
      signature.initSign(key.privateKey);
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      if (!signature.verify(signed)) {
        throw new IOException(privateKeyFile + " is not the key of " + certificateFile);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + privateKeyFile + " with " + certificateFile, e);
    }
    return key;
  }

  /** Replaces both files; the key file gets mode 0600. */
  public void write(Path certificateFile, Path privateKeyFile) throws IOException {
    PemFiles.writePrivateKey(privateKeyFile, privateKey);
    PemFiles.writeCertificates(certificateFile, chain);
  }

  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  /** Returns the certificate's DNS names and IP addresses. */
  public List<String> listHostNames() throws IOException {
    try {
      return Objects.requireNonNullElse(
              getCertificate().getSubjectAlternativeNames(), List.<List<?>>of())
          .stream()
          .map(name -> String.valueOf(name.get(1)))
          .toList();
    } catch (CertificateParsingException e) {
      throw new IOException("the certificate's alternative names are malformed", e);
    }
  }

  public List<X509Certificate> getChain() {
    return chain;
  }

  public X509Certificate getCertificate() {
    return chain.getFirst();
  }

  String getSignatureAlgorithm() {
    return switch (privateKey.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> privateKey.getAlgorithm();
    };
  }
}
