package io.stretchlog.replication.link;

import com.google.protobuf.ByteString;
import io.stretchlog.replication.proto.Fragment;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replication state of one session; its identity marks that session. It belongs to the core
 * loop, except for the members that say otherwise.
 */
final class Link {
  /** Immutable. */
  final NodeInfo peer;

  final ArrayDeque<PeerMessage> outbox = new ArrayDeque<>();

  /** Any loop may call {@link FragmentSender#isTransferring}. */
  final FragmentSender fragments;

  /** For any loop: {@link #raftBytes} as last published, plus those on their way to the outbox. */
  final AtomicLong sharedRaftBytes = new AtomicLong();

  private ByteString receivedFragments = ByteString.EMPTY;
  private volatile long receivingGroupId = -1;
  long outboxBytes;
  long raftBytes;
  boolean isListed;
  boolean isHelloSent;
  boolean isHelloChecked;
  boolean isReadySent;
  boolean isPeerReady;
  boolean isRefusalDue;

  private long publishedRaftBytes;

  /** {@code onDequeued} receives each fragmented message when it leaves the queue. */
  Link(NodeInfo peer, BiConsumer<Link, PeerMessage> onDequeued) {
    this.peer = peer;
    fragments = new FragmentSender(message -> onDequeued.accept(this, message));
  }

  boolean isConnected() {
    return isReadySent && isPeerReady;
  }

  /**
   * Returns whether a large message of the group is on its way, in either direction. Thread-safe.
   */
  boolean isTransferring(long groupId) {
    return receivingGroupId == groupId || fragments.isTransferring(groupId);
  }

  /** Returns the message that {@code fragment} completes, or null. */
  @Nullable PeerMessage receiveFragment(Fragment fragment) throws IOException {
    boolean isFirst = receivedFragments.isEmpty();
    ByteString bytes = receivedFragments.concat(fragment.getData());
    if (bytes.size() > Transport.MAX_MESSAGE_BYTES) {
      throw new IOException("fragments exceed " + Transport.MAX_MESSAGE_BYTES + " bytes");
    }
    if (fragment.getIsLast() || fragment.getIsCancellation()) {
      receivedFragments = ByteString.EMPTY;
      receivingGroupId = -1;
      return fragment.getIsLast() ? PeerMessage.readFrom(bytes.newCodedInput()) : null;
    }
    receivedFragments = bytes;
    if (isFirst) {
      receivingGroupId = PeerMessage.peekGroupId(bytes);
    }
    return null;
  }

  /** Updates {@link #sharedRaftBytes}, after {@code arrivedBytes} have reached the outbox. */
  void publishRaftBytes(long arrivedBytes) {
    sharedRaftBytes.addAndGet(raftBytes - publishedRaftBytes - arrivedBytes);
    publishedRaftBytes = raftBytes;
  }
}
