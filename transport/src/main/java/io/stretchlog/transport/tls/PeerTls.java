package io.stretchlog.transport.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Mutual TLS 1.3 between nodes. A certificate proves a region, not a host name, because nodes move
 * between addresses.
 */
public final class PeerTls implements AutoCloseable {
  private final ReloadingSslContext clientContext;
  private final ReloadingSslContext serverContext;

  /** Verifies certificates, so that a burst of handshakes delays no heartbeat and no request. */
  private final ExecutorService handshakeExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("peer-tls").daemon().factory());

  private PeerTls(ReloadingSslContext clientContext, ReloadingSslContext serverContext) {
    this.clientContext = clientContext;
    this.serverContext = serverContext;
  }

  /**
   * Loads {@code files} and keeps following them.
   *
   * @throws IOException if peers would refuse the certificate for a node of {@code region}
   */
  public static PeerTls load(TlsFiles files, String region) throws IOException {
    ReloadingSslContext client = startContext(files, region, false);
    try {
      return new PeerTls(client, startContext(files, region, true));
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }

  /** Returns the region that the handshake verified, or "" (no region's name) if there is none. */
  public static String getPeerRegion(SslHandler handler) {
    try {
      X509Certificate leaf =
          (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      return Objects.requireNonNullElse(RegionTrustManager.findRegion(leaf), "");
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      return "";
    }
  }

  public ReloadingSslContext.Expiry getExpiry() {
    return serverContext.getExpiry();
  }

  public SslHandler createClientHandler(ByteBufAllocator allocator) {
    return clientContext.getContext().newHandler(allocator, handshakeExecutor);
  }

  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return serverContext.getContext().newHandler(allocator, handshakeExecutor);
  }

  @Override
  public void close() {
    clientContext.close();
    serverContext.close();
    handshakeExecutor.shutdown();
  }

  private static ReloadingSslContext startContext(TlsFiles files, String region, boolean server)
      throws IOException {
    return ReloadingSslContext.start(
        files.certificateFile(),
        files.privateKeyFile(),
        files.caFile(),
        () -> createContext(files, region, server));
  }

  private static SslContext createContext(TlsFiles files, String region, boolean server)
      throws IOException {
    CertifiedKey key = CertifiedKey.read(files.certificateFile(), files.privateKeyFile());
    if (files.clientCaFile() != null) {
      PemFiles.checkSeparateAuthorities(files.clientCaFile(), files.caFile());
    }
    RegionTrustManager trust = new RegionTrustManager(PemFiles.readCertificates(files.caFile()));
    try {
      String certifiedRegion = RegionTrustManager.findRegion(key.getCertificate());
      if (!region.equals(certifiedRegion)) {
        throw new IOException(
            "%s is for region '%s' (OU), but this node is in region '%s'"
                .formatted(files.certificateFile(), certifiedRegion, region));
      }
      trust.checkClientTrusted(key.getChain().toArray(X509Certificate[]::new), "UNKNOWN");
    } catch (CertificateException e) {
      throw new IOException(
          files.certificateFile() + " is not valid under " + files.caFile() + ": " + e.getMessage(),
          e);
    }
    SslContextBuilder builder =
        server
            ? SslContextBuilder.forServer(key.getPrivateKey(), key.getChain())
                .clientAuth(ClientAuth.REQUIRE)
            : SslContextBuilder.forClient()
                .keyManager(key.getPrivateKey(), key.getChain())
                .endpointIdentificationAlgorithm(null);
    return builder.trustManager(trust).protocols("TLSv1.3").build();
  }
}
