package io.stretchlog.kafka.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.util.AttributeKey;
import io.stretchlog.metadata.config.ProxyListenerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes a client's address from the PROXY protocol header that must start its connection, and then
 * leaves the pipeline. Runs on the channel's thread.
 */
final class ProxyHeaderReader extends SimpleChannelInboundHandler<HAProxyMessage> {
  static final AttributeKey<Boolean> HAS_HEADER = AttributeKey.valueOf("hasProxyHeader");
  static final AttributeKey<String> FALLBACK_MARK = AttributeKey.valueOf("proxyFallbackMark");

  private static final Set<String> FALLBACK_MARKS =
      Set.of(ProxyListenerConfig.FALLBACK_UNIQUE_ID, ProxyListenerConfig.PINNED_FALLBACK_UNIQUE_ID);

  /** PP2_TYPE_UNIQUE_ID of the PROXY protocol. */
  private static final byte UNIQUE_ID_TYPE = 0x05;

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
    recordFallbackMark(context.channel(), header);
    onClientAddress.accept(
        switch (header.proxiedProtocol()) {
          case TCP4, TCP6 -> InetAddress.ofLiteral(header.sourceAddress());
          // The proxy's own connection, such as a health check.
          default -> ((InetSocketAddress) context.channel().remoteAddress()).getAddress();
        });
    context.pipeline().remove(this);
  }

  static void recordFallbackMark(Channel channel, HAProxyMessage header) {
    header.tlvs().stream()
        .filter(field -> field.typeByteValue() == UNIQUE_ID_TYPE)
        .map(field -> field.content().toString(US_ASCII))
        .filter(FALLBACK_MARKS::contains)
        .forEach(mark -> channel.attr(FALLBACK_MARK).set(mark));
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
