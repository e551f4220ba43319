package io.stretchlog.transport.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link SslContext} that follows its PEM files. A background thread compares their contents
 * every second. Files that do not load leave the previous context in use, and established
 * connections are never affected. Thread-safe.
 */
public final class ReloadingSslContext implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingSslContext.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The expiry times of the loaded files; {@code authorities} is null without a CA file. */
  public record Expiry(Instant certificate, @Nullable Instant authorities) {}

  /** Builds a context from the current files. */
  @FunctionalInterface
  public interface Loader {
    SslContext load() throws IOException;
  }

  private final Path certificateFile;
  private final @Nullable Path caFile;
  private final List<Path> files;
  private final Loader loader;
  private final Thread poller;
  private volatile SslContext context;
  private volatile Expiry expiry;
  private List<ByteBuffer> loadedContents;
  private String lastFailure = "";

  private ReloadingSslContext(
      Path certificateFile, Path privateKeyFile, @Nullable Path caFile, Loader loader)
      throws IOException {
    this.certificateFile = certificateFile;
    this.caFile = caFile;
    files = Stream.of(certificateFile, privateKeyFile, caFile).filter(Objects::nonNull).toList();
    this.loader = loader;
    loadedContents = readContents();
    context = loader.load();
    expiry = readExpiry();
    poller = Thread.ofVirtual().name("certificate-reload").unstarted(this::pollFiles);
  }

  /** Loads a context now, and again whenever one of the files changes. */
  public static ReloadingSslContext start(
      Path certificateFile, Path privateKeyFile, @Nullable Path caFile, Loader loader)
      throws IOException {
    ReloadingSslContext reloading =
        new ReloadingSslContext(certificateFile, privateKeyFile, caFile, loader);
    reloading.poller.start();
    return reloading;
  }

  /**
   * Starts the context of a listener.
   *
   * @param clientCaFile the CAs of client certificates; null if {@code clientAuth} is NONE
   * @param peerCaFile the peers' CAs, which must not trust those of {@code clientCaFile}
   */
  public static ReloadingSslContext startServer(
      Path certificateFile,
      Path privateKeyFile,
      @Nullable Path clientCaFile,
      @Nullable Path peerCaFile,
      ClientAuth clientAuth)
      throws IOException {
    if (clientCaFile == null && clientAuth != ClientAuth.NONE) {
      throw new IllegalArgumentException("clientAuth " + clientAuth + " needs a clientCaFile");
    }
    return start(
        certificateFile,
        privateKeyFile,
        clientCaFile,
        () -> {
          CertifiedKey key = CertifiedKey.read(certificateFile, privateKeyFile);
          SslContextBuilder builder =
              SslContextBuilder.forServer(key.getPrivateKey(), key.getChain())
                  .clientAuth(clientAuth);
          if (clientCaFile != null) {
            if (peerCaFile != null) {
              PemFiles.checkSeparateAuthorities(clientCaFile, peerCaFile);
            }
            List<X509Certificate> authorities = PemFiles.readCertificates(clientCaFile);
            builder.trustManager(authorities);
          }
          return builder.build();
        });
  }

  /** Returns the context for a new connection. */
  public SslContext getContext() {
    return context;
  }

  public Expiry getExpiry() {
    return expiry;
  }

  /** Checks the files now instead of at the next poll. Blocks on the disk. */
  public synchronized void reloadIfChanged() {
    try {
      List<ByteBuffer> contents = readContents();
      if (!contents.equals(loadedContents)) {
        context = loader.load();
        expiry = readExpiry();
        loadedContents = contents;
        lastFailure = "";
        LOG.info("Reloaded the TLS files {}", files);
      }
    } catch (IOException | RuntimeException e) {
      String failure = String.valueOf(e.getMessage());
      if (!failure.equals(lastFailure)) {
        lastFailure = failure;
        LOG.warn("Keeping the previous TLS certificates: {}", failure);
      }
    }
  }

  @Override
  public void close() {
    poller.interrupt();
  }

  private Expiry readExpiry() throws IOException {
    return new Expiry(
        PemFiles.readLeafExpiry(certificateFile),
        caFile == null ? null : PemFiles.readBundleExpiry(caFile));
  }

  private List<ByteBuffer> readContents() throws IOException {
    List<ByteBuffer> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(ByteBuffer.wrap(PemFiles.readBytes(file)));
    }
    return contents;
  }

  private void pollFiles() {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        reloadIfChanged();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
