package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.stretchlog.transport.CompressionScopes;
import io.stretchlog.transport.Payload;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameCompressionTest {
  private static final int TYPE = 7;

  private final Random random = new Random(1);
  private final CompressionUsage usage = new CompressionUsage();
  private final EmbeddedChannel sender = new EmbeddedChannel(new FrameCompressor(usage));
  private final FrameCodec codec = new FrameCodec();
  private final EmbeddedChannel receiver = new EmbeddedChannel(codec, new FrameDecompressor(codec));

  @BeforeEach
  void joinConnection() {
    codec.allowLargeFrames();
  }

  @Test
  void historyIsUsedOnlyWithinItsScope() {
    byte[] secret = createRandomBytes(1_000);
    transferFrame(secret, 1);

    assertThat(transferFrame(secret, 2)).isGreaterThan(1_000);
    assertThat(transferFrame(secret, CompressionScopes.NONE)).isGreaterThan(1_000);
    assertThat(transferFrame(secret, 1)).isLessThan(100);
  }

  @Test
  void restoresAnySpansWithMoreScopesThanStreams() {
    int permitCount = usage.contextPermits.availablePermits();
    for (int frameIndex = 0; frameIndex < 500; frameIndex++) {
      byte[] bytes = new byte[1 + random.nextInt(frameIndex % 50 == 0 ? 3 << 20 : 5_000)];
      CompressionScopes scopes = new CompressionScopes();
      for (int end = 0; end < bytes.length; ) {
        bytes[end] = (byte) random.nextInt();
        end += 1 + random.nextInt(bytes.length - end);
        scopes.addSpan(end, random.nextLong(-1, 200));
      }
      receiveFrame(compressFrame(bytes, scopes), bytes);
    }

    assertThat(usage.outputBytes.sum()).isLessThan(usage.inputBytes.sum() / 10);
    sender.close();
    assertThat(usage.contextPermits.availablePermits()).isEqualTo(permitCount);
  }

  @Test
  void backsOffForRandomBytesAndResumes() {
    int compressedCount = 0;
    for (int index = 0; index < 4_000; index++) {
      int size = transferFrame(createRandomBytes(10_000), CompressionScopes.SHARED);
      compressedCount += size == 10_000 + FrameCodec.HEADER_BYTES ? 0 : 1;
    }
    assertThat(compressedCount).isBetween(1, 100);

    for (int index = 0; index < 1_000; index++) {
      transferFrame(new byte[10_000], CompressionScopes.SHARED);
    }
    assertThat(transferFrame(new byte[10_000], CompressionScopes.SHARED)).isLessThan(100);
  }

  /** The indexes are those of the content's length and checksum, and of the span's fields. */
  @ParameterizedTest
  @CsvSource({"9, 127", "12, 1", "13, 1", "18, 64", "19, 127", "22, 1", "23, 127", "27, 1"})
  void refusesAWrongFieldBehindAValidChecksum(int index, int mask) {
    ByteBuf frame = compressFrame(new byte[1_000], createScopes(1_000, CompressionScopes.SHARED));
    FrameCodec.finishFrame(
        FrameCompressor.FRAME_TYPE,
        frame.setByte(index, frame.getByte(index) ^ mask),
        0,
        new CRC32C());

    assertThatRuntimeException().isThrownBy(() -> receiver.writeInbound(frame));
    assertThat(receiver.inboundMessages()).isEmpty();
    assertThat(frame.refCnt()).isZero();
  }

  /** Returns the size of the frame as it was sent. */
  private int transferFrame(byte[] bytes, long scope) {
    ByteBuf frame = compressFrame(bytes, createScopes(bytes.length, scope));
    int size = frame.readableBytes();
    receiveFrame(frame, bytes);
    return size;
  }

  private ByteBuf compressFrame(byte[] bytes, CompressionScopes scopes) {
    ByteBuf buffer = sender.alloc().directBuffer(FrameCodec.HEADER_BYTES + bytes.length);
    FrameCodec.encode(TYPE, Payload.of(bytes), buffer, new CRC32C());
    sender.writeOutbound(new FrameCompressor.CompressibleFrame(buffer, scopes));
    return sender.readOutbound();
  }

  private void receiveFrame(ByteBuf frame, byte[] expected) {
    // A TLS engine can deliver heap buffers.
    ByteBuf onHeap = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame));
    receiver.writeInbound(random.nextBoolean() ? frame.retain() : onHeap);
    frame.release();
    ByteBuf received = receiver.readInbound();
    assertThat(received.readByte()).isEqualTo((byte) TYPE);
    assertThat(Arrays.equals(ByteBufUtil.getBytes(received), expected)).isTrue();
    assertThat(received.release()).isTrue();
  }

  private static CompressionScopes createScopes(int length, long scope) {
    CompressionScopes scopes = new CompressionScopes();
    scopes.addSpan(length, scope);
    return scopes;
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
