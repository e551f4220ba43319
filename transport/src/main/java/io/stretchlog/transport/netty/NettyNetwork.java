package io.stretchlog.transport.netty;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.SocketChannel;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.session.Connection;
import io.stretchlog.transport.session.ConnectionKind;
import io.stretchlog.transport.session.Network;
import io.stretchlog.transport.session.Route;
import io.stretchlog.transport.tls.PeerTls;
import org.jspecify.annotations.Nullable;

/**
 * Opens outbound peer connections. A relayed connection is a direct one nested in a stream to the
 * relay, so its TLS session is end to end.
 */
final class NettyNetwork implements Network {
  private final Loops loops;
  private final SocketDialer dialer;
  private final @Nullable PeerTls tls;
  private final SocketOptions socketOptions;
  private boolean isOverloaded;
  private boolean isPacing;

  NettyNetwork(
      Loops loops, SocketDialer dialer, SocketOptions socketOptions, @Nullable PeerTls tls) {
    this.loops = loops;
    this.dialer = dialer;
    this.socketOptions = socketOptions;
    this.tls = tls;
  }

  @Override
  public void setOverloaded(boolean newValue) {
    isOverloaded = newValue;
    if (isOverloaded && !isPacing) {
      updatePacingRates();
    }
  }

  private void updatePacingRates() {
    isPacing = isOverloaded;
    socketOptions.updatePacingRates(isPacing);
    if (isPacing) {
      loops.core().scheduleMillis(PacingLimit.INTERVAL_MILLIS, this::updatePacingRates);
    }
  }

  @Override
  public Connection connect(Route route, ConnectionKind kind) {
    SocketChannel channel;
    try {
      channel = dialer.createChannel();
    } catch (ChannelException e) {
      return new FailedConnection(loops.getOwnerLoop(kind), NettyChannels.describeFailure(e));
    }
    ChannelPipeline pipeline = channel.pipeline();
    PeerAddress relay = route.relay();
    if (relay != null) {
      pipeline.addLast(new PrefixWriter(new Preamble(null, tls != null)::encode));
      if (tls != null) {
        pipeline.addLast(tls.createClientHandler(channel.alloc()));
      }
      pipeline.addLast(new PrefixWriter(() -> Unpooled.copyInt(route.target().nodeId())));
    }
    pipeline.addLast(new PrefixWriter(new Preamble(kind, tls != null)::encode));
    NettyConnection connection = new NettyConnection(loops, kind, channel);
    connection.installHandlers(tls == null ? null : tls.createClientHandler(channel.alloc()));
    dialer
        .connect(channel, loops.getSocketLoop(kind), relay != null ? relay : route.target())
        .whenComplete((unused, failure) -> {
          if (failure == null) {
            // In a later task, so that the prefixes are written first.
            loops.getSocketLoop(kind).execute(connection::markConnected);
          } else {
            connection.fail(NettyChannels.describeFailure(failure));
          }
        });
    return connection;
  }
}
