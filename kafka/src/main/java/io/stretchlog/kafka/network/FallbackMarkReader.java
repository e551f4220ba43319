package io.stretchlog.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;

/**
 * Lets a connection to {@code client_port} start with a PROXY protocol header that has the fallback
 * mark, and then leaves the pipeline. Anyone can send it, so its addresses are ignored.
 */
final class FallbackMarkReader extends ChannelInboundHandlerAdapter {
  /** No TLS record starts with it, and as a request's length it would exceed 200 MiB. */
  private static final byte FIRST_SIGNATURE_BYTE = 0x0d;

  private static final int MAX_TLV_BYTES = 64;

  private boolean hasDecoder;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HAProxyMessage header) {
      ProxyHeaderReader.recordFallbackMark(context.channel(), header);
      header.release();
      if (!context.channel().hasAttr(ProxyHeaderReader.FALLBACK_MARK)) {
        throw new DecoderException("client_port accepts no client address from a proxy");
      }
      context.pipeline().remove(this);
    } else if (hasDecoder) {
      // The header was refused, and the channel is closing.
      ((ByteBuf) message).release();
    } else if (message instanceof ByteBuf bytes
        && bytes.isReadable()
        && bytes.getByte(bytes.readerIndex()) == FIRST_SIGNATURE_BYTE) {
      hasDecoder = true;
      context.pipeline().addFirst(new HAProxyMessageDecoder(MAX_TLV_BYTES)).fireChannelRead(bytes);
    } else {
      context.pipeline().remove(this);
      context.fireChannelRead(message);
    }
  }
}
