package io.stretchlog.transport.session;

import com.google.protobuf.ByteString;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.MessageHandler;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.TransportStats;
import io.stretchlog.transport.proto.ControlMessage;
import io.stretchlog.transport.proto.PeerFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The core loop's sessions, and the listeners and handlers that observe them. */
final class DataPlane {
  private static final Logger LOG = LoggerFactory.getLogger(DataPlane.class);

  private final NodeContext context;
  private final Int2ObjectHashMap<DataSession> sessions = new Int2ObjectHashMap<>();
  private final List<SessionListener> listeners = new CopyOnWriteArrayList<>();
  private final Map<Service, MessageHandler> handlers = new EnumMap<>(Service.class);
  private long startedSessionCount;
  private long endedSessionCount;
  private long sentMessageCount;
  private long receivedMessageCount;
  private long liveSentBytes;
  private long bulkSentBytes;
  private long crossRegionSentBytes;
  private long receivedBytes;
  private boolean isLiveReadingPaused;
  private boolean stopped;

  DataPlane(NodeContext context) {
    this.context = context;
  }

  void addListener(SessionListener listener) {
    listeners.add(listener);
  }

  void registerHandler(Service service, MessageHandler handler) {
    if (handlers.putIfAbsent(service, handler) != null) {
      throw new IllegalStateException("service " + service + " already has a handler");
    }
  }

  /** Returns the session that upper layers see as up. */
  @Nullable DataSession findVisible(int nodeId) {
    DataSession session = sessions.get(nodeId);
    return session != null && session.isVisible() ? session : null;
  }

  List<SessionState> listVisible() {
    List<SessionState> states = new ArrayList<>();
    for (DataSession session : sessions.values()) {
      if (session.isVisible()) {
        states.add(session.state);
      }
    }
    states.sort(Comparator.comparingInt(state -> state.peer.nodeId()));
    return states;
  }

  boolean send(int nodeId, Channel channel, Service service, Payload payload) {
    DataSession session = sessions.get(nodeId);
    if (session == null || !session.send(channel, service, payload)) {
      return false;
    }
    int size = payload.getSize();
    sentMessageCount++;
    if (channel == Channel.LIVE) {
      liveSentBytes += size;
    } else {
      bulkSentBytes += size;
    }
    if (!session.state.peer.region().equals(context.localNode().region())) {
      crossRegionSentBytes += size;
    }
    return true;
  }

  void acceptConnection(Channel channel, Connection connection) {
    new Handshake(
        context.coreLoop(),
        connection,
        (handshake, frame) -> {
          PeerFrames.requireBody(frame, PeerFrame.BodyCase.JOIN);
          DataSession session = sessions.get(frame.getJoin().getNodeId());
          if (session == null || !session.state.admitsJoin(frame.getJoin(), connection)) {
            throw new IOException("join without a session");
          }
          session.acceptJoin(channel, handshake.detach());
        });
  }

  /**
   * Starts to connect the live channel of a session that the control loop has agreed on.
   *
   * @param onEnd tells the control loop that the session has ended here
   */
  void startSession(SessionState state, int peerFlags, Consumer<String> onEnd) {
    if (stopped) {
      return;
    }
    DataSession session = new DataSession(context, this, state, onEnd);
    session.peerStatus = new PeerStatus(peerFlags, ByteString.EMPTY);
    if (sessions.put(state.peer.nodeId(), session) != null) {
      throw new IllegalStateException("two sessions with node " + state.peer.nodeId());
    }
    session.setLiveReadingPaused(isLiveReadingPaused);
    session.start();
  }

  void setLiveReadingPaused(boolean isPaused) {
    isLiveReadingPaused = isPaused;
    sessions.values().forEach(session -> session.setLiveReadingPaused(isPaused));
  }

  void endSession(SessionState state, String reason) {
    DataSession session = findCurrent(state);
    if (session == null) {
      return;
    }
    boolean wasVisible = session.isVisible();
    sessions.remove(state.peer.nodeId());
    session.close(reason);
    if (wasVisible) {
      endedSessionCount++;
      LOG.info(
          "Node {} lost its session with {}: {}", context.nodeId(), state.peer.address(), reason);
      if (state.hasTimedOut) {
        listeners.forEach(listener -> listener.onHeartbeatTimeout(state.peer));
      }
      listeners.forEach(listener -> listener.onSessionDown(state.peer));
    }
  }

  /** Ends all sessions without relying on the control loop, which may have stopped already. */
  void stop() {
    stopped = true;
    for (DataSession session : List.copyOf(sessions.values())) {
      endSession(session.state, "the transport was stopped");
    }
  }

  void setPeerStatus(SessionState state, PeerStatus status) {
    DataSession session = findCurrent(state);
    if (session != null) {
      boolean isUrgent = status.differsUrgentlyFrom(session.peerStatus);
      session.peerStatus = status;
      if (session.isVisible() && isUrgent) {
        listeners.forEach(listener -> listener.onStatusChanged(state.peer));
      }
    }
  }

  void moveToRoute(SessionState state, Route route) {
    DataSession session = findCurrent(state);
    if (session != null) {
      session.moveToRoute(route);
    }
  }

  void announceUp(SessionState state) {
    startedSessionCount++;
    String path = state.relayed ? "relayed" : "direct";
    LOG.info("Node {} has a {} session with {}", context.nodeId(), path, state.peer.address());
    listeners.forEach(listener -> listener.onSessionUp(state.peer));
  }

  void announceWritable(NodeInfo peer, Channel channel) {
    listeners.forEach(listener -> listener.onWritable(peer, channel));
  }

  void deliverMessage(NodeInfo peer, Channel channel, int serviceId, ByteBuffer payload)
      throws IOException {
    receivedMessageCount++;
    receivedBytes += payload.remaining();
    dispatchMessage(peer, channel, serviceId, payload);
  }

  void deliverControlMessage(SessionState state, ControlMessage message) {
    DataSession session = findCurrent(state);
    if (session == null) {
      return;
    }
    try {
      dispatchMessage(
          state.peer,
          Channel.LIVE,
          message.getServiceId(),
          message.getPayload().asReadOnlyByteBuffer());
    } catch (IOException e) {
      endSession(state, "malformed control message: " + e.getMessage());
    }
  }

  void dispatchMessage(NodeInfo peer, Channel channel, int serviceId, ByteBuffer payload)
      throws IOException {
    Service service = Service.findById(serviceId);
    MessageHandler handler = service == null ? null : handlers.get(service);
    if (handler != null) {
      handler.onMessage(peer, channel, payload);
    }
  }

  TransportStats getStats() {
    List<SessionState> states = listVisible();
    return new TransportStats(
        states.size(),
        (int) states.stream().filter(state -> state.relayed).count(),
        startedSessionCount,
        endedSessionCount,
        sentMessageCount,
        receivedMessageCount,
        liveSentBytes,
        bulkSentBytes,
        crossRegionSentBytes,
        receivedBytes);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable DataSession findCurrent(SessionState state) {
    DataSession session = sessions.get(state.peer.nodeId());
    return session != null && session.state == state ? session : null;
  }
}
