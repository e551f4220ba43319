package io.stretchlog.kafka.network;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.loop.CoreLink;
import io.stretchlog.kafka.loop.LoopCounter;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client connections of one loop. Except where noted, methods run on that loop.
 *
 * <p>Responses are flushed once per loop batch, so a connection costs one write for all the
 * responses that the batch completed.
 */
public final class ConnectionSet {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaListener.class);
  private static final int MAX_LOGGED_REJECTIONS_PER_SWEEP = 10;
  private static final long STALL_POLL_MILLIS = 10;

  private final KafkaListener listener;
  private final ListenerContext context;
  private final RequestScheduler requestScheduler;
  private final Set<ClientConnection> connections = new LinkedHashSet<>();
  private final Map<ByteString, Set<ClientConnection>> connectionsByAddress = new HashMap<>();
  private final ArrayDeque<ClientConnection> unflushedConnections = new ArrayDeque<>();
  private final Runnable flushTask = this::flushConnections;
  private final long sweepIntervalMillis;

  /** Includes the sockets that are assigned to this loop and have not reached it yet. */
  final AtomicInteger socketCount = new AtomicInteger();

  final LoopCounter connectionCount = new LoopCounter();
  final LoopCounter requestCount = new LoopCounter();
  final LoopCounter rejectionCount = new LoopCounter();
  private @Nullable Timer sweepTimer;
  private boolean isFlushScheduled;
  private boolean isResumptionScheduled;
  private boolean isStartingRequests = true;
  private boolean isDraining;
  private boolean isClosed;
  private long lastAbsenceNanos;
  private int lingeringProducerCount;
  private int rejectionCountSinceSweep;

  /** Also registers ApiVersions and the SASL APIs in the context's registry. */
  ConnectionSet(KafkaListener listener, ListenerContext context, String clusterId) {
    this.listener = listener;
    this.context = context;
    ListenerLimits limits = context.limits();
    this.requestScheduler = new RequestScheduler(context.loop());
    this.sweepIntervalMillis =
        Math.min(limits.idleTimeoutMillis(), limits.stallTimeoutMillis()) / 8;
    ApiRegistry registry = context.registry();
    registry.register(
        ApiKeys.API_VERSIONS,
        Ordering.DEFERRED,
        new ApiVersionsHandler(context.loop(), registry, clusterId));
    registry.register(ApiKeys.SASL_HANDSHAKE, SaslHandlers::handleHandshake);
    registry.register(ApiKeys.SASL_AUTHENTICATE, SaslHandlers::handleAuthenticate);
    ClientSecurity.addCredentialRemovalListener(
        context.cluster().getMetadata(), this::closeRevokedConnections);
  }

  /** Thread-safe. */
  public EventLoop getLoop() {
    return context.loop();
  }

  /** Thread-safe. */
  CoreLink getLink() {
    return context.link();
  }

  KafkaListener getListener() {
    return listener;
  }

  boolean hasPendingWrite(EarlierWriteQuery query) {
    return connectionsByAddress.getOrDefault(query.getClientAddress(), Set.of()).stream()
        .anyMatch(connection -> connection.hasPendingWrite(query));
  }

  /** Call it when the region's gateways have changed, which can return partitions to this one. */
  public void resetWriteOrderBarriers() {
    connections.forEach(ClientConnection::resetWriteOrderBarrier);
  }

  /**
   * Call it when the region has gained a gateway, for which a client may have opened a fallback
   * connection. Unlike a close by the proxy, it lets the started writes be answered.
   */
  public void closeProxyFallbacks() {
    List<ClientConnection> fallbacks =
        connections.stream().filter(ClientConnection::isProxyFallback).toList();
    if (!fallbacks.isEmpty()) {
      context.loop().execute(() -> fallbacks.forEach(ClientConnection::closeAtFailback));
    }
  }

  /**
   * Half-closes the Java producers' connections that accept no more writes after this broker's
   * absence, once for each {@code absenceNanos}. A close at their next write would fail a pipeline
   * of batches, which the client resends in reverse.
   */
  public void shutdownAbandonedProducers(long absenceNanos, Predicate<Connection> mayBeAbandoned) {
    if (absenceNanos != lastAbsenceNanos) {
      lastAbsenceNanos = absenceNanos;
      List<ClientConnection> abandoned = connections.stream().filter(mayBeAbandoned).toList();
      context
          .loop()
          .execute(() -> abandoned.forEach(ClientConnection::shutdownJavaProducerWhenIdle));
    }
  }

  private void closeRevokedConnections() {
    List.copyOf(connections).forEach(ClientConnection::closeIfRevoked);
  }

  /** Serves a channel of this loop, after {@link KafkaListener#assignSocket} has chosen it. */
  public void acceptChannel(Channel channel) {
    releaseAssignmentOnClose(channel);
    if (admitSocket(channel)) {
      channel.pipeline().addLast(new FallbackMarkReader());
      serveChannel(channel, getRemoteAddress(channel));
    }
  }

  void acceptProxyChannel(Channel channel, Predicate<InetAddress> isProxy) {
    releaseAssignmentOnClose(channel);
    if (!isProxy.test(getRemoteAddress(channel))) {
      rejectChannel(channel, "its address is not in proxy_listener.source_cidrs");
    } else if (admitSocket(channel)) {
      ProxyHeaderReader.readHeader(
          channel,
          context.limits().stallTimeoutMillis(),
          clientAddress -> serveChannel(channel, clientAddress),
          reason -> rejectChannel(channel, reason));
    }
  }

  private void releaseAssignmentOnClose(Channel channel) {
    context.loop().assertInEventLoop();
    channel.closeFuture().addListener(_ -> socketCount.decrementAndGet());
  }

  private static InetAddress getRemoteAddress(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  private boolean admitSocket(Channel channel) {
    int maxConnections = context.limits().maxConnections();
    if (!listener.tryCountSocket(channel, maxConnections)) {
      rejectChannel(channel, "kafka.max_connections (" + maxConnections + ") is reached");
      return false;
    }
    return true;
  }

  private void rejectChannel(Channel channel, String reason) {
    reportRejection(channel, reason);
    channel.close();
  }

  private void serveChannel(Channel channel, InetAddress clientAddress) {
    ClientConnection connection = new ClientConnection(this, context, channel, clientAddress);
    SslHandler tls = context.security().createTlsHandler(channel.alloc());
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    channel.pipeline().addLast(new FrameCodec(context, connection));
    addConnection(connection);
  }

  private void addConnection(ClientConnection connection) {
    connections.add(connection);
    connectionCount.add(1);
    listener.getStalledResponses().addConnection(connection);
    connectionsByAddress
        .computeIfAbsent(connection.encodeClientAddress(), _ -> new HashSet<>())
        .add(connection);
    if (isClosed) {
      connection.closeQuietly();
    }
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
    connectionCount.add(-1);
    listener.getStalledResponses().removeConnection(connection);
    connectionsByAddress.computeIfPresent(
        connection.encodeClientAddress(),
        (_, others) -> others.remove(connection) && others.isEmpty() ? null : others);
  }

  void scheduleFlush(ClientConnection connection) {
    unflushedConnections.add(connection);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.loop().executeAfterBatch(flushTask);
    }
  }

  private void flushConnections() {
    while (!unflushedConnections.isEmpty()) {
      unflushedConnections.remove().flush();
    }
    isFlushScheduled = false;
  }

  void startSweeping() {
    if (sweepTimer == null) {
      sweepConnections();
    }
  }

  private void sweepConnections() {
    if (!isClosed) {
      rejectionCountSinceSweep = 0;
      connections.forEach(connection -> connection.checkTimeouts(sweepIntervalMillis));
      sweepTimer = context.loop().scheduleMillis(sweepIntervalMillis, this::sweepConnections);
    }
  }

  /** Closes connections, of any loop, if unsent responses exceed their budget. */
  void enforceResponseBudget() {
    if (context.responseBudget().isExhausted()) {
      getLoop()
          .execute(
              () -> listener.getStalledResponses().closeStalledConnections(getLoop().nanoTime()));
    }
  }

  /**
   * Returns whether requests must wait, because another loop has stalled. The other brokers then
   * take this one for silent, and this loop's view of the cluster may be outdated.
   */
  boolean holdsRequests() {
    if (!isResumptionScheduled && context.cluster().isBrokerStalled()) {
      isResumptionScheduled = true;
      getLoop().scheduleMillis(STALL_POLL_MILLIS, this::resumeRequests);
    }
    return isResumptionScheduled;
  }

  private void resumeRequests() {
    isResumptionScheduled = false;
    if (!holdsRequests()) {
      context.cluster().catchUp();
      List.copyOf(connections).forEach(ClientConnection::advance);
    }
  }

  RequestScheduler getRequestScheduler() {
    return requestScheduler;
  }

  void countRequest() {
    requestCount.add(1);
  }

  void reportRejection(Channel channel, String reason) {
    rejectionCount.add(1);
    if (++rejectionCountSinceSweep <= MAX_LOGGED_REJECTIONS_PER_SWEEP) {
      LOG.info(
          "Closing the connection from {}: {}",
          channel.remoteAddress(),
          reason.replaceAll("\\p{Cntrl}", "?"));
    }
  }

  /** Rethrows {@code error} outside Netty's pipeline, where it stops the node. */
  void reportFatalError(RuntimeException error) {
    context
        .loop()
        .execute(() -> {
          throw error;
        });
  }

  /**
   * While draining, no quota pauses a connection. A producer would not resend the batches that are
   * queued at the stop if it uses {@code acks=0}, and Java's would reverse them without
   * idempotence.
   */
  public void setDraining(boolean draining) {
    if (isDraining != draining) {
      isDraining = draining;
      context.loop().execute(() -> List.copyOf(connections).forEach(ClientConnection::advance));
    }
  }

  boolean isDraining() {
    return isDraining || !isStartingRequests;
  }

  /** Returns whether {@link #close} would drop batches that no client resends. */
  public boolean hasWaitingWritesWithoutAcks() {
    return connections.stream().anyMatch(ClientConnection::hasWaitingWritesWithoutAcks);
  }

  /** Starts no further request that its client would resend. */
  void stopStartingRequests() {
    isStartingRequests = false;
  }

  /** Call it once the ports are closed. */
  void endOutputOfProducersWithoutAcks() {
    connections.forEach(ClientConnection::onListenerStopping);
  }

  /** Returns whether a producer with {@code acks=0} can still have batches in transit. */
  public boolean mayReceiveWritesWithoutAcks() {
    return connections.stream().anyMatch(ClientConnection::mayReceiveWritesWithoutAcks);
  }

  boolean isStartingRequests() {
    return isStartingRequests;
  }

  void close() {
    isClosed = true;
    if (sweepTimer != null) {
      sweepTimer.cancel();
    }
    stopStartingRequests();
    connections.forEach(ClientConnection::closeAfterClient);
  }

  /** Counts {@code channel}, whose output is ending, until it closes. */
  void addLingeringProducer(Channel channel) {
    lingeringProducerCount++;
    channel.closeFuture().addListener(_ -> lingeringProducerCount--);
  }

  /**
   * Returns whether a producer may not have read its last responses yet. The process's exit would
   * reset its connection, and it would resend batches that are stored.
   */
  public boolean hasLingeringProducers() {
    return lingeringProducerCount > 0;
  }
}
