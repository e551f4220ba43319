package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.pinning.proto.PinUpdate;
import io.stretchlog.kafka.pinning.proto.PinUpdateAck;
import io.stretchlog.kafka.pinning.proto.RelayedPins;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.RpcCallback;
import io.stretchlog.transport.RpcFailure;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.MutableInteger;

/** {@link PinExchange} on the sessions that client routing keeps within a region. */
public final class PeerPinExchange implements PinExchange {
  /** A broker that is silent for this long moves no clients, and reads the update first. */
  private static final long ACK_TIMEOUT_MILLIS = 500;

  /** A broker learns within this time after its absence of the sessions that ended during it. */
  private static final long RESUMPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Transport transport;
  private final LongSupplier lastAbsenceNanos;
  private final Rpc<PinUpdate, PinUpdateAck> rpc;
  private final Map<Long, Integer> connectionCountsByKey = new HashMap<>();
  private final Map<Integer, BrokerPins> pinsByNodeId = new ConcurrentSkipListMap<>();

  /** The peers that have published pins, which no controller does. */
  private final Set<Integer> brokerIds = new HashSet<>();

  /** The brokers whose present session has carried a snapshot. */
  private final Set<Integer> subscriberIds = new HashSet<>();

  /** The brokers that have not acknowledged their last update in time. */
  private final Set<Integer> unresponsiveIds = new HashSet<>();

  private PinUpdate.Mode mode = PinUpdate.Mode.SERVING;

  /** {@code lastAbsenceNanos} returns the last time at which this broker was paused or cut off. */
  public PeerPinExchange(EventLoop loop, Transport transport, LongSupplier lastAbsenceNanos) {
    this.lastAbsenceNanos = lastAbsenceNanos;
    this.loop = loop;
    this.transport = transport;
    rpc =
        new Rpc<>(
            loop, transport, Service.PRODUCER_PINS, PinUpdate.parser(), PinUpdateAck.parser());
    rpc.setHandler((peer, update, responder) -> {
      if (update.getRelayedPinsCount() > 0) {
        update.getRelayedPinsList().forEach(this::adoptPins);
      } else {
        brokerIds.add(peer.nodeId());
        applyUpdate(peer.nodeId(), update);
      }
      responder.accept(PinUpdateAck.getDefaultInstance());
    });
    transport.addSessionListener(new SessionEvents());
  }

  @Override
  public boolean isEnabled() {
    return transport.getFeatureLevel() >= FeatureLevel.LEVEL_2;
  }

  @Override
  public void announceKey(long clientKey, Runnable task) {
    connectionCountsByKey.merge(clientKey, 1, Integer::sum);
    publishUpdate(PinUpdate.newBuilder().addAddedKeys(clientKey), task);
  }

  @Override
  public void withdrawKey(long clientKey) {
    if (connectionCountsByKey.merge(clientKey, -1, Integer::sum) == 0) {
      connectionCountsByKey.remove(clientKey);
      publishUpdate(PinUpdate.newBuilder().addRemovedKeys(clientKey), () -> {});
    }
  }

  @Override
  public void publishMode(PinUpdate.Mode newMode, boolean renewsLease) {
    mode = newMode;
    publishUpdate(PinUpdate.newBuilder().setRenewsLease(renewsLease), () -> {});
  }

  @Override
  public Map<Integer, BrokerPins> getPinsByNodeId() {
    return pinsByNodeId;
  }

  private void applyUpdate(int nodeId, PinUpdate update) {
    pinsByNodeId
        .computeIfAbsent(nodeId, _ -> new BrokerPins(loop.nanoTime()))
        .applyUpdate(update, loop.nanoTime());
  }

  private void adoptPins(RelayedPins copy) {
    BrokerPins known = pinsByNodeId.get(copy.getNodeId());
    if (known == null || known.isSupersededBy(copy, loop.nanoTime())) {
      pinsByNodeId.put(copy.getNodeId(), new BrokerPins(copy, loop.nanoTime()));
    }
  }

  /**
   * A new process would otherwise move the producers of a broker that is paused since its start.
   */
  private void relayPins(int receiverId) {
    PinUpdate.Builder update = PinUpdate.newBuilder();
    pinsByNodeId.forEach((nodeId, pins) -> {
      RelayedPins copy = nodeId == receiverId ? null : pins.encodeForRelay(nodeId, loop.nanoTime());
      if (copy != null) {
        update.addRelayedPins(copy);
      }
    });
    if (update.getRelayedPinsCount() > 0) {
      callPeer(receiverId, update.build(), () -> {});
    }
  }

  private void publishUpdate(PinUpdate.Builder builder, Runnable onAcknowledged) {
    PinUpdate update = builder.setMode(mode).build();
    NodeInfo self = transport.getLocalNode();
    applyUpdate(self.nodeId(), update);
    MutableInteger pendingCount = new MutableInteger(1);
    Runnable finishPart =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onAcknowledged.run();
          }
        };
    for (NodeInfo peer : transport.getPeers()) {
      int nodeId = peer.nodeId();
      boolean isGateway =
          peer.region().equals(self.region())
              && (transport.getPeerFlags(nodeId) & PeerFlags.SERVING_CLIENTS) != 0;
      if (!isGateway || !isEnabled()) {
        subscriberIds.remove(nodeId);
      } else if (unresponsiveIds.contains(nodeId)) {
        sendUpdate(nodeId, update, () -> {});
      } else {
        pendingCount.increment();
        sendUpdate(nodeId, update, finishPart);
      }
    }
    finishPart.run();
  }

  private void sendUpdate(int nodeId, PinUpdate update, Runnable onFinished) {
    boolean isNewSubscriber = subscriberIds.add(nodeId);
    if (isNewSubscriber) {
      // The copies that it got at the start of the session have aged since.
      relayPins(nodeId);
    }
    callPeer(nodeId, isNewSubscriber ? createSnapshot(update) : update, onFinished);
  }

  private void callPeer(int nodeId, PinUpdate update, Runnable onFinished) {
    rpc.call(
        nodeId,
        Channel.LIVE,
        update,
        ACK_TIMEOUT_MILLIS,
        new RpcCallback<>() {
          @Override
          public void onResponse(PinUpdateAck ack) {
            unresponsiveIds.remove(nodeId);
            onFinished.run();
          }

          @Override
          public void onFailure(RpcFailure failure) {
            if (failure == RpcFailure.TIMEOUT) {
              unresponsiveIds.add(nodeId);
            }
            onFinished.run();
          }
        });
  }

  private PinUpdate createSnapshot(PinUpdate update) {
    return update.toBuilder()
        .clearAddedKeys()
        .setIsSnapshot(true)
        .addAllAddedKeys(connectionCountsByKey.keySet())
        .build();
  }

  /** Returns whether a third broker has renewed its lease for as long as broker {@code nodeId}. */
  private boolean hasWitness(int nodeId, BrokerPins pins) {
    int selfId = transport.getLocalNode().nodeId();
    return pinsByNodeId.entrySet().stream()
        .filter(entry -> entry.getKey() != nodeId && entry.getKey() != selfId)
        .anyMatch(
            entry -> pins.getExpiryNanos() - entry.getValue().getExpiryNanos() < RESUMPTION_NANOS);
  }

  private final class SessionEvents implements SessionListener {
    private final Set<Integer> timedOutIds = new HashSet<>();

    /** A starting broker needs the pins before its first Metadata response. */
    @Override
    public void onSessionUp(NodeInfo peer) {
      if (isEnabled() && brokerIds.contains(peer.nodeId())) {
        relayPins(peer.nodeId());
      }
    }

    @Override
    public void onHeartbeatTimeout(NodeInfo peer) {
      timedOutIds.add(peer.nodeId());
    }

    @Override
    public void onSessionDown(NodeInfo peer) {
      int nodeId = peer.nodeId();
      subscriberIds.remove(nodeId);
      boolean wasSilent = timedOutIds.remove(nodeId) | unresponsiveIds.remove(nodeId);
      BrokerPins pins = pinsByNodeId.get(nodeId);
      if (pins == null) {
        return;
      }
      if (!wasSilent && pins.getMode() == PinUpdate.Mode.DRAINING) {
        pinsByNodeId.remove(nodeId);
      } else if (loop.nanoTime() - lastAbsenceNanos.getAsLong() < RESUMPTION_NANOS) {
        // Any peer closes its session with an absent broker, so only a witness knows its state.
        pins.markStale();
        if (!hasWitness(nodeId, pins)) {
          pins.assumeRenewal(loop.nanoTime());
        }
      } else if (!wasSilent) {
        // A broker with a stalled disk closes its sessions too, and may still answer its clients.
        pins.recordSessionClose(loop.nanoTime());
      }
    }
  }
}
