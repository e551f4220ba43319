package io.stretchlog.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.stretchlog.transport.session.ConnectionKind;
import io.stretchlog.transport.session.SessionTransport;
import io.stretchlog.transport.tls.PeerTls;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets up accepted sockets: reads the preamble, moves the socket to its thread, and adds TLS. */
final class PeerAcceptor extends ChannelInitializer<SocketChannel> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAcceptor.class);
  private static final int MAX_CONNECTION_COUNT = 8192;

  private final Loops loops;
  private final SocketDialer dialer;
  private final SocketOptions socketOptions;
  private final @Nullable PeerTls tls;
  private final Supplier<SessionTransport> transport;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicReference<String> lastRefusal = new AtomicReference<>("");

  PeerAcceptor(
      Loops loops,
      SocketDialer dialer,
      SocketOptions socketOptions,
      @Nullable PeerTls tls,
      Supplier<SessionTransport> transport) {
    this.loops = loops;
    this.dialer = dialer;
    this.socketOptions = socketOptions;
    this.tls = tls;
    this.transport = transport;
  }

  @Override
  protected void initChannel(SocketChannel channel) {
    channel.closeFuture().addListener(future -> connectionCount.decrementAndGet());
    if (connectionCount.incrementAndGet() > MAX_CONNECTION_COUNT) {
      logRefusal(channel, "more than " + MAX_CONNECTION_COUNT + " inbound peer connections");
      channel.close();
      return;
    }
    if (!transport.get().isAvailable()) {
      // A node that is starting or overloaded must not spend a TLS handshake on each refusal.
      channel.close();
      return;
    }
    channel.config().setTcpNoDelay(true);
    // The peer's region is not known yet, and most traffic crosses regions.
    socketOptions.configureCrossRegion(channel);
    channel.pipeline().addLast(new PreambleReader());
  }

  /** Logs a reason once in a row, because a misconfigured peer retries twice a second. */
  private void logRefusal(SocketChannel channel, String reason) {
    if (!lastRefusal.getAndSet(reason).equals(reason)) {
      LOG.warn("Refused a peer connection from {}: {}", channel.remoteAddress(), reason);
    }
  }

  private final class PreambleReader extends PrefixReader {
    PreambleReader() {
      super(Preamble.BYTES);
    }

    @Override
    void handlePrefix(SocketChannel channel, ByteBuf input) throws IOException {
      Preamble preamble = Preamble.decode(input);
      if (preamble.tls() != (tls != null)) {
        throw new IOException("peer TLS is configured on only one of the two nodes");
      }
      ConnectionKind kind = preamble.kind();
      NettyEventLoop loop = kind == null ? loops.bulk() : loops.getSocketLoop(kind);
      if (loop.inEventLoop()) {
        loop.execute(() -> startStream(channel, kind));
      } else {
        channel.deregister().addListener(deregistered -> registerChannel(channel, loop, kind));
      }
    }

    @Override
    void reportFailure(SocketChannel channel, String reason) {
      logRefusal(channel, reason);
    }

    private void registerChannel(
        SocketChannel channel, NettyEventLoop loop, @Nullable ConnectionKind kind) {
      // A failed registration closes the channel.
      loop.getNettyLoop()
          .register(channel)
          .addListener(registered -> loop.execute(() -> startStream(channel, kind)));
    }

    private void startStream(SocketChannel channel, @Nullable ConnectionKind kind) {
      if (!channel.isActive()) {
        return;
      }
      SslHandler tlsHandler = tls == null ? null : tls.createServerHandler(channel.alloc());
      if (kind == null) {
        if (tlsHandler != null) {
          channel.pipeline().addLast(tlsHandler);
        }
        channel.pipeline().addLast(new RelayHandler(loops.bulk(), dialer, transport.get()));
      } else {
        NettyEventLoop ownerLoop = loops.getOwnerLoop(kind);
        NettyConnection connection = new NettyConnection(loops, kind, channel);
        Runnable accept = () -> transport.get().acceptConnection(kind, connection);
        if (ownerLoop.inEventLoop()) {
          accept.run();
        } else {
          ownerLoop.execute(accept);
        }
        connection.installHandlers(tlsHandler);
        connection.markConnected();
      }
      releaseRemainder(channel);
    }
  }
}
