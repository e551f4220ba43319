package io.stretchlog.replication.link;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.health.RoutingPolicy;
import io.stretchlog.replication.api.CompressionPolicy;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.congestion.BacklogShaper;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.replication.proto.DiskPosition;
import io.stretchlog.replication.proto.Fragment;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.RoundTripTime;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Batches the messages of all groups per peer, and admits a peer only after its {@link DiskCheck}.
 * Runs on the core loop, whose {@link GroupLinks} it is.
 */
public final class PeerLinks implements GroupLinks, SessionListener {
  /** The events that concern the whole node. */
  public interface NodeListener {
    /** {@code peer} has seen writes that this disk lacks. Called at most once. */
    void onDiskRolledBack(NodeInfo peer, DiskPosition seen);

    /** Nodes of both other regions have refused this disk. Called at most once. */
    void onDiskRefused();

    /** {@link PeerLinks#flush} has work. */
    void requestFlush();
  }

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Bounds the staleness of one peer's messages, whatever the heap. */
  private static final long MAX_OUTBOX_BYTES = 512L << 20;

  private final EventLoop loop;
  private final Transport transport;
  private final DiskHistory history;
  private final DiskCheck diskCheck;

  /** See {@link #isBacklogged}. The log drops these entries after seconds, but the queue cannot. */
  private final long raftBudgetBytes;

  /** Of all outboxes, with forwarded proposals. Beyond it the largest one's session ends. */
  private final long maxTotalBytes;

  private final NodeListener listener;
  private final LoopBridge coreBridge;
  private final LinkRouter router;
  private final CongestionMonitor congestion;
  private final Int2ObjectHashMap<Link> links = new Int2ObjectHashMap<>();
  private final List<Link> linksToFlush = new ArrayList<>();

  /** Includes every link with queued fragments. */
  private final Set<Link> fragmentingLinks = new LinkedHashSet<>();

  private final PeerBatchCodec codec = new PeerBatchCodec();

  private long totalBytes;
  private long totalRaftBytes;
  private @Nullable CompressionPolicy compression;
  private boolean isStopped;

  public PeerLinks(
      OwnerLoops loops,
      Transport transport,
      DiskHistory history,
      ReplicationOptions options,
      NodeHealth health,
      WriteAheadLog wal,
      NodeListener listener) {
    loop = loops.getCoreLoop();
    coreBridge = loops.getBridge(LoopTable.CORE_LOOP_INDEX);
    router = new LinkRouter(loops, transport, options.maxPendingProposalBytes() / 8);
    congestion =
        new CongestionMonitor(
            loop,
            transport.getLocalNode().nodeId(),
            new CongestionMonitor.Signals(
                this::findMaxRoundTripNanos,
                () -> findPathDelayNanos(health),
                wal::getPressure,
                nodeId -> health.getStatus(nodeId).isImpaired(),
                health::getLinkLoad));

    this.transport = transport;
    this.history = history;
    diskCheck =
        new DiskCheck(
            loop, transport, history, options.diskCheckTimeoutMillis(), links, new Handshakes());
    raftBudgetBytes = options.maxPendingProposalBytes() / 4;
    maxTotalBytes = options.maxPendingProposalBytes() + 2 * raftBudgetBytes;
    this.listener = listener;
  }

  /** Returns the links of the next loop. Call it for each loop, in order, before {@link #start}. */
  public GroupLinks addLoop(GroupLinks.Listener loopListener) {
    return router.addLoop(this, loopListener);
  }

  public void start() {
    transport.registerHandler(Service.REPLICATION, this::handleBatch);
    transport.addSessionListener(this);
    diskCheck.start();
    transport.getPeers().forEach(this::onSessionUp);
  }

  public CongestionMonitor getCongestionMonitor() {
    return congestion;
  }

  public long getQueuedBytes() {
    return totalBytes;
  }

  private long findMaxRoundTripNanos() {
    long maxNanos = 0;
    for (int nodeId : history.getPeerNodeIds()) {
      maxNanos = Math.max(maxNanos, transport.getRoundTripTime(nodeId).minNanos());
    }
    return maxNanos;
  }

  private long findPathDelayNanos(NodeHealth health) {
    long maxNanos = 0;
    for (int nodeId : history.getPeerNodeIds()) {
      if (RoutingPolicy.shouldCampaign(health.getStatus(nodeId))) {
        RoundTripTime roundTrip = transport.getRoundTripTime(nodeId);
        maxNanos = Math.max(maxNanos, roundTrip.recentNanos() - roundTrip.minNanos());
      }
    }
    return maxNanos;
  }

  /** Sends and delivers nothing from now on. */
  public void stop() {
    isStopped = true;
  }

  @Override
  public @Nullable NodeInfo findConnectedPeer(int nodeId) {
    Link link = links.get(nodeId);
    return link != null && link.isConnected() ? link.peer : null;
  }

  @Override
  public boolean hasAwaitedHello(int nodeId) {
    return isConnected(nodeId) || isFormerPeer(nodeId);
  }

  /** Thread-safe. */
  boolean isFormerPeer(int nodeId) {
    return history.isGroupPeer(nodeId);
  }

  /** Thread-safe. */
  long getRaftBudgetBytes() {
    return raftBudgetBytes;
  }

  @Override
  public void send(int nodeId, PeerMessage message) {
    Link link = links.get(nodeId);
    if (link != null && link.isConnected()) {
      shapeMessage(link, message);
    }
  }

  /** Queues a replica loop's messages, of which {@code raftBytes} are Raft's, in their session. */
  void sendMessages(Link link, List<PeerMessage> messages, long raftBytes) {
    if (isCurrent(link)) {
      for (int i = 0; i < messages.size(); i++) {
        shapeMessage(link, messages.get(i));
      }
      link.publishRaftBytes(raftBytes);
    }
  }

  private void shapeMessage(Link link, PeerMessage message) {
    BacklogShaper shaper = congestion.getShaper();
    if (message instanceof PeerMessage.Forward && shaper.isActive()) {
      shaper.enqueueSend(message.getMaxSize(), () -> enqueueIfCurrent(link, message));
    } else {
      enqueueMessage(link, message);
    }
  }

  private void enqueueIfCurrent(Link link, PeerMessage message) {
    if (isCurrent(link)) {
      enqueueMessage(link, message);
    }
  }

  /** No message may cross from one session into another. */
  private boolean isCurrent(Link link) {
    return link.equals(links.get(link.peer.nodeId()));
  }

  void endSession(Link link, String reason) {
    if (isCurrent(link)) {
      transport.endSession(link.peer.nodeId(), reason);
    }
  }

  private void enqueueMessage(Link link, PeerMessage message) {
    Link largest =
        totalBytes > maxTotalBytes
            ? Collections.max(links.values(), Comparator.comparingLong(each -> each.outboxBytes))
            : link;
    if (totalBytes > maxTotalBytes || link.outboxBytes > MAX_OUTBOX_BYTES) {
      transport.endSession(
          largest.peer.nodeId(), largest.outboxBytes + " bytes of replication messages are queued");
    }
    link.outbox.add(message);
    countQueuedBytes(link, message, 1);
    scheduleFlush(link);
  }

  private void countQueuedBytes(Link link, PeerMessage message, int sign) {
    long byteCount = (long) sign * message.getMaxSize();
    link.outboxBytes += byteCount;
    totalBytes += byteCount;
    if (message instanceof PeerMessage.Raft) {
      link.raftBytes += byteCount;
      totalRaftBytes += byteCount;
    }
  }

  @Override
  public boolean isBacklogged(int nodeId) {
    Link link = totalRaftBytes > raftBudgetBytes ? links.get(nodeId) : null;
    return link != null && link.raftBytes >= totalRaftBytes / links.size();
  }

  /** While the WAL waits for space, no peer is connected, but the transport keeps its sessions. */
  public void setOutOfSpace(boolean isOutOfSpace) {
    diskCheck.setOutOfSpace(isOutOfSpace);
  }

  @Override
  public void sendInChunks(int nodeId, LargeMessage message) {
    Link link = links.get(nodeId);
    if (link != null) {
      sendInChunks(link, coreBridge, message, message.getEstimatedBytes());
    }
  }

  void sendInChunks(Link link, LoopBridge owner, LargeMessage message, long estimatedBytes) {
    if (isCurrent(link) && !isStopped) {
      int nodeId = link.peer.nodeId();
      Function<PeerMessage, Payload> encoder =
          created ->
              codec.encodeBatch(
                  fillHeader(nodeId, PeerBatch.newBuilder()).build(), List.of(created));
      transport.sendInChunks(
          nodeId,
          Service.REPLICATION,
          new ChunkedPeerMessage(owner, message, estimatedBytes, encoder));
    }
  }

  public void flush() {
    for (Link link : linksToFlush) {
      link.isListed = false;
      while (!link.outbox.isEmpty() && transport.isWritable(link.peer.nodeId(), Channel.LIVE)) {
        List<PeerMessage> messages = new ArrayList<>();
        long remainingBytes = link.outboxBytes - MAX_BATCH_BYTES;
        while (!link.outbox.isEmpty() && link.outboxBytes > remainingBytes) {
          PeerMessage message = link.outbox.remove();
          if (!fragmentingLinks.isEmpty()) {
            cancelSupersededTransfers(link, message);
          }
          if (link.fragments.offerMessage(message)) {
            fragmentingLinks.add(link);
          } else {
            countQueuedBytes(link, message, -1);
            messages.add(message);
          }
        }
        sendBatch(link, PeerBatch.newBuilder(), messages);
      }
      sendFragments(link);
      link.publishRaftBytes(0);
    }
    linksToFlush.clear();
  }

  private void cancelSupersededTransfers(Link successorLink, PeerMessage successor) {
    fragmentingLinks.removeIf(link -> link.fragments.isEmpty());
    for (Link link : fragmentingLinks) {
      // Repeated attempts at the same leader must not keep a proposal from ever arriving.
      boolean canInterrupt =
          transport.getFeatureLevel() >= FeatureLevel.LEVEL_3
              && !(link.equals(successorLink) && successor instanceof PeerMessage.Forward);
      if (link.fragments.dropSupersededMessages(successor, canInterrupt)) {
        Fragment.Builder cancellation = Fragment.newBuilder().setIsCancellation(true);
        sendBatch(link, PeerBatch.newBuilder().setFragment(cancellation), List.of());
      }
      link.publishRaftBytes(0);
    }
  }

  /** Ignores the channel's writability, or a saturated link would never carry a fragment. */
  private void sendFragments(Link link) {
    while (!link.fragments.isEmpty() && isCurrent(link)) {
      Fragment fragment = link.fragments.pollFragment(loop.nanoTime());
      if (fragment == null) {
        return;
      }
      sendBatch(link, PeerBatch.newBuilder().setFragment(fragment), List.of());
    }
  }

  @Override
  public boolean isTransferringEntries(int nodeId, long groupId) {
    Link link = links.get(nodeId);
    return link != null && link.fragments.isTransferring(groupId, false);
  }

  @Override
  public boolean isTransferring(long groupId) {
    return links.values().stream().anyMatch(link -> link.isTransferring(groupId));
  }

  /** Sends this disk's position to the idle peers, so that any of them can detect a rollback. */
  public void announcePosition() {
    for (Link link : new ArrayList<>(links.values())) {
      int nodeId = link.peer.nodeId();
      if (link.isConnected()
          && history.hasUnsentPosition(nodeId)
          && transport.isWritable(nodeId, Channel.LIVE)) {
        sendBatch(link, PeerBatch.newBuilder(), List.of());
      }
    }
  }

  /** Sends the hellos and ready notices that have become possible. */
  public void advanceHandshakes() {
    diskCheck.advanceHandshakes();
  }

  @Override
  public void onSessionUp(NodeInfo peer) {
    links.put(
        peer.nodeId(), new Link(peer, (link, message) -> countQueuedBytes(link, message, -1)));
    diskCheck.onSessionUp(peer);
  }

  @Override
  public void onSessionDown(NodeInfo peer) {
    Link link = links.remove(peer.nodeId());
    if (link == null) {
      return;
    }
    fragmentingLinks.remove(link);
    link.outbox.clear();
    totalBytes -= link.outboxBytes;
    totalRaftBytes -= link.raftBytes;
    if (link.isConnected() && !isStopped) {
      reportConnectivity(peer.nodeId());
      router.reportDisconnection(link);
    }
  }

  @Override
  public void onWritable(NodeInfo peer, Channel channel) {
    Link link = links.get(peer.nodeId());
    if (link != null) {
      scheduleFlush(link);
    }
  }

  private void handleBatch(NodeInfo peer, Channel channel, ByteBuffer payload) throws IOException {
    Link link = links.get(peer.nodeId());
    if (isStopped || link == null) {
      return;
    }
    PeerBatchCodec.Batch decoded = codec.decodeBatch(payload);
    PeerBatch batch = decoded.header();
    if (!diskCheck.handleHandshake(link, batch) && link.isConnected()) {
      if (batch.getIsFragmentAck()) {
        link.fragments.onAcknowledged(loop.nanoTime());
        scheduleFlush(link);
      }
      List<PeerMessage> messages =
          batch.hasFragment() ? receiveFragment(link, batch.getFragment()) : decoded.messages();
      history.recordPeer(peer, batch.getBootId(), batch.getWalPosition(), hasRaftMessage(messages));
      congestion.recordPeerHeader(peer.nodeId(), peer.region(), batch);
      router.routeMessages(link, messages);
    }
  }

  /** Returns the message that {@code fragment} completes, if any. */
  private List<PeerMessage> receiveFragment(Link link, Fragment fragment) throws IOException {
    PeerMessage message = link.receiveFragment(fragment);
    if (!fragment.getIsCancellation()) {
      sendBatch(link, PeerBatch.newBuilder().setIsFragmentAck(true), List.of());
    }
    return message == null ? List.of() : List.of(message);
  }

  private static boolean hasRaftMessage(List<PeerMessage> messages) {
    for (PeerMessage message : messages) {
      if (message instanceof PeerMessage.Raft) {
        return true;
      }
    }
    return false;
  }

  private void reportConnectivity(int changedNodeId) {
    if (history.getPeerNodeIds().contains(changedNodeId)) {
      congestion.setConnected(history.getPeerNodeIds().stream().anyMatch(this::isConnected));
      congestion.setConnectedRegionCount(countConnectedRegions());
    }
  }

  private int countConnectedRegions() {
    return (int)
        links.values().stream()
            .filter(
                link -> link.isConnected() && history.getPeerNodeIds().contains(link.peer.nodeId()))
            .map(link -> link.peer.region())
            .filter(region -> !region.equals(transport.getLocalNode().region()))
            .distinct()
            .count();
  }

  private void scheduleFlush(Link link) {
    if (!link.isListed) {
      link.isListed = true;
      linksToFlush.add(link);
      listener.requestFlush();
    }
  }

  private PeerBatch.Builder fillHeader(int nodeId, PeerBatch.Builder batch) {
    congestion.fillHeader(batch);
    return batch.setBootId(history.getBootId()).setWalPosition(history.recordSentPosition(nodeId));
  }

  private void sendBatch(Link link, PeerBatch.Builder batch, List<PeerMessage> messages) {
    if (!isStopped) {
      if (link.isConnected()) {
        fillHeader(link.peer.nodeId(), batch);
      }
      transport.send(
          link.peer.nodeId(),
          Channel.LIVE,
          Service.REPLICATION,
          codec.encodeBatch(batch.build(), messages, mayCompress(link) ? compression : null));
    }
  }

  /** Without a policy, as on a controller, whose log holds credentials, nothing is compressed. */
  public void setCompressionPolicy(CompressionPolicy policy) {
    compression = policy;
  }

  private boolean mayCompress(Link link) {
    return transport.getFeatureLevel() >= FeatureLevel.LEVEL_2
        && !link.peer.region().equals(transport.getLocalNode().region());
  }

  private final class Handshakes implements DiskCheck.Owner {
    @Override
    public boolean isStopped() {
      return isStopped;
    }

    @Override
    public void sendHandshake(Link link, PeerBatch.Builder batch) {
      sendBatch(link, batch, List.of());
    }

    @Override
    public void notifyIfConnected(Link link) {
      if (link.isConnected()) {
        reportConnectivity(link.peer.nodeId());
        sendBatch(link, PeerBatch.newBuilder(), List.of());
        router.reportConnection(link);
      }
    }

    @Override
    public void onDiskRolledBack(NodeInfo peer, DiskPosition seen) {
      stop();
      listener.onDiskRolledBack(peer, seen);
    }

    @Override
    public void onDiskRefused() {
      stop();
      listener.onDiskRefused();
    }
  }
}
