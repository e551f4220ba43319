package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a Java producer without idempotence to other brokers while it has no batch in flight. After
 * NOT_LEADER_OR_FOLLOWER it would resend its batches in reverse, to a gateway that cannot know
 * their order. Instead, a throttle time empties its pipeline, and then a closed connection makes it
 * refresh its metadata. See journal/retries-without-idempotence.md.
 */
final class ProducerHandover implements Connection.Attachment {
  /** Lasts until the client has new metadata; each response starts it again. */
  static final int THROTTLE_MILLIS = 1_000;

  /** Lets a request arrive that the client sent before it read the throttle time. */
  private static final long CLOSE_DELAY_MILLIS = 50;

  /** Only this broker knows the order of failed batches, so it tries this long to store them. */
  private static final long FAILED_BATCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final EventLoop loop;
  private final Connection connection;
  private final FailureFences fences;
  private final BooleanSupplier shouldRedirect;
  private @Nullable Long redirectStartNanos;

  ProducerHandover(
      EventLoop loop, Connection connection, FailureFences fences, BooleanSupplier shouldRedirect) {
    this.loop = loop;
    this.connection = connection;
    this.fences = fences;
    this.shouldRedirect = shouldRedirect;
  }

  /** Returns whether the next response must carry {@link #THROTTLE_MILLIS}. */
  boolean isDue() {
    if (!shouldRedirect.getAsBoolean()) {
      redirectStartNanos = null;
      return false;
    }
    if (redirectStartNanos == null) {
      redirectStartNanos = loop.nanoTime();
    }
    return fences.isEmpty() || loop.nanoTime() - redirectStartNanos >= FAILED_BATCH_TIMEOUT_NANOS;
  }

  /** Call it when the throttling response to request {@code requestIndex} has been sent. */
  void scheduleClose(long requestIndex) {
    loop.scheduleMillis(
        CLOSE_DELAY_MILLIS,
        () -> {
          if (fences.getLastRequestIndex() == requestIndex && !connection.hasBacklog() && isDue()) {
            connection.closeQuietly();
          }
        });
  }
}
