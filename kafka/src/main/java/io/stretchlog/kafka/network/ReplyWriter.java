package io.stretchlog.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Writes one connection's replies, and charges those that the socket does not accept at once to the
 * response budget. Runs on the channel's thread.
 */
final class ReplyWriter {
  /** More unflushed bytes than this are flushed without waiting for the end of the loop batch. */
  private static final int MAX_UNFLUSHED_BYTES = 16 << 10;

  private static final long PROGRESS_INTERVAL_MILLIS = 100;

  private final UnsentBytes unsentBytes;
  private final Runnable onSocketFull;
  private long unflushedBytes;
  private boolean isWatchingProgress;

  /**
   * The part of {@link #unflushedBytes} that the connection charged before it wrote the replies.
   */
  private long unflushedRecordBytes;

  ReplyWriter(UnsentBytes unsentBytes, Runnable onSocketFull) {
    this.unsentBytes = unsentBytes;
    this.onSocketFull = onSocketFull;
  }

  void writeReply(ChannelHandlerContext context, Reply reply) {
    switch (reply) {
      case Reply.Response response -> {
        unflushedRecordBytes += response.recordBytes();
        writeBuffer(context, ReplyEncoder.encodeResponse(response, context.alloc()));
      }
      case Reply.SaslToken token ->
          writeBuffer(context, ReplyEncoder.encodeToken(token, context.alloc()));
      case Reply.Empty _ -> {}
    }
  }

  private void writeBuffer(ChannelHandlerContext context, ByteBuf buffer) {
    unflushedBytes += buffer.readableBytes();
    context.write(buffer, context.voidPromise());
    if (unflushedBytes > MAX_UNFLUSHED_BYTES) {
      flush(context);
    }
  }

  void flush(ChannelHandlerContext context) {
    long flushedBytes = unflushedBytes;
    long recordBytes = unflushedRecordBytes;
    unflushedBytes = 0;
    unflushedRecordBytes = 0;
    context.flush();
    Channel channel = context.channel();
    boolean hasQueuedBytes =
        channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark();
    if (flushedBytes > 0 && hasQueuedBytes) {
      unsentBytes.acquire(flushedBytes - recordBytes);
      context
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(_ -> unsentBytes.release(flushedBytes));
      watchProgress(channel);
      onSocketFull.run();
    } else if (recordBytes > 0) {
      unsentBytes.release(recordBytes);
    }
  }

  /** Samples the queue, because Netty reports no partial write through a TLS handler. */
  private void watchProgress(Channel channel) {
    long queuedBytes = countQueuedBytes(channel);
    if (isWatchingProgress || queuedBytes == 0) {
      return;
    }
    isWatchingProgress = true;
    Runnable sampleTask =
        () -> {
          isWatchingProgress = false;
          if (countQueuedBytes(channel) < queuedBytes) {
            unsentBytes.recordProgress();
          }
          watchProgress(channel);
        };
    channel.eventLoop().schedule(sampleTask, PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static long countQueuedBytes(Channel channel) {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return queue == null ? 0 : queue.totalPendingWriteBytes() - queue.currentProgress();
  }
}
