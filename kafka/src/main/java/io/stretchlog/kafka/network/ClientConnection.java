package io.stretchlog.kafka.network;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.kafka.security.Authentication;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.netty.NettyChannels;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts one client's requests in arrival order and sends the responses in the same order.
 *
 * <p>The {@code on...} methods are called on the channel's thread and move to the node's event
 * loop, which owns all state that is not volatile.
 */
final class ClientConnection implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int MAX_ACTIVE_LOOKUP_COUNT = 1024;

  /** How long a client may keep the socket of a connection whose output has ended. */
  private static final int LINGER_SECONDS = 5;

  /**
   * How long a stopping broker stores batches with {@code acks=0} after it has ended its output.
   */
  private static final int STOP_LINGER_MILLIS = 2_000;

  /** The requests after which the connection of a producer without idempotence can be idle. */
  private static final Set<ApiKeys> PRODUCER_APIS =
      Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_AUTHENTICATE, ApiKeys.METADATA, ApiKeys.PRODUCE);

  private final KafkaListener listener;
  private final ListenerContext context;
  private final EventLoop loop;
  private final Channel channel;
  private final InetAddress clientAddress;
  private final String clientRegion;
  private final long openNanos;
  private final Authentication authentication;
  private final ProduceWindow.Flow produceFlow;
  private final UnsentBytes unsentBytes;

  /** Frames that may not start yet. Bounded by the codec's byte limit, as is the next queue. */
  private final ArrayDeque<Frame> waitingFrames = new ArrayDeque<>(4);

  /** Requests that have started, or are deferred, and whose response has not been sent. */
  private final ArrayDeque<ClientRequest> activeRequests = new ArrayDeque<>(4);

  private final Map<Class<?>, Attachment> attachments = new LinkedHashMap<>(4);
  private @Nullable RequestHeader lastHeader;
  private @Nullable WriteOrderBarrier writeOrderBarrier;
  private boolean hasProduced;
  private boolean awaitsAnnouncement;
  private boolean hasSentWithoutAcks;
  private @Nullable Consumer<ApiKeys> nextRequestListener;
  private boolean isOpen = true;
  private boolean isInputEnded;
  private boolean isOutputShutDown;
  private boolean isAdvancing;
  private boolean isPaused;
  private boolean isSuspended;
  private boolean isClosing;
  private boolean isShutdownPending;
  private boolean isFlushPending;

  // Progress is a flag that the listener's sweep samples, so that requests read no clock.
  private volatile boolean hasIncompleteFrame;
  private volatile boolean hasStartedFrame;
  private boolean hasProgressed;

  private long millisWithoutProgress;
  private long ageMillis;

  ClientConnection(
      KafkaListener listener, ListenerContext context, Channel channel, InetAddress clientAddress) {
    this.listener = listener;
    this.context = context;
    this.loop = context.loop();
    this.channel = channel;
    this.clientAddress = clientAddress;
    this.clientRegion = context.regionLocator().apply(clientAddress);
    this.openNanos =
        loop.nanoTime()
            - TimeUnit.MILLISECONDS.toNanos(NettyChannels.getAcceptDelayMillis(channel));
    this.authentication = context.security().startAuthentication(loop);
    this.produceFlow = listener.getProduceWindow().createFlow(this::advance);
    this.unsentBytes = new UnsentBytes(loop, context.responseBudget());
  }

  ReplyWriter createReplyWriter() {
    return new ReplyWriter(unsentBytes, listener::enforceResponseBudget);
  }

  void onFrame(Frame frame) {
    if (hasIncompleteFrame) {
      hasIncompleteFrame = false;
    }
    if (loop.inEventLoop()) {
      enqueueFrame(frame);
    } else {
      loop.execute(() -> enqueueFrame(frame));
    }
  }

  void onIncompleteFrame() {
    hasStartedFrame = true;
    hasIncompleteFrame = true;
  }

  void onCertificate(String subjectName) {
    runOnLoop(() -> authentication.acceptCertificate(subjectName));
  }

  void onWritabilityChanged() {
    runOnLoop(this::advance);
  }

  void onMalformedInput(RuntimeException cause) {
    runOnLoop(() -> close("malformed request: " + cause));
  }

  void onChannelFailure(Throwable cause) {
    if (cause instanceof IOException) {
      LOG.debug("Connection from {} failed", channel.remoteAddress(), cause);
    } else {
      runOnLoop(() -> close(cause.toString()));
    }
  }

  /** The client has closed a connection with {@code acks=0}, and all its frames have arrived. */
  void onInputEnded() {
    runOnLoop(() -> {
      isInputEnded = true;
      advance();
    });
  }

  void onChannelClosed() {
    loop.execute(this::releaseState);
  }

  private void runOnLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  private void enqueueFrame(Frame frame) {
    if (isOpen) {
      hasProgressed = true;
      listener.countRequest();
      if (frame instanceof Frame.Request request) {
        lastHeader = request.header();
      }
      if (!hasSentWithoutAcks && !frame.expectsResponse()) {
        hasSentWithoutAcks = true;
        if (!listener.isStartingRequests()) {
          onListenerStopping();
        }
      }
      waitingFrames.add(frame);
      notifyNextRequestListener();
      if (frame instanceof Frame.Request request && !request.isProduce()) {
        listener.getRequestScheduler().runTask(this::advance);
      } else {
        advance();
      }
    }
  }

  /** Sends and starts whatever the ordering rules allow. Reentrant calls return at once. */
  void advance() {
    if (isAdvancing) {
      return;
    }
    isAdvancing = true;
    try {
      boolean hasAdvanced = true;
      while (isOpen && hasAdvanced) {
        hasAdvanced = advanceOldestRequest() || admitFrame();
      }
      if (isOpen
          && ((isInputEnded && waitingFrames.isEmpty())
              || (isClosing && activeRequests.isEmpty()))) {
        closeAfterClient();
      } else if (isShutdownPending && !hasRequests()) {
        shutdownOutput(null);
      }
    } finally {
      isAdvancing = false;
    }
  }

  private boolean advanceOldestRequest() {
    ClientRequest oldest = activeRequests.peek();
    if (oldest == null) {
      return false;
    }
    Reply reply = oldest.getReply();
    if (reply != null) {
      activeRequests.remove();
      send(reply);
      oldest.onSent();
      return true;
    }
    if (oldest.isStarted() || !canRespond()) {
      return false;
    }
    startRequest(oldest);
    return true;
  }

  private boolean admitFrame() {
    Frame frame = waitingFrames.peek();
    if (frame == null
        || (isPaused && !listener.isDraining())
        || isSuspended
        || isClosing
        || isHeldByStop(frame)
        || !canRespond()) {
      return false;
    }
    if (!activeRequests.isEmpty() && !canOverlapActiveRequests(frame)) {
      return false;
    }
    if (frame instanceof Frame.Request request
        && request.isProduce()
        && !(passesWriteOrderBarrier(request)
            && produceFlow.tryAcquireBytes(request.chargedBytes()))) {
      return false;
    }
    waitingFrames.remove();
    switch (frame) {
      case Frame.Request request -> admitRequest(request);
      case Frame.SaslToken token -> exchangeSaslToken(token);
      case Frame.UnsupportedApiVersions request ->
          send(
              new Reply.Response(
                  request.correlationId(),
                  ApiVersionsHandler.createUnsupportedVersionResponse(),
                  (short) 0,
                  request.chargedBytes()));
    }
    return true;
  }

  /** Other requests do not hold back the batches with {@code acks=0} that follow them. */
  private boolean isHeldByStop(Frame frame) {
    return !listener.isStartingRequests()
        && frame.expectsResponse()
        && (!hasSentWithoutAcks || (frame instanceof Frame.Request request && request.isProduce()));
  }

  /** Returns whether closing this connection would drop batches that no client resends. */
  boolean hasWaitingWritesWithoutAcks() {
    return isOpen && waitingFrames.stream().anyMatch(frame -> !frame.expectsResponse());
  }

  /** Precedes the Produce window, so that a waiting request cannot block the one it waits for. */
  private boolean passesWriteOrderBarrier(Frame.Request produce) {
    if (!hasProduced && isAuthenticated()) {
      hasProduced = true;
      if (WriteOrderBarrier.lacksIdempotence(produce)) {
        prepareWritesWithoutIdempotence(produce);
      }
    }
    return !awaitsAnnouncement
        && (writeOrderBarrier == null || writeOrderBarrier.tryAdmitRequest(produce));
  }

  private void prepareWritesWithoutIdempotence(Frame.Request produce) {
    if (ClientSoftware.isJavaClient(this)) {
      writeOrderBarrier =
          new WriteOrderBarrier(context.otherGateways(), encodeClientAddress(), this::advance);
    }
    if (produce.expectsResponse()) {
      awaitsAnnouncement = true;
      Runnable onAnnounced =
          () -> {
            awaitsAnnouncement = false;
            advance();
          };
      listener
          .getProducerAnnouncer()
          .announceProducer(this, clientAddress, produce.header().clientId(), onAnnounced);
    }
  }

  void resetWriteOrderBarrier() {
    if (writeOrderBarrier != null) {
      writeOrderBarrier.forgetPartitions();
    }
  }

  /** Returns whether a request that matches {@code query} is unanswered, or may be unread. */
  boolean hasPendingWrite(EarlierWriteQuery query) {
    if (lastHeader == null || !lastHeader.clientId().equals(query.getClientId())) {
      return false;
    }
    return (hasUnreadBytes() && WriteOrderBarrier.precedesQuery(lastHeader, query))
        || Stream.concat(
                activeRequests.stream()
                    .filter(request -> request.getReply() == null)
                    .map(ClientRequest::getFrame),
                waitingFrames.stream())
            .anyMatch(frame -> WriteOrderBarrier.matchesQuery(frame, query));
  }

  /**
   * librdkafka looks up each partition in its own request, and each takes a round trip to a leader.
   * These run together like the partitions of one request, and are exclusive towards all others.
   */
  private boolean canOverlapActiveRequests(Frame frame) {
    ClientRequest oldest = activeRequests.element();
    if (isSinglePartitionLookup(oldest.getFrame())) {
      return isSinglePartitionLookup(frame) && activeRequests.size() < MAX_ACTIVE_LOOKUP_COUNT;
    }
    return oldest.getOrdering() != Ordering.EXCLUSIVE && !isExclusive(frame);
  }

  private static boolean isSinglePartitionLookup(Frame frame) {
    return frame instanceof Frame.Request request
        && request.body() instanceof ListOffsetsRequest lookup
        && lookup.topics().size() == 1
        && lookup.topics().getFirst().partitions().size() == 1;
  }

  private static boolean isExclusive(Frame frame) {
    return !(frame instanceof Frame.Request request)
        || request.api().ordering() == Ordering.EXCLUSIVE;
  }

  private void admitRequest(Frame.Request frame) {
    if (!authentication.admitRequest(frame.header().apiKey())) {
      String reason =
          frame.header().apiKey() + " request before authentication, or after its expiry";
      if (hasProduced) {
        // The earlier writes take effect anyway, and their client would resend unanswered ones.
        listener.reportRejection(channel, reason);
        closeWhenIdle();
      } else {
        close(reason);
      }
      return;
    }
    ClientRequest request = new ClientRequest(this, frame, listener.getProduceWindow());
    activeRequests.add(request);
    if (request.getOrdering() != Ordering.DEFERRED) {
      startRequest(request);
    }
  }

  private void startRequest(ClientRequest request) {
    runHandler(request, request.getFrame().api().handler());
  }

  void runHandler(ClientRequest request, RequestHandler handler) {
    try {
      request.runHandler(handler);
    } catch (RuntimeException e) {
      // Produce and Fetch call into replication, where an exception is a broken invariant.
      if (request.getHeader().apiKey() == ApiKeys.PRODUCE && !(e instanceof KafkaException)) {
        listener.reportFatalError(e);
      }
      LOG.error("Handler of {} failed", request.getHeader().apiKey(), e);
      close("internal error");
    }
  }

  private void exchangeSaslToken(Frame.SaslToken token) {
    authentication.evaluateToken(
        token.bytes(),
        answer -> {
          if (channel.isActive()) {
            send(new Reply.SaslToken(answer, token.chargedBytes()));
          }
        },
        error -> close("authentication failed"));
  }

  void closeIfRevoked() {
    if (!authentication.isRevoked()) {
      return;
    }
    ApiKeys api = activeRequests.isEmpty() ? null : activeRequests.element().getHeader().apiKey();
    if (api == ApiKeys.PRODUCE || api == ApiKeys.ALTER_USER_SCRAM_CREDENTIALS) {
      // The write takes effect anyway, so its client learns the outcome.
      closeWhenIdle();
    } else {
      close("the credential of " + getPrincipal() + " was changed or deleted");
    }
  }

  private boolean canRespond() {
    return channel.isWritable() || isOutputShutDown;
  }

  private void send(Reply reply) {
    hasProgressed = true;
    Reply sent = isOutputShutDown ? new Reply.Empty(reply.chargedBytes()) : reply;
    if (sent instanceof Reply.Response response && response.recordBytes() > 0) {
      unsentBytes.acquire(response.recordBytes());
    }
    channel.write(sent, channel.voidPromise());
    if (!isFlushPending) {
      isFlushPending = true;
      listener.scheduleFlush(this);
    }
  }

  void flush() {
    isFlushPending = false;
    channel.flush();
  }

  /** Closes the connection if it has been idle or stalled for too long. */
  void checkTimeouts(long elapsedMillis) {
    boolean isReceiving = hasIncompleteFrame;
    millisWithoutProgress =
        hasProgressed || hasStartedFrame ? 0 : millisWithoutProgress + elapsedMillis;

    hasProgressed = false;
    hasStartedFrame = false;
    ageMillis += elapsedMillis;
    int stallTimeoutMillis = context.limits().stallTimeoutMillis();
    if (!isAuthenticated() && ageMillis > stallTimeoutMillis) {
      close("not authenticated within " + stallTimeoutMillis + " ms");
    } else if (getSendStallNanos(loop.nanoTime())
        > TimeUnit.MILLISECONDS.toNanos(stallTimeoutMillis)) {
      close("a response was not read within " + stallTimeoutMillis + " ms");
    } else if (millisWithoutProgress > stallTimeoutMillis
        && isReceiving
        && !hasRequests()
        && !isPaused) {
      close("a request was not completed within " + stallTimeoutMillis + " ms");
    } else if (millisWithoutProgress > context.limits().idleTimeoutMillis() && !hasRequests()) {
      closeQuietly();
    }
  }

  long getSendStallNanos(long nowNanos) {
    return unsentBytes.getStallNanos(nowNanos);
  }

  @Override
  public long getUnsentBytes() {
    return unsentBytes.getByteCount();
  }

  boolean hasRequests() {
    return !activeRequests.isEmpty() || !waitingFrames.isEmpty();
  }

  @Override
  public <T extends Attachment> T getAttachment(Class<T> type, Supplier<T> factory) {
    Attachment attachment = attachments.get(type);
    if (attachment == null) {
      attachment = factory.get();
      attachments.put(type, attachment);
    }
    return type.cast(attachment);
  }

  @Override
  public boolean hasBacklog() {
    return isOpen && (!waitingFrames.isEmpty() || hasUnreadBytes());
  }

  @Override
  public void setNextRequestListener(Consumer<ApiKeys> newListener) {
    nextRequestListener = newListener;
    notifyNextRequestListener();
  }

  private void notifyNextRequestListener() {
    Consumer<ApiKeys> current = nextRequestListener;
    if (current != null && waitingFrames.peek() instanceof Frame.Request request) {
      nextRequestListener = null;
      current.accept(request.header().apiKey());
    }
  }

  private boolean hasUnreadBytes() {
    return hasIncompleteFrame || !channel.config().isAutoRead();
  }

  @Override
  public long getOpenNanos() {
    return openNanos;
  }

  @Override
  public void setSuspended(boolean suspended) {
    isSuspended = suspended;
    advance();
  }

  @Override
  public void closeWhenIdle() {
    isClosing = true;
    advance();
  }

  /** Unlike a close, a half-close still stores a first batch with {@code acks=0} in transit. */
  void shutdownJavaProducerWhenIdle() {
    if (isOpen
        && !hasSentWithoutAcks
        && lastHeader != null
        && PRODUCER_APIS.contains(lastHeader.apiKey())
        && ClientSoftware.isJavaClient(this)) {
      isShutdownPending = true;
      advance();
    }
  }

  @Override
  public void pause(int millis) {
    if (!isPaused) {
      isPaused = true;
      loop.scheduleMillis(
          millis,
          () -> {
            isPaused = false;
            advance();
          });
    }
  }

  @Override
  public void shutdownOutput(@Nullable String reason) {
    if (!isOpen || isOutputShutDown) {
      return;
    }
    isOutputShutDown = true;
    if (reason != null) {
      listener.reportRejection(channel, reason);
    }
    channel.eventLoop().execute(this::shutdownChannelOutput);
  }

  /** OpenSSL 3 answers an end of the stream without {@code close_notify} with a fatal alert. */
  private void shutdownChannelOutput() {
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

  /**
   * Half-closes the connection of a producer with {@code acks=0}, whose batches in transit are
   * stored until it closes. One that never reads gets a reset after {@link #STOP_LINGER_MILLIS}.
   */
  void onListenerStopping() {
    if (mayReceiveWritesWithoutAcks()) {
      shutdownOutput(null);
      loop.scheduleMillis(STOP_LINGER_MILLIS, this::onInputEnded);
    }
  }

  boolean mayReceiveWritesWithoutAcks() {
    return isOpen && hasSentWithoutAcks && !isInputEnded;
  }

  @Override
  public void close(String reason) {
    if (isOpen) {
      listener.reportRejection(channel, reason);
      closeQuietly();
    }
  }

  @Override
  public void closeQuietly() {
    isOpen = false;
    unsentBytes.close();
    // In a later task, because this method may be running inside the codec.
    channel
        .eventLoop()
        .execute(() -> {
          channel.flush();
          channel.close();
        });
  }

  /**
   * Ends the output, and discards the input until the client closes. A closed socket would answer
   * its next request with a reset. The client then drops the responses that it has not read, and
   * resends batches that are stored. A producer with {@code acks=0} needs that reset.
   */
  void closeAfterClient() {
    if (!isOpen || hasSentWithoutAcks || !(channel instanceof DuplexChannel)) {
      closeQuietly();
      return;
    }
    isOpen = false;
    unsentBytes.close();
    if (hasProduced && ClientSoftware.of(this).pipelinesBatches()) {
      listener.addLingeringProducer(channel);
    }
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.isActive()) {
            shutdownChannelOutput();
            channel.pipeline().get(FrameCodec.class).detachConnection();
            channel.config().setAutoRead(true);
            channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
          }
        });
  }

  private void releaseState() {
    isOpen = false;
    unsentBytes.close();
    waitingFrames.clear();
    activeRequests.clear();
    attachments.values().forEach(Attachment::onClose);
    listener.removeConnection(this);
  }

  boolean isOpen() {
    return isOpen;
  }

  /** May be called on any thread. */
  boolean isAuthenticated() {
    return authentication.isAuthenticated();
  }

  /** May be called on any thread. */
  boolean expectsSaslToken() {
    return authentication.expectsBareToken();
  }

  Authentication getAuthentication() {
    return authentication;
  }

  KafkaPrincipal getPrincipal() {
    return authentication.getPrincipal();
  }

  InetAddress getClientAddress() {
    return clientAddress;
  }

  ByteString encodeClientAddress() {
    return ByteString.copyFrom(clientAddress.getAddress());
  }

  String getClientRegion() {
    return clientRegion;
  }

  boolean isAuthorized(AclOperation operation, ResourceType type, String name) {
    return context.security().isAuthorized(getPrincipal(), clientAddress, operation, type, name);
  }
}
