package io.stretchlog.transport.netty;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.session.Connection;
import io.stretchlog.transport.session.ConnectionHandler;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A connection whose socket could not be created, for example at the open-file limit. */
record FailedConnection(EventLoop loop, String reason, AtomicBoolean closed) implements Connection {
  FailedConnection(EventLoop loop, String reason) {
    this(loop, reason, new AtomicBoolean());
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    loop.execute(() -> {
      if (!closed.getAndSet(true)) {
        handler.onClosed(reason);
      }
    });
  }

  @Override
  public void allowLargeFrames() {}

  @Override
  public void write(int type, Payload payload) {}

  @Override
  public void flush() {}

  @Override
  public void setReadingPaused(boolean isPaused) {}

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void notifyWhenDrained(long bytes) {}

  @Override
  public long getReceivedBytes() {
    return 0;
  }

  @Override
  public boolean isConnected() {
    return false;
  }

  @Override
  public @Nullable String getCertifiedRegion() {
    return null;
  }

  @Override
  public void close() {
    closed.set(true);
  }
}
