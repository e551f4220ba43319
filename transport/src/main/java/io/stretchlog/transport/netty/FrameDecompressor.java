package io.stretchlog.transport.netty;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Restores the frames of a {@link FrameCompressor}, and passes all others on. */
final class FrameDecompressor extends ChannelInboundHandlerAdapter {
  private final FrameCodec codec;
  private final @Nullable ZstdDecompressCtx[] streams =
      new ZstdDecompressCtx[FrameCompressor.STREAM_COUNT];

  FrameDecompressor(FrameCodec codec) {
    this.codec = codec;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf frame = (ByteBuf) message;
    if (frame.getUnsignedByte(frame.readerIndex()) != FrameCompressor.FRAME_TYPE) {
      context.fireChannelRead(frame);
      return;
    }
    ByteBuf input = frame.skipBytes(1);
    ByteBuf output = Unpooled.EMPTY_BUFFER;
    try {
      if (!input.isDirect()) {
        input = context.alloc().directBuffer(frame.readableBytes()).writeBytes(frame);
        frame.release();
      }
      int length = codec.checkCompressedLength(input.readInt());
      int expectedChecksum = input.readInt();
      output = context.alloc().directBuffer(length, length).writeByte(input.readByte());
      while (output.isWritable()) {
        readSpan(input, output);
      }
      codec.verifyChecksum(output, expectedChecksum);
      context.fireChannelRead(output.retain());
    } finally {
      input.release();
      output.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    Arrays.stream(streams).filter(Objects::nonNull).forEach(ZstdDecompressCtx::close);
    Arrays.fill(streams, null);
  }

  /** A length or index that is out of bounds throws, which closes the connection. */
  private void readSpan(ByteBuf input, ByteBuf output) {
    int selector = input.readUnsignedByte();
    int length = input.readInt();
    if (selector == FrameCompressor.NO_STREAM) {
      output.writeBytes(input, length);
      return;
    }
    ZstdDecompressCtx stream = selectStream(selector);
    ByteBuffer source = input.readSlice(input.readInt()).nioBuffer();
    ByteBuffer target = output.nioBuffer(output.writerIndex(), length);
    stream.decompressDirectByteBufferStream(target, source);
    if (source.hasRemaining() || target.hasRemaining()) {
      throw new CorruptedFrameException("a span does not decompress to " + length + " bytes");
    }
    output.writerIndex(output.writerIndex() + length);
  }

  private ZstdDecompressCtx selectStream(int selector) {
    int index = selector & ~FrameCompressor.RESTART_FLAG;
    ZstdDecompressCtx stream = streams[index];
    if (stream == null) {
      stream = new ZstdDecompressCtx();
      streams[index] = stream;
    } else if (index != selector) {
      stream.reset();
    }
    return stream;
  }
}
