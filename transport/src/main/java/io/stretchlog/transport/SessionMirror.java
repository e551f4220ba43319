package io.stretchlog.transport;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the transport's sessions for another loop. Session events arrive in order with the
 * bridge's other messages; round trips and load levels are up to a second old.
 */
public final class SessionMirror implements SessionView {
  private static final long REFRESH_INTERVAL_MILLIS = 1_000;

  private record PeerState(NodeInfo peer, int flags, RoundTripTime roundTripTime) {}

  private final Transport transport;
  private final LoopBridge bridge;
  private final Int2ObjectHashMap<PeerState> peers = new Int2ObjectHashMap<>();
  private final List<SessionListener> listeners = new ArrayList<>();

  private SessionMirror(Transport transport, LoopBridge bridge) {
    this.transport = transport;
    this.bridge = bridge;
  }

  /** Returns the view for the owner of {@code bridge}. Call it on the core loop. */
  public static SessionView createView(Transport transport, LoopBridge bridge) {
    if (bridge.isDirect()) {
      return transport;
    }
    SessionMirror mirror = new SessionMirror(transport, bridge);
    Publisher publisher = mirror.new Publisher();
    transport.addSessionListener(publisher);
    publisher.refreshPeriodically();
    return mirror;
  }

  @Override
  public NodeInfo getLocalNode() {
    return transport.getLocalNode();
  }

  @Override
  public int getFeatureLevel() {
    return transport.getFeatureLevel();
  }

  @Override
  public void addSessionListener(SessionListener listener) {
    listeners.add(listener);
  }

  @Override
  public @Nullable NodeInfo getPeer(int nodeId) {
    PeerState state = findState(nodeId);
    return state == null ? null : state.peer();
  }

  @Override
  public int getPeerFlags(int nodeId) {
    PeerState state = findState(nodeId);
    return state == null ? 0 : state.flags();
  }

  @Override
  public RoundTripTime getRoundTripTime(int nodeId) {
    PeerState state = findState(nodeId);
    return state == null ? RoundTripTime.UNKNOWN : state.roundTripTime();
  }

  private @Nullable PeerState findState(int nodeId) {
    bridge.getOwnerLoop().assertInEventLoop();
    return peers.get(nodeId);
  }

  /** Runs on the core loop. */
  private final class Publisher implements SessionListener {
    @Override
    public void onSessionUp(NodeInfo peer) {
      publishState(peer);
      bridge.runOnOwner(() -> listeners.forEach(listener -> listener.onSessionUp(peer)));
    }

    @Override
    public void onSessionDown(NodeInfo peer) {
      bridge.runOnOwner(() -> {
        peers.remove(peer.nodeId());
        listeners.forEach(listener -> listener.onSessionDown(peer));
      });
    }

    @Override
    public void onStatusChanged(NodeInfo peer) {
      publishState(peer);
      bridge.runOnOwner(() -> listeners.forEach(listener -> listener.onStatusChanged(peer)));
    }

    void refreshPeriodically() {
      bridge.getCoreLoop().scheduleAligned(REFRESH_INTERVAL_MILLIS, this::refreshPeriodically);
      transport.getPeers().forEach(this::publishState);
    }

    private void publishState(NodeInfo peer) {
      int nodeId = peer.nodeId();
      PeerState state =
          new PeerState(peer, transport.getPeerFlags(nodeId), transport.getRoundTripTime(nodeId));
      bridge.runOnOwner(() -> peers.put(nodeId, state));
    }
  }
}
