package io.stretchlog.transport;

import org.jspecify.annotations.Nullable;

/** A message for {@link Transport#sendInChunks}. It takes no memory while it is queued. */
public interface ChunkedMessage {
  /** Returns the approximate size, which selects the queue. */
  long getEstimatedBytes();

  /** Called once, in a later task, when the transfer starts. Returns null to send nothing. */
  @Nullable Payload createPayload();

  /** The receiver's handler has run. Not called if the session ends first. */
  default void onDelivered() {}
}
