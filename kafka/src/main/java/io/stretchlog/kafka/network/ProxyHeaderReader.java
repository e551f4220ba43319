package io.stretchlog.kafka.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes a client's address from the PROXY protocol header that must start its connection, and then
 * leaves the pipeline. Runs on the channel's thread.
 */
final class ProxyHeaderReader extends SimpleChannelInboundHandler<HAProxyMessage> {
  static final AttributeKey<Boolean> HAS_HEADER = AttributeKey.valueOf("hasProxyHeader");

  private final Consumer<InetAddress> onClientAddress;
  private final Consumer<String> onFailure;
  private final Future<?> timeout;

  private ProxyHeaderReader(
      Consumer<InetAddress> onClientAddress, Consumer<String> onFailure, Future<?> timeout) {
    this.onClientAddress = onClientAddress;
    this.onFailure = onFailure;
    this.timeout = timeout;
  }

  /** The handlers that {@code onClientAddress} adds receive the bytes after the header. */
  static void readHeader(
      Channel channel,
      int timeoutMillis,
      Consumer<InetAddress> onClientAddress,
      Consumer<String> onFailure) {
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(
                () ->
                    onFailure.accept(
                        "it sent no PROXY protocol header within " + timeoutMillis + " ms"),
                timeoutMillis,
                TimeUnit.MILLISECONDS);
    channel
        .pipeline()
        .addLast(
            new HAProxyMessageDecoder(),
            new ProxyHeaderReader(onClientAddress, onFailure, timeout));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HAProxyMessage header) {
    context.channel().attr(HAS_HEADER).set(true);
    onClientAddress.accept(
        switch (header.proxiedProtocol()) {
          case TCP4, TCP6 -> InetAddress.ofLiteral(header.sourceAddress());
          // The proxy's own connection, such as a health check.
          default -> ((InetSocketAddress) context.channel().remoteAddress()).getAddress();
        });
    context.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      context.close();
    } else {
      onFailure.accept("it did not start with a valid PROXY protocol header");
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timeout.cancel(false);
  }
}
