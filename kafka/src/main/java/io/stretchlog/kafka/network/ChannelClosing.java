package io.stretchlog.kafka.network;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The ways to end a client's channel. Each acts in a later task, because the codec may be running.
 */
final class ChannelClosing {
  /**
   * How long a client may keep the socket of a connection whose output has ended. The reset at its
   * end drops unread responses, so it must not precede the expiry of the pins' lease.
   */
  private static final int LINGER_SECONDS = 10;

  private ChannelClosing() {}

  static void closeChannel(Channel channel) {
    channel.eventLoop().execute(() -> channel.flush().close());
  }

  static void shutdownOutput(Channel channel) {
    channel.eventLoop().execute(() -> shutdownOutputNow(channel));
  }

  /** Ends the output after {@code delayMillis}, and discards the input until the client closes. */
  static void closeAfterClient(Channel channel, int delayMillis) {
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.isActive()) {
            if (delayMillis == 0) {
              shutdownOutputNow(channel);
            } else {
              channel
                  .flush()
                  .eventLoop()
                  .schedule(() -> shutdownOutputNow(channel), delayMillis, TimeUnit.MILLISECONDS);
            }
            channel.pipeline().get(FrameCodec.class).detachConnection();
            channel.config().setAutoRead(true);
            channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
          }
        });
  }

  /** Discards the input at once, and continues as {@link #closeAfterClient} after the delay. */
  static void discardInput(Channel channel, long delayNanos) {
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.isActive()) {
            channel.flush().pipeline().get(FrameCodec.class).detachConnection();
            channel.config().setAutoRead(true);
            Future<?> closing =
                channel
                    .eventLoop()
                    .schedule(() -> closeAfterClient(channel, 0), delayNanos, TimeUnit.NANOSECONDS);
            channel.closeFuture().addListener(_ -> closing.cancel(false));
          }
        });
  }

  /** OpenSSL 3 answers an end of the stream without {@code close_notify} with a fatal alert. */
  private static void shutdownOutputNow(Channel channel) {
    if (!(channel.flush() instanceof DuplexChannel socket)) {
      channel.close();
      return;
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      socket.shutdownOutput();
    } else {
      tls.closeOutbound().addListener(_ -> socket.shutdownOutput());
    }
  }
}
