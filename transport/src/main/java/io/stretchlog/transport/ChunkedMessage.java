package io.stretchlog.transport;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A message for {@link Transport#sendInChunks}. It takes no memory while it is queued. */
public interface ChunkedMessage {
  /** Returns the approximate size, which selects the queue. */
  long getEstimatedBytes();

  /**
   * Called once, in a later task, when the transfer starts. Passes the payload, or null to send
   * nothing, on the core loop, now or later. The payload is read during that call.
   */
  void createPayload(Consumer<@Nullable Payload> callback);

  /** The receiver's handler has run. Not called if the session ends first. */
  default void onDelivered() {}
}
