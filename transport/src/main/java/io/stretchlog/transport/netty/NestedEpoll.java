package io.stretchlog.transport.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers the epoll descriptor of one loop with that of another, so that one thread can wait for
 * the sockets of both. No socket is registered again when a loop changes its thread.
 */
final class NestedEpoll implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(NestedEpoll.class);

  private final FileDescriptor descriptor;
  private @Nullable IoRegistration registration;
  private boolean isReady;

  private NestedEpoll(FileDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** Call it on the loop of {@code outer}. Returns null without epoll, or if the kernel refuses. */
  static @Nullable NestedEpoll register(IoHandler inner, IoHandler outer) {
    if (!(inner instanceof EpollIoHandler)) {
      return null;
    }
    NestedEpoll nested = null;
    try {
      // Netty has no accessor for it.
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      nested = new NestedEpoll((FileDescriptor) field.get(inner));
      nested.registration = outer.register(nested);
      nested.registration.submit(EpollIoOps.EPOLLIN);
      return nested;
    } catch (Exception e) {
      LOG.warn("An event loop keeps its own thread: its epoll descriptor cannot be registered", e);
      if (nested != null && nested.registration != null) {
        nested.cancel();
      }
      return null;
    }
  }

  /** Returns whether a poll of the outer loop has found an inner event since the last call. */
  boolean pollReadiness() {
    boolean wasReady = isReady;
    isReady = false;
    return wasReady;
  }

  void cancel() {
    Objects.requireNonNull(registration).cancel();
  }

  @Override
  public FileDescriptor fd() {
    return descriptor;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    isReady = true;
  }

  @Override
  public void close() {
    // The inner loop owns the descriptor.
  }
}
