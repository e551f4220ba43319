package io.stretchlog.replication.link;

import com.google.protobuf.ByteString;
import io.stretchlog.transport.NodeInfo;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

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

  ByteString receivedFragments = ByteString.EMPTY;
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

  /** Updates {@link #sharedRaftBytes}, after {@code arrivedBytes} have reached the outbox. */
  void publishRaftBytes(long arrivedBytes) {
    sharedRaftBytes.addAndGet(raftBytes - publishedRaftBytes - arrivedBytes);
    publishedRaftBytes = raftBytes;
  }
}
