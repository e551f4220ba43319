package io.stretchlog.kafka.network;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.stretchlog.kafka.loop.LoopCounter;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.netty.NettyChannels;
import io.stretchlog.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.agrona.collections.MutableBoolean;
import org.agrona.collections.MutableInteger;

/**
 * Accepts Kafka clients, and assigns each to the {@link ConnectionSet} of one loop. Except where
 * noted, methods run on the core loop.
 */
public final class KafkaListener {
  /** Lets a loop read the client sockets that became readable together with a query. */
  private static final long ANSWER_DELAY_MILLIS = 2;

  /** Bounds the time for which a burst of connections delays the loop's other work. */
  private static final int MAX_ACCEPTS_PER_PASS = 128;

  /** Counters since the start, and gauges. */
  public record Stats(
      int connectionCount,
      long requestCount,
      long rejectedConnectionCount,
      long requestBufferBytes,
      long responseBufferBytes) {}

  private final EventLoop loop;
  private final OtherGateways otherGateways;
  private volatile LongConsumer queueTimeObserver = _ -> {};
  private final RequestBudget requestBudget;
  private final MemoryBudget responseBudget;
  private final SharedProduceWindow produceWindow;
  private final StalledResponses stalledResponses;
  private final List<ConnectionSet> connectionSets = new ArrayList<>();
  private final AtomicInteger socketCount = new AtomicInteger();
  private final ChannelGroup serverChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private boolean isStopping;

  public KafkaListener(
      EventLoop loop,
      ListenerLimits limits,
      MemoryBudget responseBudget,
      CongestionMonitor congestion,
      OtherGateways otherGateways) {
    this.loop = loop;
    this.otherGateways = otherGateways;
    this.responseBudget = responseBudget;
    requestBudget = new RequestBudget(limits.requestBufferBytes());
    stalledResponses = new StalledResponses(responseBudget);
    produceWindow =
        new SharedProduceWindow(
            new ProduceWindow(
                loop,
                new WindowSizer(
                    loop,
                    congestion,
                    limits.produceWindowBytes(),
                    limits.getMinProduceBytesPerSecond())));
    otherGateways.setQueryHandler((query, responder) ->
        askAllLoops(
            (connections, answer) ->
                connections
                    .getLoop()
                    .scheduleMillis(
                        ANSWER_DELAY_MILLIS,
                        () -> answer.accept(connections.hasPendingWrite(query))),
            responder));
  }

  /** Lets the loop of {@code context} serve connections. Call it before {@link #bind}. */
  public ConnectionSet addLoop(ListenerContext context, String clusterId) {
    ConnectionSet connections = new ConnectionSet(this, context, clusterId);
    connectionSets.add(connections);
    return connections;
  }

  /**
   * Starts to accept connections. All loops must be {@link NettyEventLoop}s.
   *
   * @return the bound address
   */
  public CompletableFuture<InetSocketAddress> bind(InetSocketAddress address) {
    return bindPort(address, ConnectionSet::acceptChannel);
  }

  /** Like {@link #bind}, for connections that a proxy starts with a PROXY protocol header. */
  public CompletableFuture<InetSocketAddress> bindForProxies(
      InetSocketAddress address, Predicate<InetAddress> isProxy) {
    return bindPort(
        address, (connections, channel) -> connections.acceptProxyChannel(channel, isProxy));
  }

  private CompletableFuture<InetSocketAddress> bindPort(
      InetSocketAddress address, BiConsumer<ConnectionSet, Channel> acceptor) {
    runOnAllLoops(ConnectionSet::startSweeping);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(((NettyEventLoop) loop).getNettyLoop())
            .channel(NettyChannels.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, 4096)
            // By default the epoll transport accepts one connection per pass, whatever the maximum.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_PASS))
            // It takes each socket before the bootstrap would, whose child handler stays unused.
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object socket) {
                    registerChannel((Channel) socket, acceptor);
                  }
                })
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(address);
    serverChannels.add(binding.channel());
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

  private void registerChannel(Channel channel, BiConsumer<ConnectionSet, Channel> acceptor) {
    ConnectionSet connections = assignSocket();
    channel
        .pipeline()
        .addLast(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel registered) {
                acceptor.accept(connections, registered);
                setSocketOptions(registered);
              }
            });
    ((NettyEventLoop) connections.getLoop()).getNettyLoop().register(channel);
  }

  private static void setSocketOptions(Channel channel) {
    if (channel.isOpen()) {
      ChannelConfig config = channel.config();
      config.setOption(ChannelOption.TCP_NODELAY, true);
      config.setOption(ChannelOption.SO_KEEPALIVE, true);
      // A read that fills its buffer is followed by another system call.
      config.setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(8 << 10, 8 << 10, 1 << 20));
      config.setWriteBufferWaterMark(new WriteBufferWaterMark(32 << 10, 64 << 10));
    }
  }

  /** Returns the loop with the fewest sockets, which must then accept one. Thread-safe. */
  public ConnectionSet assignSocket() {
    ConnectionSet connections =
        Collections.min(connectionSets, Comparator.comparingInt(set -> set.socketCount.get()));
    connections.socketCount.incrementAndGet();
    return connections;
  }

  /** Returns the bytes that are charged to the Produce window, which is 0 on an idle broker. */
  public long getProduceInFlightBytes() {
    return produceWindow.getInFlightBytes();
  }

  /** Counts {@code channel} until it closes, and returns whether it is allowed. Thread-safe. */
  boolean tryCountSocket(Channel channel, int maxSocketCount) {
    channel.closeFuture().addListener(_ -> socketCount.decrementAndGet());
    return socketCount.incrementAndGet() <= maxSocketCount;
  }

  /** Stops accepting, and starts no further request that its client would resend. */
  public void stopStartingRequests() {
    if (isStopping) {
      return;
    }
    isStopping = true;
    runOnAllLoops(ConnectionSet::stopStartingRequests);
    if (!serverChannels.isEmpty()) {
      // KafkaJS reconnects at once, and refreshes its metadata only if that is refused.
      serverChannels
          .close()
          .addListener(_ ->
              loop.execute(() -> runOnAllLoops(ConnectionSet::endOutputOfProducersWithoutAcks)));
    }
  }

  /** Stops accepting and closes every connection. */
  public void close() {
    stopStartingRequests();
    runOnAllLoops(ConnectionSet::close);
  }

  private void runOnAllLoops(Consumer<ConnectionSet> task) {
    connectionSets.forEach(set -> set.getLink().runOnClientLoop(() -> task.accept(set)));
  }

  /**
   * Passes whether {@code condition} holds on any loop. Each loop tests it after the effects of all
   * earlier calls to this listener.
   */
  public void testAnyLoop(Predicate<ConnectionSet> condition, Consumer<Boolean> callback) {
    askAllLoops((connections, answer) -> answer.accept(condition.test(connections)), callback);
  }

  private void askAllLoops(
      BiConsumer<ConnectionSet, Consumer<Boolean>> question, Consumer<Boolean> callback) {
    MutableInteger pendingCount = new MutableInteger(connectionSets.size());
    MutableBoolean isAnyTrue = new MutableBoolean();
    Consumer<Boolean> collector =
        answer -> {
          isAnyTrue.set(isAnyTrue.get() || answer);
          if (pendingCount.decrementAndGet() == 0) {
            callback.accept(isAnyTrue.get());
          }
        };
    runOnAllLoops(set ->
        question.accept(set, answer -> set.getLink().runOnCore(() -> collector.accept(answer))));
  }

  // The getters are thread-safe.

  public RequestBudget getRequestBudget() {
    return requestBudget;
  }

  /** Passes, on any loop, the nanoseconds from each Produce request's arrival to its start. */
  public void setQueueTimeObserver(LongConsumer observer) {
    queueTimeObserver = observer;
  }

  void recordQueueTime(long durationNanos) {
    queueTimeObserver.accept(durationNanos);
  }

  OtherGateways getOtherGateways() {
    return otherGateways;
  }

  SharedProduceWindow getProduceWindow() {
    return produceWindow;
  }

  StalledResponses getStalledResponses() {
    return stalledResponses;
  }

  public Stats getStats() {
    return new Stats(
        (int) sumCounters(set -> set.connectionCount),
        sumCounters(set -> set.requestCount),
        sumCounters(set -> set.rejectionCount),
        requestBudget.getTotal().getUsedBytes(),
        responseBudget.getUsedBytes());
  }

  private long sumCounters(Function<ConnectionSet, LoopCounter> counter) {
    return connectionSets.stream().map(counter).mapToLong(LoopCounter::get).sum();
  }
}
