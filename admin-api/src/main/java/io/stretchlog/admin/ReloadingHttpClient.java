package io.stretchlog.admin;

import io.stretchlog.transport.tls.HttpsContext;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Provides an HTTP client that trusts the current content of a CA file. Thread-safe. */
final class ReloadingHttpClient implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingHttpClient.class);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  private @Nullable Path caFile;
  private byte[] loadedContent;
  private HttpClient client;
  private boolean isClosed;

  /** With a null {@code caFile}, the client trusts the JDK's authorities. */
  ReloadingHttpClient(@Nullable Path caFile) throws IOException {
    this.caFile = caFile;
    // Left unread, so that an unreadable file fails with the message of the certificate parser.
    loadedContent = caFile == null || Files.isReadable(caFile) ? readContent() : new byte[0];
    client = createClient();
  }

  synchronized void setCaFile(@Nullable Path newCaFile) {
    caFile = newCaFile;
  }

  /** Keeps the previous authorities while the file is unreadable or invalid. */
  synchronized HttpClient getClient() {
    try {
      byte[] content = readContent();
      if (!isClosed && !Arrays.equals(content, loadedContent)) {
        // Other threads may still use the previous client, which ends when it is unreferenced.
        client = createClient();
        loadedContent = content;
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot reload {}: {}", caFile, e.toString());
    }
    return client;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    client.shutdownNow();
  }

  private byte[] readContent() throws IOException {
    return caFile == null ? new byte[0] : Files.readAllBytes(caFile);
  }

  private HttpClient createClient() throws IOException {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (caFile != null) {
      builder.sslContext(HttpsContext.createClientContext(caFile));
    }
    return builder.build();
  }
}
