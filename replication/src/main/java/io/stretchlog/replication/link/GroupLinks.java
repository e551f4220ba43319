package io.stretchlog.replication.link;

import io.stretchlog.replication.proto.GroupMessage;
import io.stretchlog.transport.NodeInfo;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The connections to peers, as the groups of one loop see them. A message belongs to the session in
 * which that loop saw the peer connected, and never enters a later one.
 */
public interface GroupLinks {
  /** Receives the events of one loop's groups, in order and on that loop. */
  interface Listener {
    void onPeerConnected(int nodeId);

    void onPeerDisconnected(int nodeId);

    /**
     * Handles one message.
     *
     * @throws IOException if it is malformed; the session then ends
     */
    void onMessage(NodeInfo peer, PeerMessage message) throws IOException;
  }

  /** A message for {@link #sendInChunks}. It takes no memory while it is queued. */
  interface LargeMessage {
    long getEstimatedBytes();

    /** Called at most once, in a later task, when the transfer starts. Null sends nothing. */
    @Nullable PeerMessage createMessage();

    /** The peer has received the message. Not called if the session ends first. */
    void onDelivered();
  }

  /** Returns the peer's identity while it is connected, otherwise null. */
  @Nullable NodeInfo findConnectedPeer(int nodeId);

  default boolean isConnected(int nodeId) {
    return findConnectedPeer(nodeId) != null;
  }

  /** Returns whether the disk check has included {@code nodeId}, or has waited for it in vain. */
  boolean hasAwaitedHello(int nodeId);

  /** Queues {@code message} for the next flush, or drops it if the peer is not connected. */
  void send(int nodeId, PeerMessage message);

  default void send(int nodeId, GroupMessage message) {
    send(nodeId, new PeerMessage.Control(message));
  }

  /** See {@link Transport#sendInChunks}. */
  void sendInChunks(int nodeId, LargeMessage message);

  /**
   * Returns whether the queued Raft messages of all peers exceed their budget, and this peer has
   * more than its share. Its link is then saturated, and each group must send it as little as
   * possible: the groups' own windows do not bound their sum.
   */
  boolean isBacklogged(int nodeId);

  /** Returns whether the group's Raft messages to {@code nodeId} wait for a large one. */
  boolean isTransferringEntries(int nodeId, long groupId);

  /** Returns whether a large append or proposal of the group is being sent or received. */
  boolean isTransferring(long groupId);
}
