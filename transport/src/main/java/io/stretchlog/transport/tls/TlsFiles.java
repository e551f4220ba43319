package io.stretchlog.transport.tls;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files of a node.
 *
 * @param certificateFile the node's certificate, then any intermediate certificates
 * @param privateKeyFile its unencrypted PKCS#8 key
 * @param caFile the trusted CA certificates, concatenated
 * @param clientCaFile the CAs of the node's Kafka clients, which {@code caFile} must not trust
 */
public record TlsFiles(
    Path certificateFile, Path privateKeyFile, Path caFile, @Nullable Path clientCaFile) {
  public TlsFiles(Path certificateFile, Path privateKeyFile, Path caFile) {
    this(certificateFile, privateKeyFile, caFile, null);
  }
}
