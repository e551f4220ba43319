package io.stretchlog.health;

import io.stretchlog.health.proto.HealthProbe;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/** Sends and answers the probes, which take the path of writes. Confined to the core loop. */
final class Prober {
  private static final HealthProbe PROBE = HealthProbe.getDefaultInstance();
  private static final HealthProbe RESPONSE = HealthProbe.newBuilder().setIsResponse(true).build();

  /** More accused peers take turns, so that checking them adds no load that accuses others. */
  private static final int MAX_IDLE_PROBES_PER_TICK = 6;

  private final Transport transport;
  private final HealthTimeouts timeouts;
  private final PeerMonitors peers;
  private final LoopWatcher otherLoops;
  private final LongSupplier clock;
  private long lastRingProbeNanos;
  private long tickCount;
  private ObjLongConsumer<NodeInfo> roundTripObserver = (_, _) -> {};

  /** {@code clock} returns the time that the peers' monitors use, in nanoseconds. */
  Prober(
      Transport transport,
      HealthTimeouts timeouts,
      PeerMonitors peers,
      LoopWatcher otherLoops,
      LongSupplier clock) {
    this.transport = transport;
    this.timeouts = timeouts;
    this.peers = peers;
    this.otherLoops = otherLoops;
    this.clock = clock;
    transport.registerHandler(Service.HEALTH_PROBE, HealthProbe.parser(), this::handleProbe);
  }

  void setRoundTripObserver(ObjLongConsumer<NodeInfo> observer) {
    roundTripObserver = observer;
  }

  /** Call it once per tick. Only a broker that serves clients probes its own region. */
  void sendProbes(boolean isServingClients, long nowNanos) {
    int accusedCount = (int) peers.getAll().stream().filter(this::isIdleAndAccused).count();
    int period = Math.ceilDiv(accusedCount, MAX_IDLE_PROBES_PER_TICK);
    int accusedIndex = 0;
    tickCount++;
    for (PeerMonitor peer : peers.getAll()) {
      if (peer.isActive || (isIdleAndAccused(peer) && (tickCount + accusedIndex++) % period == 0)) {
        sendProbe(peer, nowNanos);
      }
    }
    if (isServingClients && nowNanos - lastRingProbeNanos > timeouts.idleTickNanos() * 3 / 4) {
      lastRingProbeNanos = nowNanos;
      peers.listRingSuccessors(nowNanos).forEach(peer -> sendProbe(peer, nowNanos));
    }
  }

  private boolean isIdleAndAccused(PeerMonitor peer) {
    return !peer.isActive && peer.isAccused() && !peers.isLocal(peer);
  }

  private void sendProbe(PeerMonitor peer, long nowNanos) {
    if (transport.send(peer.nodeId, Channel.LIVE, Service.HEALTH_PROBE, PROBE)) {
      peer.onProbeSent(transport.getLiveTraffic(peer.nodeId).sentBytes(), nowNanos);
    }
  }

  private void handleProbe(NodeInfo peer, HealthProbe probe) {
    if (probe.getIsResponse()) {
      long roundTripNanos = peers.getOrCreate(peer).onProbeResponse(clock.getAsLong());
      if (roundTripNanos >= 0) {
        roundTripObserver.accept(peer, roundTripNanos);
      }
    } else {
      otherLoops.respondWhenCaughtUp(
          peer.nodeId(),
          () -> transport.send(peer.nodeId(), Channel.LIVE, Service.HEALTH_PROBE, RESPONSE));
    }
  }
}
