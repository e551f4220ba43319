package io.stretchlog.transport.session;

import io.stretchlog.transport.Payload;
import io.stretchlog.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A reliable, ordered stream of frames, owned by one loop. No method calls the handler inline.
 * Frames written before the connection is established are sent afterwards.
 */
public interface Connection {
  /** The largest payload in bytes until {@link #allowLargeFrames} is called. */
  int SMALL_FRAME_BYTES = 4096;

  /**
   * Sets the receiver of all later events. Must first be called in the task that got the object.
   */
  void setHandler(ConnectionHandler handler);

  /**
   * Accepts payloads up to {@link Transport#MAX_MESSAGE_BYTES}, now that the peer is identified.
   */
  void allowLargeFrames();

  /** Serializes a frame with a {@code type} from 0 to 255 into the outgoing buffer. */
  void write(int type, Payload payload);

  void flush();

  /** Returns the bytes written that the kernel has not accepted. */
  long getQueuedBytes();

  /** Requests one {@link ConnectionHandler#onDrained} once at most {@code bytes} are queued. */
  void notifyWhenDrained(long bytes);

  /** Stops or resumes reading the socket. Frames that have been read are still delivered. */
  void setReadingPaused(boolean isPaused);

  /** Returns the bytes received, including those of incomplete frames. Thread-safe. */
  long getReceivedBytes();

  /** Returns the TCP segments resent since the last call; 0 if the platform does not tell. */
  default long pollRetransmissionCount() {
    return 0;
  }

  /** Returns whether the first hop has answered the TCP handshake. */
  boolean isConnected();

  /** Returns the region of the peer's certificate, or null without TLS. Valid after a frame. */
  @Nullable String getCertifiedRegion();

  /** Closes the connection and may drop queued frames. The handler gets no further events. */
  void close();
}
