package io.stretchlog.transport.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.stretchlog.transport.CompressionStats;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.Release;
import io.stretchlog.transport.Transport;
import io.stretchlog.transport.session.SessionTransport;
import io.stretchlog.transport.tls.PeerTls;
import io.stretchlog.transport.tls.ReloadingSslContext.Expiry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link Transport} on real sockets. Bind it, register all handlers and listeners on
 * {@link #getTransport}, then call {@link #start}. It owns its threads besides the core loop, which
 * belongs to the caller.
 */
public final class NettyTransport implements AutoCloseable {
  private final Loops loops;
  private final @Nullable PeerTls tls;
  private final SessionTransport transport;

  private NettyTransport(Loops loops, @Nullable PeerTls tls, TransportConfig config)
      throws IOException {
    this.loops = loops;
    this.tls = tls;
    SocketOptions socketOptions = new SocketOptions(config.congestionControl());
    SocketDialer dialer = new SocketDialer(config, socketOptions);
    CompletableFuture<SessionTransport> created = new CompletableFuture<>();
    PeerAcceptor acceptor = new PeerAcceptor(loops, dialer, socketOptions, tls, created::resultNow);
    ServerChannel serverChannel = bindServerChannel(loops.control(), acceptor, config);
    PeerAddress configured = config.address();
    int port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    PeerAddress address =
        new PeerAddress(configured.nodeId(), configured.region(), configured.host(), port);
    transport =
        new SessionTransport(
            config.clusterId(),
            new NodeInfo(address, config.diskId(), new SecureRandom().nextLong()),
            Release.CURRENT,
            config.sessionOptions(),
            new NettyNetwork(loops, dialer, socketOptions, tls),
            loops.core(),
            loops.control());
    created.complete(transport);
    serverChannel.config().setAutoRead(true);
  }

  /**
   * Loads the certificates and binds the peer port, blocking briefly. May be called on any thread,
   * the core loop included. An exception on the transport's own threads is fatal to {@code
   * coreLoop}'s process too.
   *
   * @throws IOException naming the file or address, if either step fails
   */
  public static NettyTransport bind(NettyEventLoop coreLoop, TransportConfig config)
      throws IOException {
    PeerTls tls =
        config.tls() == null ? null : PeerTls.load(config.tls(), config.address().region());
    int nodeId = config.address().nodeId();
    Loops loops =
        new Loops(
            coreLoop,
            coreLoop.startSibling("peer-control-" + nodeId),
            coreLoop.startSibling("peer-bulk-" + nodeId),
            config.hasLiveThread() ? coreLoop.startSibling("peer-live-" + nodeId) : coreLoop,
            new CompressionUsage());
    try {
      return new NettyTransport(loops, tls, config);
    } catch (IOException | RuntimeException e) {
      releaseResources(loops, tls);
      throw e;
    }
  }

  /** Returns the API for the core loop. Before {@link #start}, one other thread may set it up. */
  public Transport getTransport() {
    return transport;
  }

  /** Returns null without peer TLS. Thread-safe. */
  public @Nullable Expiry getCertificateExpiry() {
    return tls == null ? null : tls.getExpiry();
  }

  /** Starts dialing and accepting sessions. Thread-safe. */
  public void start() {
    transport.start();
  }

  /** Thread-safe. */
  public CompressionStats getCompressionStats() {
    return new CompressionStats(
        loops.compression().inputBytes.sum(), loops.compression().outputBytes.sum());
  }

  /** Ends all sessions and frees the port and the threads. The core loop keeps running. */
  @Override
  public void close() {
    transport.stop();
    releaseResources(loops, tls);
  }

  private static void releaseResources(Loops loops, @Nullable PeerTls tls) {
    loops.close();
    if (tls != null) {
      tls.close();
    }
  }

  private static ServerChannel bindServerChannel(
      NettyEventLoop loop, PeerAcceptor acceptor, TransportConfig config) throws IOException {
    int port = config.address().port();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyChannels.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(acceptor)
            .bind(new InetSocketAddress(config.bindHost(), port))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on %s:%d: %s"
              .formatted(config.bindHost(), port, NettyChannels.describeFailure(bound.cause())),
          bound.cause());
    }
    return (ServerChannel) bound.channel();
  }
}
