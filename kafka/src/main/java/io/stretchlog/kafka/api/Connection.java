package io.stretchlog.kafka.api;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** A client connection as request handlers see it. Confined to the handlers' loop. */
public interface Connection {
  /** State that a handler keeps per connection. */
  interface Attachment {
    /** The connection starts no further request. Its client may not have noticed that yet. */
    default void onClose() {}

    /**
     * Follows {@link #onClose} when the socket has closed, so that the client cannot send on it any
     * more. Only called on the connection's own loop, and not for a relayed connection.
     */
    default void onSocketClose() {}

    /** Unlike {@link Map#computeIfAbsent}, it lets {@code factory} create other attachments. */
    static <T extends Attachment> T getOrCreate(
        Map<Class<?>, Attachment> attachments, Class<T> type, Supplier<T> factory) {
      Attachment attachment = attachments.get(type);
      if (attachment == null) {
        attachment = factory.get();
        attachments.put(type, attachment);
      }
      return type.cast(attachment);
    }
  }

  /** Returns the attachment of {@code type}, which {@code factory} creates on first use. */
  <T extends Attachment> T getAttachment(Class<T> type, Supplier<T> factory);

  /** Returns whether requests have arrived that this connection has not started or read yet. */
  default boolean hasBacklog() {
    return false;
  }

  /** Returns whether this connection came through the {@code proxy_listener}. */
  default boolean isProxied() {
    return false;
  }

  /**
   * Returns whether a proxy has passed this connection here because the addressed broker was down.
   * The proxy does not close it when that broker returns.
   */
  default boolean isProxyFallback() {
    return false;
  }

  /** Like {@link #isProxyFallback}, if the client has connected to a {@code pinned_client_port}. */
  default boolean isPinnedProxyFallback() {
    return false;
  }

  /**
   * Calls {@link #closeWhenIdle} if {@link #isProxyFallback}, except for a Java producer without
   * idempotence. It would resend its pipeline in reverse, so its Produce responses move it instead.
   */
  default void closeProxyFallback() {}

  /** Returns whether the client or its proxy has disconnected. It costs a system call. */
  default boolean isClosedByPeer() {
    return false;
  }

  /** Returns the size of the responses that the socket has not accepted yet. */
  default long getUnsentBytes() {
    return 0;
  }

  /** Returns the loop's {@code nanoTime} at which the connection was accepted. */
  long getOpenNanos();

  /** Starts no further request while {@code suspended}. */
  void setSuspended(boolean suspended);

  /** Starts no further request, and closes quietly when those that have started are answered. */
  void closeWhenIdle();

  /**
   * Passes the API of the next request that has not started to {@code listener}, once: now if one
   * is waiting, otherwise when it arrives. Replaces the previous listener.
   */
  default void setNextRequestListener(Consumer<ApiKeys> listener) {}

  /** Starts no further request for {@code millis}. */
  void pause(int millis);

  /**
   * Ends the stream of responses, which makes the client disconnect and refresh its metadata.
   * Unlike {@link #close}, it still executes the requests with {@code acks=0} that are sent until
   * then.
   *
   * @param reason logged and counted as a rejection, unless it is null
   */
  default void shutdownOutput(@Nullable String reason) {
    closeQuietly();
  }

  /** Calls {@link #shutdownOutput} once every request that has arrived is answered. */
  default void shutdownOutputWhenIdle() {
    closeWhenIdle();
  }

  /** Closes the connection after the responses that have already been sent. */
  void close(String reason);

  /** Like {@link #close}, without logging or counting a rejection. */
  void closeQuietly();
}
