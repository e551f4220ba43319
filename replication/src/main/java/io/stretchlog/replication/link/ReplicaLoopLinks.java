package io.stretchlog.replication.link;

import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PublicationStage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GroupLinks} of a replica loop: its copy of the connected sessions, and the messages
 * that it has sent in the current batch. Confined to that loop.
 */
final class ReplicaLoopLinks implements GroupLinks {
  private static final long UNKNOWN = -1;

  private static final class Session {
    final Link link;
    List<PeerMessage> unpostedMessages = new ArrayList<>();
    long unpostedRaftBytes;
    boolean hasMalformedMessage;

    Session(Link link) {
      this.link = link;
    }
  }

  private final PeerLinks coreLinks;
  private final LoopBridge bridge;
  private final Listener listener;
  private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();
  private final List<Session> sessionsToPost = new ArrayList<>();
  private final Runnable endBatchTask = this::endBatch;

  /** The sum of {@link Link#sharedRaftBytes}, read at most once per batch. */
  private long sharedRaftBytes = UNKNOWN;

  private long unpostedRaftBytes;
  private boolean isBatchOpen;

  ReplicaLoopLinks(PeerLinks coreLinks, LoopBridge bridge, Listener listener) {
    this.coreLinks = coreLinks;
    this.bridge = bridge;
    this.listener = listener;
  }

  void onConnected(Link link) {
    sessions.computeIfAbsent(link.peer.nodeId(), _ -> new Session(link));
    listener.onPeerConnected(link.peer.nodeId());
  }

  void onDisconnected(Link link) {
    sessions.remove(link.peer.nodeId());
    listener.onPeerDisconnected(link.peer.nodeId());
  }

  /** After a malformed message, the rest of the session is dropped: it would have a hole. */
  void deliverMessages(Link link, List<PeerMessage> messages) {
    Session session = Objects.requireNonNull(sessions.get(link.peer.nodeId()));
    try {
      for (int i = 0; i < messages.size() && !session.hasMalformedMessage; i++) {
        listener.onMessage(link.peer, messages.get(i));
      }
    } catch (IOException e) {
      session.hasMalformedMessage = true;
      bridge.runOnCore(() -> coreLinks.endSession(link, "malformed message: " + e.getMessage()));
    }
  }

  @Override
  public @Nullable NodeInfo findConnectedPeer(int nodeId) {
    Session session = sessions.get(nodeId);
    return session == null ? null : session.link.peer;
  }

  @Override
  public boolean hasAwaitedHello(int nodeId) {
    return isConnected(nodeId) || coreLinks.isFormerPeer(nodeId);
  }

  @Override
  public void send(int nodeId, PeerMessage message) {
    bridge.getOwnerLoop().assertInEventLoop();
    Session session = sessions.get(nodeId);
    if (session == null) {
      return;
    }
    if (session.unpostedMessages.isEmpty()) {
      sessionsToPost.add(session);
      openBatch();
    }
    session.unpostedMessages.add(message);
    if (message instanceof PeerMessage.Raft) {
      int sizeBytes = message.getMaxSize();
      session.unpostedRaftBytes += sizeBytes;
      unpostedRaftBytes += sizeBytes;
    }
  }

  @Override
  public void sendInChunks(int nodeId, LargeMessage message) {
    Session session = sessions.get(nodeId);
    if (session != null) {
      long estimatedBytes = message.getEstimatedBytes();
      bridge.runOnCore(() -> coreLinks.sendInChunks(session.link, bridge, message, estimatedBytes));
    }
  }

  @Override
  public boolean isBacklogged(int nodeId) {
    if (sharedRaftBytes == UNKNOWN) {
      sharedRaftBytes = 0;
      sessions.values().forEach(each -> sharedRaftBytes += each.link.sharedRaftBytes.get());
      openBatch();
    }
    long totalBytes = sharedRaftBytes + unpostedRaftBytes;
    Session session = totalBytes > coreLinks.getRaftBudgetBytes() ? sessions.get(nodeId) : null;
    return session != null
        && session.link.sharedRaftBytes.get() + session.unpostedRaftBytes
            >= totalBytes / sessions.size();
  }

  @Override
  public boolean isTransferringEntries(int nodeId, long groupId) {
    Session session = sessions.get(nodeId);
    return session != null && session.link.fragments.isTransferring(groupId, false);
  }

  @Override
  public boolean isTransferring(long groupId) {
    return sessions.values().stream().anyMatch(session -> session.link.isTransferring(groupId));
  }

  private void openBatch() {
    if (!isBatchOpen) {
      isBatchOpen = true;
      bridge.getOwnerLoop().executeAfterBatch(PublicationStage.VIEWS, endBatchTask);
    }
  }

  private void endBatch() {
    for (Session session : sessionsToPost) {
      List<PeerMessage> messages = session.unpostedMessages;
      long raftBytes = session.unpostedRaftBytes;
      session.unpostedMessages = new ArrayList<>(messages.size());
      session.unpostedRaftBytes = 0;
      session.link.sharedRaftBytes.addAndGet(raftBytes);
      bridge.runOnCore(() -> coreLinks.sendMessages(session.link, messages, raftBytes));
    }
    sessionsToPost.clear();
    sharedRaftBytes = UNKNOWN;
    unpostedRaftBytes = 0;
    isBatchOpen = false;
  }
}
