package io.stretchlog.kafka.network;

import com.google.protobuf.ByteString;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelGroupFuture;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.transport.Timer;
import io.stretchlog.transport.netty.NettyChannels;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts Kafka clients. Except where noted, methods run on the node's event loop.
 *
 * <p>Responses are flushed once per loop batch, so a connection costs one write for all the
 * responses that the batch completed.
 */
public final class KafkaListener {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaListener.class);
  private static final int MAX_LOGGED_REJECTIONS_PER_SWEEP = 10;

  /** Counters since the start, and gauges. */
  public record Stats(
      int connectionCount,
      long requestCount,
      long rejectedConnectionCount,
      long requestBufferBytes,
      long responseBufferBytes) {}

  private final ListenerContext context;
  private final ProduceWindow produceWindow;
  private final RequestScheduler requestScheduler;
  private final Set<ClientConnection> connections = new LinkedHashSet<>();
  private final Map<ByteString, Set<ClientConnection>> connectionsByAddress = new HashMap<>();
  private final AtomicInteger socketCount = new AtomicInteger();
  private final AtomicInteger lingeringProducerCount = new AtomicInteger();
  private final ArrayDeque<ClientConnection> unflushedConnections = new ArrayDeque<>();
  private final Runnable flushTask = this::flushConnections;
  private final long sweepIntervalMillis;
  private final ChannelGroup serverChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private ProducerAnnouncer producerAnnouncer = (_, _, _, task) -> task.run();
  private @Nullable Timer sweepTimer;
  private boolean isFlushScheduled;
  private boolean isStartingRequests = true;
  private boolean isDraining;
  private boolean isClosed;
  private long lastAbsenceNanos;
  private long requestCount;
  private long rejectedConnectionCount;
  private int rejectionCountSinceSweep;

  /** Also registers ApiVersions and the SASL APIs in the context's registry. */
  public KafkaListener(ListenerContext context, String clusterId) {
    this.context = context;
    ListenerLimits limits = context.limits();
    this.produceWindow =
        new ProduceWindow(
            context.loop(),
            new WindowSizer(
                context.loop(),
                context.congestion(),
                limits.produceWindowBytes(),
                limits.getMinProduceBytesPerSecond()));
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
    context.security().addCredentialRemovalListener(this::closeRevokedConnections);
    context.otherGateways().setQueryHandler(this::hasPendingWrite);
  }

  private boolean hasPendingWrite(EarlierWriteQuery query) {
    return connectionsByAddress.getOrDefault(query.getClientAddress(), Set.of()).stream()
        .anyMatch(connection -> connection.hasPendingWrite(query));
  }

  public void setProducerAnnouncer(ProducerAnnouncer announcer) {
    producerAnnouncer = announcer;
  }

  ProducerAnnouncer getProducerAnnouncer() {
    return producerAnnouncer;
  }

  /** Call it when the region's gateways have changed, which can return partitions to this one. */
  public void resetWriteOrderBarriers() {
    connections.forEach(ClientConnection::resetWriteOrderBarrier);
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

  /**
   * Starts to accept connections.
   *
   * @param networkThreads the node's own event loop, or extra threads for the sockets
   * @return the bound address
   */
  public CompletableFuture<InetSocketAddress> bind(
      InetSocketAddress address, EventLoopGroup networkThreads) {
    return bindPort(address, networkThreads, this::acceptChannel);
  }

  /** Like {@link #bind}, for connections that a proxy starts with a PROXY protocol header. */
  public CompletableFuture<InetSocketAddress> bindForProxies(
      InetSocketAddress address, EventLoopGroup networkThreads, Predicate<InetAddress> isProxy) {
    return bindPort(address, networkThreads, channel -> acceptProxyChannel(channel, isProxy));
  }

  private CompletableFuture<InetSocketAddress> bindPort(
      InetSocketAddress address, EventLoopGroup networkThreads, Consumer<Channel> acceptor) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(networkThreads)
            .channel(NettyChannels.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, 4096)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            // A read that fills its buffer is followed by another system call.
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(8 << 10, 8 << 10, 1 << 20))
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(32 << 10, 64 << 10))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptor.accept(channel);
                  }
                })
            .bind(address);
    serverChannels.add(binding.channel());
    if (sweepTimer == null) {
      sweepConnections();
    }
    CompletableFuture<InetSocketAddress> result = new CompletableFuture<>();
    binding.addListener(_ -> {
      if (binding.isSuccess()) {
        result.complete((InetSocketAddress) binding.channel().localAddress());
      } else {
        result.completeExceptionally(
            new IOException(
                "cannot listen for Kafka clients on "
                    + address
                    + ": "
                    + binding.cause().getMessage(),
                binding.cause()));
      }
    });
    return result;
  }

  /** Serves a connected channel. Runs on the channel's thread. */
  public void acceptChannel(Channel channel) {
    if (admitSocket(channel)) {
      serveChannel(channel, getRemoteAddress(channel));
    }
  }

  private void acceptProxyChannel(Channel channel, Predicate<InetAddress> isProxy) {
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

  private static InetAddress getRemoteAddress(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  private boolean admitSocket(Channel channel) {
    int maxConnections = context.limits().maxConnections();
    channel.closeFuture().addListener(_ -> socketCount.decrementAndGet());
    if (socketCount.incrementAndGet() > maxConnections) {
      rejectChannel(channel, "kafka.max_connections (" + maxConnections + ") is reached");
      return false;
    }
    return true;
  }

  private void rejectChannel(Channel channel, String reason) {
    context.loop().execute(() -> reportRejection(channel, reason));
    channel.close();
  }

  private void serveChannel(Channel channel, InetAddress clientAddress) {
    ClientConnection connection = new ClientConnection(this, context, channel, clientAddress);
    SslHandler tls = context.security().createTlsHandler(channel.alloc());
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    channel.pipeline().addLast(new FrameCodec(context, connection));
    context.loop().execute(() -> addConnection(connection));
  }

  private void addConnection(ClientConnection connection) {
    connections.add(connection);
    connectionsByAddress
        .computeIfAbsent(connection.encodeClientAddress(), _ -> new HashSet<>())
        .add(connection);
    if (isClosed) {
      connection.closeQuietly();
    }
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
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

  private void sweepConnections() {
    if (!isClosed) {
      rejectionCountSinceSweep = 0;
      connections.forEach(connection -> connection.checkTimeouts(sweepIntervalMillis));
      sweepTimer = context.loop().scheduleMillis(sweepIntervalMillis, this::sweepConnections);
    }
  }

  /** Closes connections if unsent responses exceed their budget. May be called on any thread. */
  void enforceResponseBudget() {
    if (context.responseBudget().isExhausted()) {
      context.loop().execute(this::closeStalledConnections);
    }
  }

  /** Spares the newest response, so that one that exceeds the budget by itself is still sent. */
  private void closeStalledConnections() {
    MemoryBudget budget = context.responseBudget();
    long nowNanos = context.loop().nanoTime();
    while (budget.isExhausted()) {
      List<ClientConnection> stalled =
          connections.stream().filter(connection -> connection.getUnsentBytes() > 0).toList();
      if (stalled.size() <= 1) {
        return;
      }
      Collections.max(
              stalled,
              Comparator.comparingLong(connection -> connection.getSendStallNanos(nowNanos)))
          .close(
              "it has the oldest unread response, and kafka.response_buffer_bytes ("
                  + budget.getLimitBytes()
                  + ") is reached");
    }
  }

  RequestScheduler getRequestScheduler() {
    return requestScheduler;
  }

  ProduceWindow getProduceWindow() {
    return produceWindow;
  }

  void countRequest() {
    requestCount++;
  }

  void reportRejection(Channel channel, String reason) {
    rejectedConnectionCount++;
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

  /** Stops accepting, and starts no further request that its client would resend. */
  public void stopStartingRequests() {
    if (!isStartingRequests) {
      return;
    }
    isStartingRequests = false;
    ChannelGroupFuture closure = serverChannels.isEmpty() ? null : serverChannels.close();
    if (closure != null && !isClosed) {
      // KafkaJS reconnects at once, and refreshes its metadata only if that is refused.
      closure.addListener(_ ->
          context.loop().execute(() -> connections.forEach(ClientConnection::onListenerStopping)));
    }
  }

  /** Returns whether a producer with {@code acks=0} can still have batches in transit. */
  public boolean mayReceiveWritesWithoutAcks() {
    return connections.stream().anyMatch(ClientConnection::mayReceiveWritesWithoutAcks);
  }

  boolean isStartingRequests() {
    return isStartingRequests;
  }

  /** Stops accepting and closes every connection. */
  public void close() {
    isClosed = true;
    if (sweepTimer != null) {
      sweepTimer.cancel();
    }
    stopStartingRequests();
    connections.forEach(ClientConnection::closeAfterClient);
  }

  /** Counts {@code channel}, whose output is ending, until it closes. */
  void addLingeringProducer(Channel channel) {
    lingeringProducerCount.incrementAndGet();
    channel.closeFuture().addListener(_ -> lingeringProducerCount.decrementAndGet());
  }

  /**
   * Returns whether a producer may not have read its last responses yet. The process's exit would
   * reset its connection, and it would resend batches that are stored.
   */
  public boolean hasLingeringProducers() {
    return lingeringProducerCount.get() > 0;
  }

  public Stats getStats() {
    return new Stats(
        connections.size(),
        requestCount,
        rejectedConnectionCount,
        context.requestBudget().getUsedBytes(),
        context.responseBudget().getUsedBytes());
  }
}
