package io.stretchlog.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The matching Netty I/O classes for this platform: epoll on Linux, NIO elsewhere. */
public final class NettyChannels {
  private static final int TCP_ESTABLISHED = 1;

  private NettyChannels() {}

  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends ServerChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /**
   * Returns how long a connection on which nothing has been sent has waited to be accepted, or 0 if
   * the platform does not tell.
   */
  public static long getAcceptDelayMillis(Channel channel) {
    // The kernel starts this counter at the handshake.
    return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataSent() : 0;
  }

  /** Sees a close even behind unread bytes. Returns false if the platform does not tell. */
  public static boolean isClosedByPeer(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.isOpen()
        && socket.tcpInfo().state() != TCP_ESTABLISHED;
  }

  /** Returns the socket's resent segments; 0 if it is closed, or the platform does not tell. */
  static long getRetransmissionCount(Channel channel) {
    try {
      return channel instanceof EpollSocketChannel socket && socket.isOpen()
          ? socket.tcpInfo().totalRetrans()
          : 0;
    } catch (ChannelException closedByOtherThread) {
      return 0;
    }
  }

  /** Returns the message of the innermost cause, which names the problem best. */
  static String describeFailure(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause.getMessage() != null ? cause.getMessage() : cause.getClass().getSimpleName();
  }
}
