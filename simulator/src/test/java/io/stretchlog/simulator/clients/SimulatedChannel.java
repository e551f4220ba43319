package io.stretchlog.simulator.clients;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The broker's end of a client connection: a Netty channel that runs on a simulated loop. */
final class SimulatedChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);

  /** Without leak detection, because a killed process releases nothing. */
  private static final UnpooledByteBufAllocator ALLOCATOR =
      new UnpooledByteBufAllocator(false, true, false);

  private final ChannelConfig config = new DefaultChannelConfig(this).setAllocator(ALLOCATOR);
  private final SocketAddress clientAddress;
  private final Consumer<byte[]> output;
  private final ArrayDeque<byte[]> unreadSegments = new ArrayDeque<>();
  private boolean isOpen = true;

  SimulatedChannel(Executor loop, SocketAddress clientAddress, Consumer<byte[]> output) {
    super(null);
    this.clientAddress = clientAddress;
    this.output = output;
    new DefaultEventLoop(loop) {
      @Override
      public void execute(Runnable task) {
        loop.execute(task);
      }

      @Override
      public boolean inEventLoop(Thread thread) {
        return true;
      }
    }.register(this);
  }

  void receiveSegment(byte[] bytes) {
    unreadSegments.add(bytes);
    readSegments();
  }

  private void readSegments() {
    while (isOpen && config.isAutoRead() && !unreadSegments.isEmpty()) {
      pipeline().fireChannelRead(Unpooled.wrappedBuffer(unreadSegments.remove()));
      pipeline().fireChannelReadComplete();
    }
  }

  @Override
  protected void doBeginRead() {
    if (!unreadSegments.isEmpty()) {
      eventLoop().execute(this::readSegments);
    }
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer buffer) {
    ByteBuf segment = Unpooled.buffer();
    while (buffer.current() instanceof ByteBuf bytes) {
      int byteCount = bytes.readableBytes();
      segment.writeBytes(bytes);
      buffer.progress(byteCount);
      buffer.remove();
    }
    output.accept(ByteBufUtil.getBytes(segment));
  }

  @Override
  protected void doClose() {
    isOpen = false;
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress localAddress) {
    throw new UnsupportedOperationException("an accepted channel cannot bind " + localAddress);
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        throw new UnsupportedOperationException("an accepted channel cannot connect to " + remote);
      }
    };
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return null;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return clientAddress;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isActive() {
    return isOpen;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }
}
