package io.stretchlog.transport.tls;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** TLS for the JDK's HTTP server and client. Closing it ends the reloading of the server's key. */
public final class HttpsContext implements AutoCloseable {
  private final SSLContext serverContext;
  private final ReloadingSslContext reloader;

  /** Loads the server's certificate now, and again whenever its files change. */
  public HttpsContext(Path certificateFile, Path privateKeyFile, PrivateKeyReader keyReader)
      throws IOException {
    JdkSslContext context =
        (JdkSslContext) SslContextBuilder.forClient().sslProvider(SslProvider.JDK).build();
    serverContext = context.context();
    // The JDK's HTTPS server keeps one SSLContext for life, so a reload initializes that one again.
    reloader =
        ReloadingSslContext.start(
            certificateFile,
            privateKeyFile,
            null,
            () -> {
              loadKey(
                  context.context(), CertifiedKey.read(certificateFile, privateKeyFile, keyReader));
              return context;
            });
  }

  public SSLContext getServerContext() {
    return serverContext;
  }

  @Override
  public void close() {
    reloader.close();
  }

  /** Returns a client context that trusts only the authorities in {@code caFile}. */
  public static SSLContext createClientContext(Path caFile) throws IOException {
    return ((JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(PemFiles.readCertificates(caFile))
                .build())
        .context();
  }

  private static void loadKey(SSLContext context, CertifiedKey key) throws IOException {
    try {
      char[] password = new char[0];
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, password);
      store.setKeyEntry(
          "server", key.getPrivateKey(), password, key.getChain().toArray(X509Certificate[]::new));
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, password);
      context.init(factory.getKeyManagers(), null, null);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "cannot use the certificate of "
              + key.getCertificate().getSubjectX500Principal()
              + " for HTTPS",
          e);
    }
  }
}
