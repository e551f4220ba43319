package io.stretchlog.transport.netty;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the options of peer sockets. Buffer sizes are left to the kernel's autotuning. */
final class SocketOptions {
  private static final Logger LOG = LoggerFactory.getLogger(SocketOptions.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final String BBR = "bbr";
  private static final int BBR_RESTART_SECONDS = 9;
  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 5;

  private final AtomicReference<@Nullable String> congestionControl;
  private final Map<SocketChannel, SocketPacer> pacers = new ConcurrentHashMap<>();

  SocketOptions(@Nullable String congestionControl) {
    this.congestionControl = new AtomicReference<>(congestionControl);
  }

  /** Makes the kernel close a relayed stream whose end vanished; no heartbeat ends at a relay. */
  static void enableKeepalive(SocketChannel channel) {
    channel.config().setKeepAlive(true);
    if (channel instanceof EpollSocketChannel) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    }
  }

  /** Selects the configured congestion control. If the kernel refuses it, warns once. */
  void configureCrossRegion(SocketChannel channel) {
    String name = congestionControl.get();
    if (name == null || !channel.isOpen()) {
      return;
    }
    String problem = "it needs Linux";
    try {
      if (setCongestionControl(channel, name)) {
        if (name.equals(BBR)) {
          scheduleBbrRestarts(channel);
          pacers.put(channel, new SocketPacer(channel));
          channel.closeFuture().addListener(_ -> pacers.remove(channel));
        }
        return;
      }
    } catch (ChannelException e) {
      problem = NettyChannels.describeFailure(e);
    }
    if (congestionControl.getAndSet(null) != null) {
      LOG.warn("Cannot use TCP congestion control '{}', using the default: {}", name, problem);
    }
  }

  /** Runs {@link SocketPacer#updateRate} for every socket that uses BBR. Thread-safe. */
  void updatePacingRates(boolean isOverloaded) {
    pacers.forEach(
        (channel, pacer) -> channel.eventLoop().execute(() -> pacer.updateRate(isOverloaded)));
  }

  /**
   * Every 10 s, BBR limits a busy connection to four packets in flight for 200 ms, to measure the
   * round trip. That delays 2% of all writes. Selecting BBR anew resets this timer and keeps the
   * congestion window. The measurements are in {@code journal/tail-latency.md}.
   */
  private static void scheduleBbrRestarts(SocketChannel channel) {
    Runnable restart =
        () -> {
          if (channel.isOpen()) {
            // The kernel ignores a request for the current algorithm. Reno is always permitted.
            setCongestionControl(channel, "reno");
            setCongestionControl(channel, BBR);
          }
        };
    // An accepted channel moves to another loop after this call.
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleAtFixedRate(
                () -> channel.eventLoop().execute(restart),
                BBR_RESTART_SECONDS,
                BBR_RESTART_SECONDS,
                TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  private static boolean setCongestionControl(SocketChannel channel, String name) {
    byte[] bytes = name.getBytes(StandardCharsets.US_ASCII);
    RawUnixChannelOption option =
        new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, bytes.length);
    return channel.config().setOption(option, ByteBuffer.wrap(bytes));
  }
}
