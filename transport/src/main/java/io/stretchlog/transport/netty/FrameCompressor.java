package io.stretchlog.transport.netty;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.DefaultByteBufHolder;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.stretchlog.transport.CompressionScopes;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.zip.CRC32C;

/**
 * Compresses frames with zstd streams that last as long as the connection, because a frame alone
 * has too little redundancy. docs/peer-protocol.md has the format, and journal/link-compression.md
 * the alternatives. Runs on the socket's loop.
 */
final class FrameCompressor extends ChannelOutboundHandlerAdapter {
  static final int FRAME_TYPE = 255;
  static final int STREAM_COUNT = 64;

  /** In place of a stream's index: the span is not compressed. */
  static final int NO_STREAM = 0x7f;

  /** Added to a stream's index: the span starts a new stream. */
  static final int RESTART_FLAG = 0x80;

  private static final int SPAN_HEADER_BYTES = 9;
  private static final int LEVEL = 1;
  private static final int SHARED_WINDOW_LOG = 19;
  private static final int SEPARATE_WINDOW_LOG = 15;

  /** After a sample that saves less than a tenth, a doubling amount is sent uncompressed. */
  private static final int SAMPLE_BYTES = 64 << 10;

  private static final long MAX_SKIPPED_BYTES = 8 << 20;

  /** An encoded frame. Netty releases a holder that a closed channel refuses. */
  static final class CompressibleFrame extends DefaultByteBufHolder {
    private final CompressionScopes scopes;

    CompressibleFrame(ByteBuf buffer, CompressionScopes scopes) {
      super(buffer);
      this.scopes = scopes;
    }
  }

  private record ZstdStream(int index, ZstdCompressCtx context) {}

  private final CompressionUsage usage;
  private final CRC32C checksum = new CRC32C();

  /** The least recently used stream is first. */
  private final SequencedMap<Long, ZstdStream> streamsByScope = new LinkedHashMap<>(4, 0.75f, true);

  private long sampleInputBytes;
  private long sampleOutputBytes;
  private long backoffBytes = SAMPLE_BYTES;
  private long remainingSkippedBytes;

  FrameCompressor(CompressionUsage usage) {
    this.usage = usage;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (!(message instanceof CompressibleFrame frame)) {
      context.write(message, promise);
      return;
    }
    ByteBuf input = frame.content();
    int inputBytes = input.readableBytes();
    ByteBuf output = input;
    if (remainingSkippedBytes > 0) {
      remainingSkippedBytes -= inputBytes;
    } else {
      try {
        output = compressFrame(context.alloc(), input, frame.scopes);
      } finally {
        input.release();
      }
      updateBackoff(inputBytes, output.readableBytes());
    }
    usage.inputBytes.add(inputBytes);
    usage.outputBytes.add(output.readableBytes());
    context.write(output, promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    streamsByScope.values().forEach(stream -> stream.context().close());
    usage.contextPermits.release(Math.max(0, streamsByScope.size() - 1));
    streamsByScope.clear();
  }

  private ByteBuf compressFrame(
      ByteBufAllocator allocator, ByteBuf input, CompressionScopes scopes) {
    long capacity = 2 * FrameCodec.HEADER_BYTES;
    for (int index = 0, start = 0; index < scopes.getSpanCount(); index++) {
      capacity += SPAN_HEADER_BYTES + Zstd.compressBound(scopes.getEndOffset(index) - start);
      start = scopes.getEndOffset(index);
    }
    ByteBuf output = allocator.directBuffer(Math.toIntExact(capacity));
    output.writerIndex(FrameCodec.HEADER_BYTES).writeBytes(input, FrameCodec.HEADER_BYTES);
    for (int index = 0, start = 0; index < scopes.getSpanCount(); index++) {
      int end = scopes.getEndOffset(index);
      writeSpan(input.readSlice(end - start), scopes.getScope(index), output);
      start = end;
    }
    FrameCodec.finishFrame(FRAME_TYPE, output, 0, checksum);
    return output;
  }

  private void writeSpan(ByteBuf span, long scope, ByteBuf output) {
    int length = span.readableBytes();
    if (scope == CompressionScopes.NONE) {
      output.writeByte(NO_STREAM).writeInt(length).writeBytes(span);
      return;
    }
    ZstdStream existing = streamsByScope.get(scope);
    ZstdStream stream = existing != null ? existing : startStream(scope);
    output.writeByte(stream.index() | (existing == null ? RESTART_FLAG : 0)).writeInt(length);
    int start = output.writerIndex() + Integer.BYTES;
    ByteBuffer target = output.nioBuffer(start, output.capacity() - start);
    if (!stream
        .context()
        .compressDirectByteBufferStream(target, span.nioBuffer(), EndDirective.FLUSH)) {
      throw new IllegalStateException("a span of " + length + " bytes exceeds its compressBound");
    }
    output.writeInt(target.position()).writerIndex(start + target.position());
  }

  private ZstdStream startStream(long scope) {
    int count = streamsByScope.size();
    ZstdStream stream =
        count == 0 || (count < STREAM_COUNT && usage.contextPermits.tryAcquire())
            ? new ZstdStream(count, new ZstdCompressCtx())
            : streamsByScope.pollFirstEntry().getValue();
    stream.context().reset();
    stream
        .context()
        .setLevel(LEVEL)
        .setWindowLog(scope == CompressionScopes.SHARED ? SHARED_WINDOW_LOG : SEPARATE_WINDOW_LOG);
    streamsByScope.put(scope, stream);
    return stream;
  }

  private void updateBackoff(int inputBytes, int outputBytes) {
    sampleInputBytes += inputBytes;
    sampleOutputBytes += outputBytes;
    if (sampleInputBytes >= SAMPLE_BYTES) {
      boolean isUseful = 10 * sampleOutputBytes < 9 * sampleInputBytes;
      backoffBytes = isUseful ? SAMPLE_BYTES : Math.min(2 * backoffBytes, MAX_SKIPPED_BYTES);
      remainingSkippedBytes = isUseful ? 0 : backoffBytes;
      sampleInputBytes = 0;
      sampleOutputBytes = 0;
    }
  }
}
