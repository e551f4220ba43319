package io.stretchlog.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import io.stretchlog.transport.CompressionScopes;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.session.Connection;
import io.stretchlog.transport.session.ConnectionHandler;
import io.stretchlog.transport.session.ConnectionKind;
import io.stretchlog.transport.tls.PeerTls;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Connection} on a socket. The socket's loop is the owner's loop, or another one (see
 * {@link Loops}): then system calls, TLS and checksum verification run there, and only whole frames
 * reach the owner.
 */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  /** Small frames of one batch share a buffer, so that they become one write and one TLS record. */
  private static final int SHARED_BUFFER_BYTES = 16 << 10;

  /** Frames waiting for the owner's loop at which the socket is no longer read. */
  private static final long MAX_HANDED_OFF_BYTES = 2 << 20;

  /** Encoded frames; exactly one if {@code scopes} is given. */
  private record Output(ByteBuf buffer, @Nullable CompressionScopes scopes) {}

  private final NettyEventLoop ownerLoop;
  private final NettyEventLoop socketLoop;
  private final SocketChannel channel;
  private final FrameCodec codec = new FrameCodec();
  private final FrameCompressor compressor;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong drainThresholdBytes = new AtomicLong(-1);
  private final AtomicLong handedOffBytes = new AtomicLong();
  private volatile @Nullable SslHandler tlsHandler;
  private volatile boolean connected;
  private volatile boolean isReadingPaused;

  // Owned by ownerLoop.
  private final ArrayDeque<Output> unflushedBuffers = new ArrayDeque<>();
  private final CRC32C checksum = new CRC32C();
  private @Nullable ConnectionHandler handler;
  private long polledRetransmissionCount;
  private boolean writable;
  private boolean closed;

  NettyConnection(Loops loops, ConnectionKind kind, SocketChannel channel) {
    ownerLoop = loops.getOwnerLoop(kind);
    socketLoop = loops.getSocketLoop(kind);
    this.channel = channel;
    compressor = new FrameCompressor(loops.compression());
  }

  /** Appends the end-to-end TLS handler, if any, and the framing to the pipeline. */
  void installHandlers(@Nullable SslHandler tls) {
    tlsHandler = tls;
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    // The frames of one read can expand a thousandfold, so a pause must hold them compressed.
    channel
        .pipeline()
        .addLast(codec, new FlowControlHandler(), new FrameDecompressor(codec), compressor, this);
  }

  /** The first hop has answered: queued frames may be written. Thread-safe. */
  void markConnected() {
    connected = true;
    ownerLoop.execute(() -> {
      writable = true;
      flush();
    });
  }

  /** Closes the connection and tells the handler, in a later task. Thread-safe. */
  void fail(String reason) {
    ownerLoop.execute(() -> {
      if (!closed) {
        close();
        getHandler().onClosed(reason);
      }
    });
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public void allowLargeFrames() {
    codec.allowLargeFrames();
  }

  @Override
  public void write(int type, Payload payload) {
    if (closed) {
      return;
    }
    int frameBytes = FrameCodec.HEADER_BYTES + payload.getSize();
    CompressionScopes scopes = payload.getCompressionScopes();
    Output output = unflushedBuffers.peekLast();
    if (output == null
        || scopes != null
        || output.scopes() != null
        || output.buffer().writableBytes() < frameBytes) {
      // Most batches hold one frame; only a second one justifies a larger buffer.
      int capacity =
          output == null || scopes != null ? frameBytes : Math.max(frameBytes, SHARED_BUFFER_BYTES);
      output = new Output(channel.alloc().directBuffer(capacity), scopes);
      unflushedBuffers.add(output);
    }
    FrameCodec.encode(type, payload, output.buffer(), checksum);
    queuedBytes.addAndGet(frameBytes);
  }

  @Override
  public void flush() {
    if (!writable || unflushedBuffers.isEmpty()) {
      return;
    }
    while (!unflushedBuffers.isEmpty()) {
      Output output = unflushedBuffers.remove();
      int byteCount = output.buffer().readableBytes();
      Object message =
          output.scopes() == null
              ? output.buffer()
              : new FrameCompressor.CompressibleFrame(output.buffer(), output.scopes());
      ChannelFuture written =
          unflushedBuffers.isEmpty() ? channel.writeAndFlush(message) : channel.write(message);
      written.addListener(future -> {
        if (future.isSuccess()) {
          checkDrained(queuedBytes.addAndGet(-byteCount));
        } else {
          fail(NettyChannels.describeFailure(future.cause()));
        }
      });
    }
  }

  @Override
  public long pollRetransmissionCount() {
    long newCount =
        Math.max(0, NettyChannels.getRetransmissionCount(channel) - polledRetransmissionCount);
    polledRetransmissionCount += newCount;
    return newCount;
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public void notifyWhenDrained(long bytes) {
    drainThresholdBytes.set(bytes);
    checkDrained(queuedBytes.get());
  }

  @Override
  public void setReadingPaused(boolean isPaused) {
    isReadingPaused = isPaused;
    socketLoop.execute(this::updateReading);
  }

  @Override
  public long getReceivedBytes() {
    return codec.getReceivedBytes();
  }

  @Override
  public boolean isConnected() {
    return connected;
  }

  @Override
  public @Nullable String getCertifiedRegion() {
    SslHandler tls = tlsHandler;
    return tls == null ? null : PeerTls.getPeerRegion(tls);
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    unflushedBuffers.forEach(output -> output.buffer().release());
    unflushedBuffers.clear();
    // Closing at the head skips the TLS close_notify, which would wait behind a stalled queue.
    ChannelHandlerContext head = channel.pipeline().firstContext();
    if (head != null && channel.isRegistered()) {
      head.close();
    } else if (channel.isOpen()) {
      channel.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf frame = (ByteBuf) message;
    if (isReadingPaused) {
      // The task of setReadingPaused runs only after the frames that have been read.
      updateReading();
    }
    if (ownerLoop.inEventLoop()) {
      ownerLoop.runGuarded(() -> deliverFrame(frame));
      return;
    }
    int byteCount = frame.readableBytes();
    if (handedOffBytes.addAndGet(byteCount) > MAX_HANDED_OFF_BYTES) {
      channel.config().setAutoRead(false);
    }
    ownerLoop.execute(() -> {
      deliverFrame(frame);
      long previousBytes = handedOffBytes.getAndAdd(-byteCount);
      if (previousBytes > MAX_HANDED_OFF_BYTES) {
        socketLoop.execute(this::updateReading);
      }
    });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(NettyChannels.describeFailure(cause));
    // Nothing that follows an error may be delivered: frames would be missing before it.
    context.close();
    codec.discardInput();
  }

  private void updateReading() {
    channel.config().setAutoRead(!isReadingPaused && handedOffBytes.get() <= MAX_HANDED_OFF_BYTES);
  }

  private void deliverFrame(ByteBuf frame) {
    try {
      if (!closed) {
        getHandler().onFrame(frame.readUnsignedByte(), frame.nioBuffer());
      }
    } finally {
      frame.release();
    }
  }

  private void checkDrained(long currentBytes) {
    long threshold = drainThresholdBytes.get();
    if (currentBytes <= threshold && drainThresholdBytes.compareAndSet(threshold, -1)) {
      ownerLoop.execute(() -> {
        if (!closed) {
          getHandler().onDrained();
        }
      });
    }
  }

  private ConnectionHandler getHandler() {
    return Objects.requireNonNull(handler, "connection has no handler");
  }
}
