package io.stretchlog.transport.session;

import com.google.protobuf.ByteString;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.SessionOptions;
import io.stretchlog.transport.proto.Heartbeat;
import io.stretchlog.transport.proto.Join;
import io.stretchlog.transport.proto.PeerFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The control loop's half of a session: heartbeats, liveness, stall detection and round trips. */
final class ControlSession implements Link.Listener {
  /**
   * Heartbeats rotate over this many connections between regions, so that one connection's
   * retransmission timeout does not hold back the next ones: journal/liveness-under-packet-loss.md.
   */
  private static final int CROSS_REGION_LINK_COUNT = 3;

  private static final int SLOW_TIMEOUT_FACTOR = 6;

  /** A session ends when neither node has had an interest in it or sent bulk data for this long. */
  private static final long IDLE_TIMEOUT_MILLIS = 3_000;

  /** From this rate on, the time between two messages is negligible. */
  private static final int BUSY_MESSAGES_PER_TICK = 8;

  private static final List<Channel> CHANNELS = List.of(Channel.values());

  final SessionState state;
  private final NodeContext context;
  private final ControlPlane plane;
  private final RunningClock clock;
  private final List<Link> links = new ArrayList<>();
  private final RoundTripEstimator estimator = new RoundTripEstimator();
  private final long startNanos;

  // Indexed by channel ordinal.
  private final long[] peerSentCounts = new long[2];
  private final long[] receiveProgress = new long[2];
  private final long[] lastProgressNanos = new long[2];

  private @Nullable Heartbeat newestHeartbeat;
  private long newestArrivalNanos;
  private long lastHeardNanos;
  private long lastTickNanos;
  private long lastNeededNanos;
  private long lastMessageCount;
  private long messagesPerTick;
  private long heartbeatCount;
  private int nextLinkIndex;
  private int nextMessageLinkIndex;
  private int ticksSinceHeartbeat;
  private PeerStatus peerStatus;
  private PeerInterest interest = PeerInterest.NONE;
  private boolean closed;

  ControlSession(
      NodeContext context, ControlPlane plane, RunningClock clock, SessionState state, int flags) {
    this.context = context;
    this.plane = plane;
    this.clock = clock;
    this.state = state;
    peerStatus = new PeerStatus(flags, ByteString.EMPTY);
    startNanos = clock.readNanos();
    lastHeardNanos = startNanos;
    lastTickNanos = startNanos;
    lastNeededNanos = startNanos;
    Arrays.fill(lastProgressNanos, startNanos);
    boolean sameRegion = state.peer.region().equals(context.localNode().region());
    for (int index = 0; index < (sameRegion ? 1 : CROSS_REGION_LINK_COUNT); index++) {
      links.add(new Link(context, ConnectionKind.CONTROL, state.id, index, this));
    }
  }

  void start(Connection connection, PeerInterest initialInterest) {
    interest = initialInterest;
    links.getFirst().adopt(connection);
    sendHeartbeat();
    Route route = state.dialedRoute;
    if (route != null) {
      links.subList(1, links.size()).forEach(link -> link.dial(route));
    }
  }

  void acceptJoin(Join join, Connection connection) {
    int index = join.getControlIndex();
    if (index < 0 || index >= links.size() || !state.admitsJoin(join, connection)) {
      connection.close();
      return;
    }
    if (links.get(index).isOpen()) {
      markDirect();
    }
    links.get(index).accept(connection);
  }

  /** Moves the control connections of a relayed session to the direct route. */
  void moveToDirect(Route route) {
    markDirect();
    links.forEach(link -> link.dial(route));
  }

  /** Returns whether the peer has started this session too. */
  boolean isConfirmed() {
    return newestHeartbeat != null;
  }

  boolean isPeerMissingRegion() {
    return newestHeartbeat != null && newestHeartbeat.getIsMissingRegion();
  }

  long getAgeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.readNanos() - startNanos);
  }

  void setInterest(PeerInterest newInterest) {
    if (interest != newInterest) {
      interest = newInterest;
      sendHeartbeat();
    }
  }

  /** Runs once per heartbeat interval. */
  void tick() {
    if (++ticksSinceHeartbeat >= (isSendingFast() ? 1 : SessionOptions.SLOW_INTERVAL_FACTOR)) {
      sendHeartbeat();
    }
    long now = clock.readNanos();
    for (Channel channel : CHANNELS) {
      checkProgress(channel, now);
    }
    if (lastHeardNanos > lastTickNanos) {
      long messageCount = state.receivedCounts.get(Channel.LIVE.ordinal());
      // The tick in which a fault begins has few messages, so the estimate falls slowly.
      messagesPerTick = Math.max(messagesPerTick * 9 / 10, messageCount - lastMessageCount);
      lastMessageCount = messageCount;
    }
    lastTickNanos = now;
    endIfIdle(now);
    long remainingNanos = getRemainingNanos(now);
    if (remainingNanos < toNanos(context.options().heartbeatIntervalMillis())) {
      context.controlLoop().scheduleNanos(Math.max(0, remainingNanos), this::checkTimeout);
    }
  }

  void sendHeartbeat() {
    ticksSinceHeartbeat = 0;
    long now = context.controlLoop().nanoTime();
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setSendNanos(now)
            .setWallClockMillis(context.controlLoop().currentTimeMillis())
            .setSequence(++heartbeatCount)
            .setFlags(plane.getLocalStatus().flags())
            .setHealthReport(plane.getLocalStatus().healthReport())
            .setIsMissingRegion(plane.isMissingRegion())
            .setRequestsFast(interest == PeerInterest.FAST)
            .setHasNoInterest(interest == PeerInterest.NONE)
            .setSendingFast(isSendingFast())
            .setLiveSentCount(state.sentCounts.get(Channel.LIVE.ordinal()))
            .setBulkSentCount(state.sentCounts.get(Channel.BULK.ordinal()));
    if (newestHeartbeat != null) {
      heartbeat.setEchoNanos(newestHeartbeat.getSendNanos());
      heartbeat.setEchoDelayNanos(now - newestArrivalNanos);
    }
    nextLinkIndex =
        sendFrame(PeerFrame.newBuilder().setHeartbeat(heartbeat).build(), nextLinkIndex);
  }

  /** Messages rotate separately, so that successive heartbeats still use different connections. */
  void sendMessage(PeerFrame frame) {
    nextMessageLinkIndex = sendFrame(frame, nextMessageLinkIndex);
  }

  /** Uses the first writable link from {@code startIndex}, and returns the index after it. */
  private int sendFrame(PeerFrame frame, int startIndex) {
    for (int index = startIndex; index < startIndex + links.size(); index++) {
      Link link = links.get(index % links.size());
      if (link.isOpen() && link.getQueuedBytes() < Connection.SMALL_FRAME_BYTES) {
        link.send(frame);
        return (index + 1) % links.size();
      }
    }
    return startIndex;
  }

  void close() {
    closed = true;
    links.forEach(Link::close);
  }

  @Override
  public void onConnectionJoined() {
    lastHeardNanos = clock.readNanos();
  }

  @Override
  public void onPeerFrame(PeerFrame frame) throws IOException {
    if (frame.hasControlMessage()) {
      plane.publishMessage(state, frame.getControlMessage());
      return;
    }
    PeerFrames.requireBody(frame, PeerFrame.BodyCase.HEARTBEAT);
    Heartbeat heartbeat = frame.getHeartbeat();
    lastHeardNanos = clock.readNanos();
    if (newestHeartbeat != null && heartbeat.getSequence() <= newestHeartbeat.getSequence()) {
      return;
    }
    newestHeartbeat = heartbeat;
    newestArrivalNanos = context.controlLoop().nanoTime();
    peerSentCounts[Channel.LIVE.ordinal()] = heartbeat.getLiveSentCount();
    peerSentCounts[Channel.BULK.ordinal()] = heartbeat.getBulkSentCount();
    long sample = newestArrivalNanos - heartbeat.getEchoNanos() - heartbeat.getEchoDelayNanos();
    if (heartbeat.hasEchoNanos() && sample > 0) {
      state.roundTripTime = estimator.addSample(sample);
    }
    // A heartbeat that has waited in the socket, as during a pause, shows a clock of the past.
    if (state.peerClockMillis == ClusterClock.UNKNOWN
        || (heartbeat.hasEchoNanos() && sample < toNanos(ClusterClock.TOLERANCE_MILLIS / 2))) {
      state.peerClockOffsetMillis =
          heartbeat.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(newestArrivalNanos);
    }
    state.peerClockMillis = heartbeat.getWallClockMillis();
    PeerStatus status = new PeerStatus(heartbeat.getFlags(), heartbeat.getHealthReport());
    if (!status.equals(peerStatus)) {
      peerStatus = status;
      plane.publishPeerStatus(state, status);
    }
  }

  @Override
  public void onFailure(String reason) {
    plane.endSession(state, reason);
  }

  private void markDirect() {
    if (state.relayed) {
      state.relayed = false;
      estimator.resetPath();
    }
  }

  private boolean isSendingFast() {
    return interest == PeerInterest.FAST
        || (newestHeartbeat != null && newestHeartbeat.getRequestsFast());
  }

  /** The short timeout applies only once the peer has confirmed that it sends at the fast rate. */
  boolean isReceivingFast() {
    return interest == PeerInterest.FAST
        && newestHeartbeat != null
        && newestHeartbeat.getSendingFast();
  }

  /** Returns the running time since the last heartbeat or live data. */
  long getSilenceNanos() {
    boolean dataArrived =
        state.getReceiveProgress(Channel.LIVE) != receiveProgress[Channel.LIVE.ordinal()];
    return dataArrived ? 0 : clock.readNanos() - lastHeardNanos;
  }

  /** Returns the longest silence that was normal at the traffic when the peer was last heard. */
  long getUsualSilenceNanos() {
    long intervalNanos = toNanos(context.options().heartbeatIntervalMillis());
    return messagesPerTick >= BUSY_MESSAGES_PER_TICK
        ? 0
        : intervalNanos / Math.max(1, messagesPerTick / 2);
  }

  private long getTimeoutMillis() {
    // The first heartbeat takes a whole round trip, which may exceed the short timeout.
    int factor = isReceivingFast() && !state.isTimeoutExtended ? 1 : SLOW_TIMEOUT_FACTOR;
    return context.options().heartbeatTimeoutMillis() * factor;
  }

  private long getRemainingNanos(long now) {
    return lastHeardNanos + toNanos(getTimeoutMillis()) - now;
  }

  private void checkTimeout() {
    if (!closed && getSilenceNanos() >= toNanos(getTimeoutMillis())) {
      state.hasTimedOut = true;
      plane.endSession(state, "no heartbeat for " + getTimeoutMillis() + " ms");
    }
  }

  private void endIfIdle(long now) {
    if (interest != PeerInterest.NONE
        || newestHeartbeat == null
        || !newestHeartbeat.getHasNoInterest()) {
      lastNeededNanos = now;
    } else if (now - lastNeededNanos > toNanos(IDLE_TIMEOUT_MILLIS)) {
      plane.endSession(state, "neither node has an interest in it");
    }
  }

  private void checkProgress(Channel channel, long now) {
    int index = channel.ordinal();
    long progress = state.getReceiveProgress(channel);
    boolean dataArrived = progress != receiveProgress[index];
    receiveProgress[index] = progress;
    if (dataArrived && channel == Channel.BULK) {
      lastNeededNanos = now;
    }
    if (dataArrived && channel == Channel.LIVE) {
      // Live data proves liveness too. Part of a message arrived no earlier than the last tick.
      long ageNanos = context.controlLoop().nanoTime() - state.liveArrivalNanos.get();
      lastHeardNanos = Math.max(lastHeardNanos, now - Math.clamp(ageNanos, 0, now - lastTickNanos));
    }
    long timeoutMillis = context.options().getStallTimeoutMillis(channel);
    if (dataArrived || peerSentCounts[index] <= state.receivedCounts.get(index)) {
      lastProgressNanos[index] = now;
    } else if (now - lastProgressNanos[index] > toNanos(timeoutMillis)) {
      plane.endSession(state, channel + " connection stalled for " + timeoutMillis + " ms");
    }
  }

  private static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
