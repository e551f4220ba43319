package io.stretchlog.transport.netty;

import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies a {@link PacingLimit} to one Linux socket. Confined to the channel's event loop. */
final class SocketPacer {
  private static final IntegerUnixChannelOption SO_MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);
  private static final int UNLIMITED = -1;

  // In struct tcp_info.
  private static final int BYTES_SENT_OFFSET = 200;
  private static final int BYTES_RETRANSMITTED_OFFSET = 208;
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO_BYTES", 6, 11, BYTES_RETRANSMITTED_OFFSET + Long.BYTES);

  /** A new connection carries the entries that its peer has missed, for up to about this long. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final SocketChannel channel;
  private final long startNanos = System.nanoTime();
  private @Nullable PacingLimit limit;
  private long sentBytes;
  private long resentBytes;
  private int bytesPerSecond = UNLIMITED;

  SocketPacer(SocketChannel channel) {
    this.channel = channel;
  }

  /** Call it once per {@link PacingLimit#INTERVAL_MILLIS} of an overload, and once after it. */
  void updateRate(boolean isOverloaded) {
    if (!channel.isOpen()) {
      return;
    }
    if (!isOverloaded) {
      limit = null;
      setRate(UNLIMITED);
      return;
    }
    ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
    long newSentBytes = info.getLong(BYTES_SENT_OFFSET) - sentBytes;
    long newResentBytes = info.getLong(BYTES_RETRANSMITTED_OFFSET) - resentBytes;
    sentBytes += newSentBytes;
    resentBytes += newResentBytes;
    if (limit == null) {
      limit = new PacingLimit();
    } else {
      boolean isCatchingUp = System.nanoTime() - startNanos < CATCH_UP_NANOS;
      double rate = limit.recordInterval(newSentBytes, newResentBytes, isCatchingUp);
      setRate(rate > Integer.MAX_VALUE ? UNLIMITED : (int) rate);
    }
  }

  private void setRate(int newBytesPerSecond) {
    if (bytesPerSecond != newBytesPerSecond) {
      bytesPerSecond = newBytesPerSecond;
      channel.config().setOption(SO_MAX_PACING_RATE, bytesPerSecond);
    }
  }
}
