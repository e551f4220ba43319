package io.stretchlog.kafka.network;

import static io.stretchlog.metadata.config.ProxyListenerConfig.PINNED_FALLBACK_UNIQUE_ID;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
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
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts one client's requests in arrival order and sends the responses in the same order.
 *
 * <p>Confined to the loop of its channel, except where noted.
 */
final class ClientConnection implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /**
   * How long a stopping broker stores batches with {@code acks=0} after it has ended its output.
   */
  private static final int STOP_LINGER_MILLIS = 2_000;

  /** The default {@code socket.timeout.ms} of librdkafka, less the time for a response. */
  private static final long LIBRDKAFKA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(55);

  /** A shorter pause is not what makes a request time out, as in an overload. */
  private static final long MIN_DISCARDING_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** kafka-python discards the responses that it reads together with the end of the stream. */
  private static final int FAILBACK_DELAY_MILLIS = 500;

  /** The requests after which the connection of a producer without idempotence can be idle. */
  private static final Set<ApiKeys> PRODUCER_APIS =
      Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_AUTHENTICATE, ApiKeys.METADATA, ApiKeys.PRODUCE);

  private final ConnectionSet connections;
  private final ListenerContext context;
  private final EventLoop loop;
  private final Channel channel;
  private final InetAddress clientAddress;
  private final String clientRegion;
  private final long openNanos;
  private final Authentication authentication;
  private final ProduceGate produceGate;
  private final ConnectionTimeouts timeouts;
  private final UnsentBytes unsentBytes;

  /** Frames that may not start yet. Bounded by the codec's byte limit, as is the next queue. */
  private final ArrayDeque<Frame> waitingFrames = new ArrayDeque<>(4);

  /** Requests that have started, or are deferred, and whose response has not been sent. */
  private final ArrayDeque<ClientRequest> activeRequests = new ArrayDeque<>(4);

  private final Map<Class<?>, Attachment> attachments = new LinkedHashMap<>(4);
  private @Nullable RequestHeader lastHeader;
  private boolean isFailbackPending;
  private boolean omitsResponses;
  private boolean hasSentWithoutAcks;
  private @Nullable Consumer<ApiKeys> nextRequestListener;
  private volatile boolean isOpen = true;
  private boolean isInputEnded;
  private boolean isOutputShutDown;
  private boolean isAdvancing;
  private boolean isPaused;
  private long pauseEndNanos;
  private boolean isSuspended;
  private boolean isClosing;
  private boolean isShutdownPending;
  private boolean isFlushPending;
  private boolean hasIncompleteFrame;

  /** Whether a frame is waiting or incomplete. The core loop reads it for relayed requests. */
  private volatile boolean hasQueuedInput;

  ClientConnection(
      ConnectionSet connections,
      ListenerContext context,
      Channel channel,
      InetAddress clientAddress) {
    this.connections = connections;
    this.context = context;
    this.loop = context.loop();
    this.channel = channel;
    this.clientAddress = clientAddress;
    this.clientRegion = context.regionLocator().apply(clientAddress);
    this.openNanos =
        loop.nanoTime()
            - TimeUnit.MILLISECONDS.toNanos(NettyChannels.getAcceptDelayMillis(channel));
    this.authentication = context.security().startAuthentication(loop);
    this.produceGate = new ProduceGate(this, context, connections.getListener(), waitingFrames);
    this.timeouts = new ConnectionTimeouts(this, context.limits());
    this.unsentBytes = new UnsentBytes(loop, context.responseBudget());
  }

  ReplyWriter createReplyWriter() {
    return new ReplyWriter(unsentBytes, connections::enforceResponseBudget);
  }

  void onIncompleteFrame() {
    timeouts.recordProgress();
    hasIncompleteFrame = true;
    hasQueuedInput = true;
  }

  void onCertificate(String subjectName) {
    authentication.acceptCertificate(subjectName);
  }

  void onMalformedInput(RuntimeException cause) {
    close("malformed request: " + cause);
  }

  void onChannelFailure(Throwable cause) {
    if (cause instanceof IOException) {
      LOG.debug("Connection from {} failed", channel.remoteAddress(), cause);
    } else {
      close(cause.toString());
    }
  }

  /** The client has closed a connection with {@code acks=0}, and all its frames have arrived. */
  void onInputEnded() {
    isInputEnded = true;
    advance();
  }

  void onChannelClosed() {
    loop.execute(this::releaseState);
  }

  void onFrame(Frame frame) {
    hasIncompleteFrame = false;
    context.cluster().catchUp();
    if (isOpen) {
      timeouts.recordProgress();
      connections.countRequest();
      if (frame instanceof Frame.Request request) {
        lastHeader = request.header();
      }
      if (!hasSentWithoutAcks && !frame.expectsResponse()) {
        hasSentWithoutAcks = true;
        if (!connections.isStartingRequests()) {
          onListenerStopping();
        }
      }
      waitingFrames.add(frame);
      hasQueuedInput = true;
      notifyNextRequestListener();
      if (frame instanceof Frame.Request request && !request.isProduce()) {
        connections.getRequestScheduler().runTask(this::advance);
      } else {
        advance();
      }
    }
  }

  /** Sends and starts whatever the ordering rules allow. Reentrant calls return at once. */
  void advance() {
    loop.assertInEventLoop();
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
      } else if (isPaused && wouldTimeOutInPause()) {
        // librdkafka resends these requests in order on another connection. Here they would fill
        // the request
        // buffer, and be stored as well if its close waits behind them.
        isOpen = false;
        unsentBytes.close();
        ChannelClosing.discardInput(channel, pauseEndNanos - loop.nanoTime());
      }
    } finally {
      isAdvancing = false;
    }
  }

  private boolean wouldTimeOutInPause() {
    return isOpen
        && !hasSentWithoutAcks
        && activeRequests.isEmpty()
        && !connections.isDraining()
        && waitingFrames.peek() instanceof Frame.Request request
        && pauseEndNanos - loop.nanoTime() > MIN_DISCARDING_PAUSE_NANOS
        && pauseEndNanos - request.receivedNanos() > LIBRDKAFKA_TIMEOUT_NANOS
        && ClientSoftware.of(this).getLibrary() == ClientSoftware.Library.LIBRDKAFKA;
  }

  private boolean advanceOldestRequest() {
    ClientRequest oldest = activeRequests.peek();
    if (oldest == null) {
      return false;
    }
    Reply reply = oldest.getReply();
    if (reply != null) {
      activeRequests.remove();
      if (reply instanceof Reply.Empty
          && oldest.getFrame().expectsResponse()
          && ClientSoftware.isJavaClient(this)) {
        // It would take the next response for the omitted one, and never complete that request.
        omitsResponses = true;
      }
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
        || (isPaused && !connections.isDraining())
        || isSuspended
        || isClosing
        || isHeldByStop(frame)
        || !canRespond()
        || connections.holdsRequests()) {
      return false;
    }
    if (!activeRequests.isEmpty() && !RequestOverlap.canOverlap(frame, activeRequests)) {
      return false;
    }
    // Only a ClientRequest releases its share of the Produce window, so a refusal must precede it.
    if (frame instanceof Frame.Request request
        && !authentication.admitRequest(request.header().apiKey())) {
      refuseUnauthenticatedRequest(request.header().apiKey());
      return true;
    }
    if (frame instanceof Frame.Request request
        && request.isProduce()
        && !produceGate.tryAdmitRequest(request)) {
      return false;
    }
    waitingFrames.remove();
    hasQueuedInput = hasIncompleteFrame || !waitingFrames.isEmpty();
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
    return !connections.isStartingRequests()
        && frame.expectsResponse()
        && (!hasSentWithoutAcks || (frame instanceof Frame.Request request && request.isProduce()));
  }

  /** Returns whether closing this connection would drop batches that no client resends. */
  boolean hasWaitingWritesWithoutAcks() {
    return isOpen && waitingFrames.stream().anyMatch(frame -> !frame.expectsResponse());
  }

  void resetWriteOrderBarrier() {
    produceGate.resetWriteOrderBarrier();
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

  private void refuseUnauthenticatedRequest(ApiKeys api) {
    String reason = api + " request before authentication, or after its expiry";
    if (produceGate.hasProduced()) {
      // The earlier writes take effect anyway, and their client would resend unanswered ones.
      connections.reportRejection(channel, reason);
      closeWhenIdle();
    } else {
      close(reason);
    }
  }

  private void admitRequest(Frame.Request frame) {
    ClientRequest request = new ClientRequest(this, frame, produceGate.getFlow());
    activeRequests.add(request);
    if (request.getOrdering() != Ordering.DEFERRED) {
      startRequest(request);
    }
    if (isFailbackPending) {
      closeAtFailback();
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
        connections.reportFatalError(e);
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
    timeouts.recordProgress();
    Reply sent = isOutputShutDown || omitsResponses ? new Reply.Empty(reply.chargedBytes()) : reply;
    if (sent instanceof Reply.Response response && response.recordBytes() > 0) {
      unsentBytes.acquire(response.recordBytes());
    }
    channel.write(sent, channel.voidPromise());
    if (!isFlushPending) {
      isFlushPending = true;
      connections.scheduleFlush(this);
    }
  }

  void flush() {
    isFlushPending = false;
    channel.flush();
  }

  /** Closes the connection if it has been idle or stalled for too long. */
  void checkTimeouts(long elapsedMillis) {
    timeouts.checkTimeouts(
        elapsedMillis, loop.nanoTime(), hasIncompleteFrame && !hasRequests() && !isPaused);
  }

  /** Releases the unsent responses' share of the budget at once, and closes. Thread-safe. */
  void abandonResponses(String reason) {
    unsentBytes.close();
    loop.execute(() -> close(reason));
  }

  /** Thread-safe. */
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
    loop.assertInEventLoop();
    return Attachment.getOrCreate(attachments, type, factory);
  }

  @Override
  public boolean isProxied() {
    return channel.hasAttr(ProxyHeaderReader.HAS_HEADER);
  }

  @Override
  public boolean isProxyFallback() {
    return channel.hasAttr(ProxyHeaderReader.FALLBACK_MARK);
  }

  @Override
  public boolean isPinnedProxyFallback() {
    return isProxyFallback()
        && PINNED_FALLBACK_UNIQUE_ID.equals(channel.attr(ProxyHeaderReader.FALLBACK_MARK).get());
  }

  @Override
  public void closeProxyFallback() {
    if (isProxyFallback() && (hasSentWithoutAcks || !produceGate.isJavaWithoutIdempotence())) {
      endFallback();
    }
  }

  /**
   * A Java producer without idempotence would resend its requests in transit in reverse, so a
   * connection that may be such a producer's stays open until a request shows otherwise.
   */
  void closeAtFailback() {
    isFailbackPending =
        mayBeJavaProducer()
            && (!produceGate.hasProduced() || produceGate.isJavaWithoutIdempotence());
    if (!isFailbackPending) {
      endFallback();
    }
  }

  /** Unlike a close, a half-close stores the batches with {@code acks=0} that are in transit. */
  private void endFallback() {
    if (hasSentWithoutAcks) {
      shutdownOutputWhenIdle();
    } else {
      closeWhenIdle();
    }
  }

  @Override
  public boolean isClosedByPeer() {
    return NettyChannels.isClosedByPeer(channel);
  }

  /** Thread-safe. */
  @Override
  public boolean hasBacklog() {
    return isOpen && (hasQueuedInput || !channel.config().isAutoRead());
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
    if (mayBeJavaProducer()) {
      shutdownOutputWhenIdle();
    }
  }

  /**
   * Returns whether Produce requests of the Java client that expect a response may be in transit.
   */
  private boolean mayBeJavaProducer() {
    return isOpen
        && !hasSentWithoutAcks
        && lastHeader != null
        && PRODUCER_APIS.contains(lastHeader.apiKey())
        && ClientSoftware.isJavaClient(this);
  }

  @Override
  public void shutdownOutputWhenIdle() {
    isShutdownPending = true;
    advance();
  }

  @Override
  public void pause(int millis) {
    if (!isPaused) {
      isPaused = true;
      pauseEndNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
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
      connections.reportRejection(channel, reason);
    }
    ChannelClosing.shutdownOutput(channel);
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
      connections.reportRejection(channel, reason);
      closeQuietly();
    }
  }

  @Override
  public void closeQuietly() {
    isOpen = false;
    unsentBytes.close();
    ChannelClosing.closeChannel(channel);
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
    boolean pipelinesBatches = ClientSoftware.of(this).pipelinesBatches();
    if (produceGate.hasProduced() && pipelinesBatches) {
      connections.addLingeringProducer(channel);
    }
    // During the delay, Java would fill a pipeline that it then resends in reverse.
    boolean isDelayed = produceGate.hasProduced() && !pipelinesBatches && isProxyFallback();
    ChannelClosing.closeAfterClient(channel, isDelayed ? FAILBACK_DELAY_MILLIS : 0);
  }

  private void releaseState() {
    isOpen = false;
    unsentBytes.close();
    waitingFrames.clear();
    activeRequests.clear();
    attachments.values().forEach(Attachment::onClose);
    channel.closeFuture().addListener(_ -> attachments.values().forEach(Attachment::onSocketClose));
    connections.removeConnection(this);
  }

  boolean isOpen() {
    return isOpen;
  }

  /**
   * Like {@link #isOpen}, but false as soon as the loop has read the client's close. Thread-safe.
   */
  boolean isSocketOpen() {
    return isOpen && channel.isOpen();
  }

  boolean isAuthenticated() {
    return authentication.isAuthenticated();
  }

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

  /** Thread-safe. */
  boolean isAuthorized(
      KafkaPrincipal principal, AclOperation operation, ResourceType type, String name) {
    return context.security().isAuthorized(principal, clientAddress, operation, type, name);
  }
}
