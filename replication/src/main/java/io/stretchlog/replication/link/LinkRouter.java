package io.stretchlog.replication.link;

import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Passes each peer message to the loop that owns its group, and each session event to all loops, in
 * one order per loop. Runs on the core loop.
 */
final class LinkRouter {
  /** The messages of one frame for one replica loop. */
  private static final class Delivery {
    final List<PeerMessage> messages = new ArrayList<>();
    long sizeBytes;
  }

  /** Reading stops if this many bytes have waited for {@link #MAX_INBOX_DELAY_NANOS}. */
  private static final long MIN_DELAYED_BYTES = 256 << 10;

  /**
   * A longer queue belongs in the sockets, where the senders see it. In an inbox it would delay the
   * loop's other tasks, so that a busy loop would count as stalled.
   */
  private static final long MAX_INBOX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final OwnerLoops loops;
  private final LoopTable table;
  private final Transport transport;
  private final long maxUnhandledBytes;

  /** By loop index, minus one. */
  private final List<ReplicaLoopLinks> replicaLinks = new ArrayList<>();

  /** By loop index, minus one: when each unhandled delivery was posted. */
  private final List<LongArrayQueue> postNanosByLoop = new ArrayList<>();

  private GroupLinks.@Nullable Listener coreListener;
  private long unhandledBytes;
  private boolean isReadingPaused;

  /** Above {@code maxUnhandledBytes} in the loops' inboxes, the live channels are not read. */
  LinkRouter(OwnerLoops loops, Transport transport, long maxUnhandledBytes) {
    this.loops = loops;
    this.transport = transport;
    this.maxUnhandledBytes = maxUnhandledBytes;
    table = loops.getTable();
  }

  /** Call it once for each loop, in the order of their indexes. */
  GroupLinks addLoop(PeerLinks coreLinks, GroupLinks.Listener listener) {
    if (coreListener == null) {
      coreListener = listener;
      return coreLinks;
    }
    LoopBridge bridge = loops.getBridge(replicaLinks.size() + 1);
    replicaLinks.add(new ReplicaLoopLinks(coreLinks, bridge, listener));
    postNanosByLoop.add(new LongArrayQueue());
    return replicaLinks.getLast();
  }

  void reportConnection(Link link) {
    getCoreListener().onPeerConnected(link.peer.nodeId());
    runOnReplicaLoops(links -> links.onConnected(link));
  }

  void reportDisconnection(Link link) {
    getCoreListener().onPeerDisconnected(link.peer.nodeId());
    runOnReplicaLoops(links -> links.onDisconnected(link));
  }

  void routeMessages(Link link, List<PeerMessage> messages) throws IOException {
    @Nullable Delivery[] deliveries = new Delivery[replicaLinks.size()];
    for (int i = 0; i < messages.size(); i++) {
      PeerMessage message = messages.get(i);
      int loopIndex = table.getLoopIndex(message.groupId());
      if (loopIndex == LoopTable.CORE_LOOP_INDEX) {
        getCoreListener().onMessage(link.peer, message);
        continue;
      }
      Delivery delivery = deliveries[loopIndex - 1];
      if (delivery == null) {
        delivery = new Delivery();
        deliveries[loopIndex - 1] = delivery;
      }
      delivery.messages.add(message);
      delivery.sizeBytes += message.getMaxSize();
    }
    for (int index = 0; index < deliveries.length; index++) {
      Delivery delivery = deliveries[index];
      if (delivery != null) {
        postDelivery(index + 1, link, delivery);
      }
    }
  }

  private void postDelivery(int loopIndex, Link link, Delivery delivery) {
    LoopBridge bridge = loops.getBridge(loopIndex);
    ReplicaLoopLinks links = replicaLinks.get(loopIndex - 1);
    LongArrayQueue postNanos = postNanosByLoop.get(loopIndex - 1);
    postNanos.addLong(loops.getCoreLoop().nanoTime());
    addUnhandledBytes(delivery.sizeBytes);
    bridge.runOnOwner(() -> {
      links.deliverMessages(link, delivery.messages);
      bridge.runOnCore(() -> {
        postNanos.removeLong();
        addUnhandledBytes(-delivery.sizeBytes);
      });
    });
  }

  /** The peers' outboxes then fill as they do behind a saturated single loop. */
  private void addUnhandledBytes(long byteCount) {
    unhandledBytes += byteCount;
    long limitBytes =
        unhandledBytes > MIN_DELAYED_BYTES / 2 && hasDelayedInbox()
            ? Math.min(MIN_DELAYED_BYTES, maxUnhandledBytes)
            : maxUnhandledBytes;
    boolean shouldPause = unhandledBytes > limitBytes / (isReadingPaused ? 2 : 1);
    if (shouldPause != isReadingPaused) {
      isReadingPaused = shouldPause;
      transport.setLiveReadingPaused(shouldPause);
    }
  }

  private boolean hasDelayedInbox() {
    long nowNanos = loops.getCoreLoop().nanoTime();
    return postNanosByLoop.stream()
        .anyMatch(queue -> !queue.isEmpty() && nowNanos - queue.peekLong() > MAX_INBOX_DELAY_NANOS);
  }

  private void runOnReplicaLoops(Consumer<ReplicaLoopLinks> task) {
    for (int index = 0; index < replicaLinks.size(); index++) {
      ReplicaLoopLinks links = replicaLinks.get(index);
      loops.getBridge(index + 1).runOnOwner(() -> task.accept(links));
    }
  }

  private GroupLinks.Listener getCoreListener() {
    return Objects.requireNonNull(coreListener, "the core loop has not been added");
  }
}
