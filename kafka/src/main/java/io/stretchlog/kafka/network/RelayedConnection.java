package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.loop.CoreLink;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * A client loop's connection as the core loop's handlers see it. Their calls take effect in order
 * with their responses. It has its own attachments, except for {@link ClientSoftware}.
 */
final class RelayedConnection implements Connection, Connection.Attachment {
  private final ClientConnection origin;
  private final CoreLink link;
  private final RequestScheduler coreScheduler;

  // Confined to the core loop.
  private final Map<Class<?>, Attachment> attachments = new LinkedHashMap<>(4);
  private boolean isClosing;

  /** Call it on the client loop. */
  RelayedConnection(ClientConnection origin, CoreLink link, RequestScheduler coreScheduler) {
    this.origin = origin;
    this.link = link;
    this.coreScheduler = coreScheduler;
    attachments.put(ClientSoftware.class, ClientSoftware.of(origin));
  }

  /** Call it on the client loop. */
  void runOnCore(Runnable task) {
    link.runOnCore(() -> coreScheduler.runTask(task));
  }

  ClientConnection getOrigin() {
    return origin;
  }

  /** Returns whether a handler has forbidden further requests, which may be in transit. */
  boolean isClosing() {
    return isClosing;
  }

  @Override
  public void onClose() {
    runOnCore(() -> attachments.values().forEach(Attachment::onClose));
  }

  @Override
  public <T extends Attachment> T getAttachment(Class<T> type, Supplier<T> factory) {
    link.getCoreLoop().assertInEventLoop();
    return Attachment.getOrCreate(attachments, type, factory);
  }

  @Override
  public long getOpenNanos() {
    return origin.getOpenNanos();
  }

  @Override
  public boolean hasBacklog() {
    return origin.hasBacklog();
  }

  @Override
  public long getUnsentBytes() {
    return origin.getUnsentBytes();
  }

  @Override
  public void setSuspended(boolean suspended) {
    link.runOnClientLoop(() -> origin.setSuspended(suspended));
  }

  @Override
  public void setNextRequestListener(Consumer<ApiKeys> listener) {
    link.runOnClientLoop(
        () -> origin.setNextRequestListener(api -> runOnCore(() -> listener.accept(api))));
  }

  @Override
  public void pause(int millis) {
    link.runOnClientLoop(() -> origin.pause(millis));
  }

  @Override
  public void shutdownOutput(@Nullable String reason) {
    link.runOnClientLoop(() -> origin.shutdownOutput(reason));
  }

  @Override
  public void closeWhenIdle() {
    startClosing(origin::closeWhenIdle);
  }

  @Override
  public void close(String reason) {
    startClosing(() -> origin.close(reason));
  }

  @Override
  public void closeQuietly() {
    startClosing(origin::closeQuietly);
  }

  private void startClosing(Runnable closure) {
    isClosing = true;
    link.runOnClientLoop(closure);
  }
}
