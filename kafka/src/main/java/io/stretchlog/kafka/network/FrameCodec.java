package io.stretchlog.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannelConfig;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.stretchlog.kafka.security.Authentication;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Turns a socket's bytes into {@link Frame}s and {@link Reply}s into bytes, and stops reading while
 * too many request bytes are unanswered. Runs on the channel's thread.
 *
 * <p>A frame is charged when its size prefix arrives, so a charged frame can always be completed.
 */
final class FrameCodec extends ChannelDuplexHandler {
  private static final int SMALL_FRAME_BYTES = 16 << 10;

  /** Approximate heap size of a parsed request and its response. */
  private static final int FRAME_OVERHEAD_BYTES = 512;

  private static final int NO_FRAME = -1;

  private final ListenerContext listener;
  private final ClientConnection connection;
  private final ReplyWriter replyWriter;
  private final RequestBudget.Account account;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private int frameSize = NO_FRAME;
  private boolean isWaitingForBudget;
  private boolean hasBudgetTurn;
  private boolean isDecoding;
  private boolean isClosed;
  private boolean isDetached;
  private boolean isInputEnded;
  private boolean hasCertificate;

  FrameCodec(ListenerContext listener, ClientConnection connection) {
    this.listener = listener;
    this.connection = connection;
    this.replyWriter = connection.createReplyWriter();
    this.account = listener.requestBudget().createAccount();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (isClosed) {
      bytes.release();
      return;
    }
    input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, bytes);
    decodeFrames(context);
  }

  private void decodeFrames(ChannelHandlerContext context) {
    if (isDecoding || isClosed) {
      return;
    }
    isDecoding = true;
    boolean isBlocked = false;
    try {
      while (!isClosed && !isBlocked && input.readableBytes() >= getRequiredBytes()) {
        if (frameSize == NO_FRAME) {
          isBlocked = !startFrame(context);
        } else if (mayParseFrame()) {
          finishFrame(context);
        } else {
          isBlocked = true;
        }
      }
    } catch (RuntimeException e) {
      isClosed = true;
      connection.onMalformedInput(e);
    } finally {
      isDecoding = false;
    }
    if (input.isReadable() && !isClosed) {
      input.discardSomeReadBytes();
    } else {
      releaseInput();
    }
    // Netty's epoll transport fails if reading is enabled after the end of the input.
    context.channel().config().setAutoRead(!isBlocked && !isClosed && !isInputEnded);
    if (isInputEnded && !isBlocked) {
      connection.onInputEnded();
    }
  }

  private int getRequiredBytes() {
    return frameSize == NO_FRAME ? Integer.BYTES : frameSize;
  }

  /** Consumes a size prefix, or returns false if there is no memory for its frame yet. */
  private boolean startFrame(ChannelHandlerContext context) {
    int size = input.getInt(input.readerIndex());
    int maxSize =
        connection.isAuthenticated() ? listener.limits().maxRequestBytes() : SMALL_FRAME_BYTES;
    if (size < 0 || size > maxSize) {
      throw new InvalidRequestException("request size " + size + " is not in 0.." + maxSize);
    }
    if (account.getChargedBytes() >= listener.limits().connectionBufferBytes()
        || !acquireBudget(context, size)) {
      return false;
    }
    input.skipBytes(Integer.BYTES);
    frameSize = size;
    if (input.readableBytes() < size) {
      connection.onIncompleteFrame();
    }
    return true;
  }

  /** Charges a frame to the shared budget, or queues for the budget and returns false. */
  private boolean acquireBudget(ChannelHandlerContext context, int size) {
    int charge = size + FRAME_OVERHEAD_BYTES;
    if (hasBudgetTurn || account.canAdmit(charge)) {
      hasBudgetTurn = false;
      account.charge(charge);
      return true;
    }
    if (!isWaitingForBudget) {
      isWaitingForBudget = true;
      listener
          .requestBudget()
          .awaitTurn(
              charge, () -> context.executor().execute(() -> useBudgetTurn(context, charge)));
    }
    return false;
  }

  /** The next frame may not be the one that queued, so it is charged by itself. */
  private void useBudgetTurn(ChannelHandlerContext context, int reservedBytes) {
    isWaitingForBudget = false;
    hasBudgetTurn = true;
    decodeFrames(context);
    hasBudgetTurn = false;
    listener.requestBudget().endTurn(reservedBytes);
  }

  /**
   * Before a login, only its own requests are parsed. Returns false while an earlier request, which
   * may complete the login, is unanswered.
   */
  private boolean mayParseFrame() {
    if (connection.isAuthenticated() || hasCertificate || connection.expectsSaslToken()) {
      return true;
    }
    ApiKeys api = ApiKeys.forId(input.slice(input.readerIndex(), frameSize).readShort());
    if (Authentication.isLoginApi(api)) {
      return true;
    }
    if (account.getChargedBytes() > frameSize + FRAME_OVERHEAD_BYTES) {
      return false;
    }
    throw new InvalidRequestException(api + " request before authentication");
  }

  private void finishFrame(ChannelHandlerContext context) {
    int size = frameSize;
    int charge = size + FRAME_OVERHEAD_BYTES;
    Frame frame =
        connection.expectsSaslToken()
            ? new Frame.SaslToken(ByteBufUtil.getBytes(input, input.readerIndex(), size), charge)
            : RequestParser.parseRequest(
                input.nioBuffer(input.readerIndex(), size),
                listener.registry(),
                charge,
                listener.loop().nanoTime());
    input.skipBytes(size);
    frameSize = NO_FRAME;
    chargeParsedSize(frame.chargedBytes() - charge);
    if (!frame.expectsResponse()
        && context.channel().config() instanceof SocketChannelConfig config
        && !config.isAllowHalfClosure()) {
      // Queued requests must outlive the client's close. After our close, only a reset makes a
      // client that never reads fail its next write, and so repeat it elsewhere.
      config.setAllowHalfClosure(true).setSoLinger(0);
    }
    connection.onFrame(frame);
  }

  /**
   * Charges what a request's objects take beyond its bytes. Frames are admitted before that is
   * known, so the budget's limit does not bound it, and twice the limit does.
   */
  private void chargeParsedSize(int extraBytes) {
    if (extraBytes == 0) {
      return;
    }
    MemoryBudget budget = listener.requestBudget().getTotal();
    if (extraBytes > SMALL_FRAME_BYTES && budget.getUsedBytes() > 2 * budget.getMaxBytes()) {
      throw new InvalidRequestException(
          "no memory for a request whose fields take " + extraBytes + " bytes more than its size");
    }
    account.charge(extraBytes);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (isClosed) {
      return;
    }
    Reply reply = (Reply) message;
    account.release(reply.chargedBytes());
    replyWriter.writeReply(context, reply);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    replyWriter.flush(context);
    if (!context.channel().config().isAutoRead()) {
      decodeFrames(context);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    connection.advance();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputEnded = true;
      decodeFrames(context);
    } else if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      try {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        connection.onCertificate(tls.engine().getSession().getPeerPrincipal().getName());
        hasCertificate = true;
      } catch (SSLPeerUnverifiedException expected) {
        // The client presented no certificate.
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    connection.onChannelFailure(cause);
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    detachConnection();
  }

  /** Releases the connection's memory and state, and discards all further input. */
  void detachConnection() {
    if (isDetached) {
      return;
    }
    isDetached = true;
    isClosed = true;
    releaseInput();
    account.release(account.getChargedBytes());
    connection.onChannelClosed();
  }

  private void releaseInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }
}
