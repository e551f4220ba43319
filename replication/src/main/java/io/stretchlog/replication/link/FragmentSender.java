package io.stretchlog.replication.link;

import com.google.protobuf.ByteString;
import io.stretchlog.raft.Message;
import io.stretchlog.replication.proto.Fragment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits one session's large appends and forwarded proposals into acknowledged fragments, between
 * which other groups' messages pass. Later messages of the same flow queue behind a large one, so
 * each flow keeps its order. See journal/bugs/large-batch-stalls-writes.md.
 */
final class FragmentSender {
  /** A follower's acknowledgements must not wait for its own forwarded proposal. */
  private record Flow(long groupId, boolean isForward) {
    static Flow findFor(PeerMessage message) {
      return new Flow(message.groupId(), message instanceof PeerMessage.Forward);
    }
  }

  /** {@code completedFlow} is set if the fragment is the last of its message. */
  private record SentFragment(int sizeBytes, long sendNanos, @Nullable Flow completedFlow) {}

  private final Consumer<PeerMessage> onDequeued;
  private final ArrayDeque<PeerMessage> queue = new ArrayDeque<>();
  private final ArrayDeque<SentFragment> sentFragments = new ArrayDeque<>();
  private final FragmentWindow window = new FragmentWindow();

  /** By flow, the number of messages that are queued or not completely acknowledged. */
  private final Map<Flow, Integer> pendingCounts = new ConcurrentHashMap<>();

  /** By flow, the number of messages in {@link #queue}. */
  private final Map<Flow, Integer> queuedCounts = new HashMap<>();

  /** The rest of the first queued message, once its transfer has started. */
  private ByteString unsentBytes = ByteString.EMPTY;

  /** {@code onDequeued} receives each message when it leaves the queue. */
  FragmentSender(Consumer<PeerMessage> onDequeued) {
    this.onDequeued = onDequeued;
  }

  /** Queues {@code message} and returns true, unless it can be sent whole at once. */
  boolean offerMessage(PeerMessage message) {
    if (!isLarge(message)
        && (queue.isEmpty() || !queuedCounts.containsKey(Flow.findFor(message)))) {
      return false;
    }
    queue.add(message);
    queuedCounts.merge(Flow.findFor(message), 1, Integer::sum);
    pendingCounts.merge(Flow.findFor(message), 1, Integer::sum);
    return true;
  }

  /**
   * Drops the queued messages that {@code successor}, to any peer, makes useless. One whose
   * transfer has started is dropped only if {@code canInterrupt}; the result is then true, and the
   * peer must be told before the next fragment.
   */
  boolean dropSupersededMessages(PeerMessage successor, boolean canInterrupt) {
    Flow flow = Flow.findFor(successor);
    if (!queuedCounts.containsKey(flow)) {
      return false;
    }
    boolean isInterrupted = false;
    boolean isStarted = !unsentBytes.isEmpty();
    for (Iterator<PeerMessage> messages = queue.iterator(); messages.hasNext(); isStarted = false) {
      PeerMessage message = messages.next();
      if ((canInterrupt || !isStarted) && isSuperseded(message, successor)) {
        messages.remove();
        decrementCount(queuedCounts, flow);
        decrementCount(pendingCounts, flow);
        onDequeued.accept(message);
        isInterrupted |= isStarted;
      }
    }
    if (isInterrupted) {
      unsentBytes = ByteString.EMPTY;
    }
    return isInterrupted;
  }

  /**
   * Each attempt repeats all unanswered proposals, and an earlier term's leader has stepped down.
   */
  private static boolean isSuperseded(PeerMessage message, PeerMessage successor) {
    if (message.groupId() != successor.groupId()) {
      return false;
    }
    if (message instanceof PeerMessage.Forward old
        && successor instanceof PeerMessage.Forward next) {
      return old.id().origin() == next.id().origin() && old.attempt() < next.attempt();
    }
    // A pre-vote's messages name a term that their sender has not entered.
    return message instanceof PeerMessage.Raft old
        && successor instanceof PeerMessage.Raft next
        && !(next.message() instanceof Message.PreVoteRequest)
        && !(next.message() instanceof Message.PreVoteResponse)
        && old.senderGeneration() == next.senderGeneration()
        && old.message() instanceof Message.Append append
        && append.term() < next.message().term();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Thread-safe. */
  boolean isTransferring(long groupId) {
    return isTransferring(groupId, false) || isTransferring(groupId, true);
  }

  /** Thread-safe. */
  boolean isTransferring(long groupId, boolean isForward) {
    return pendingCounts.containsKey(new Flow(groupId, isForward));
  }

  /** Returns the next fragment, or null if there is none or the window is full. */
  @Nullable Fragment pollFragment(long nowNanos) {
    if (queue.isEmpty() || !window.hasCapacity(nowNanos)) {
      return null;
    }
    if (unsentBytes.isEmpty()) {
      unsentBytes = PeerBatchCodec.encodeMessage(queue.element());
    }
    int sizeBytes = Math.min(unsentBytes.size(), window.getFragmentBytes(nowNanos));
    Fragment.Builder fragment = Fragment.newBuilder().setData(unsentBytes.substring(0, sizeBytes));
    unsentBytes = unsentBytes.substring(sizeBytes);
    Flow completedFlow = null;
    if (unsentBytes.isEmpty()) {
      PeerMessage message = queue.remove();
      completedFlow = Flow.findFor(message);
      decrementCount(queuedCounts, completedFlow);
      onDequeued.accept(message);
    }
    window.onSent(sizeBytes, nowNanos);
    sentFragments.add(new SentFragment(sizeBytes, nowNanos, completedFlow));
    return fragment.setIsLast(completedFlow != null).build();
  }

  /** The peer has received the oldest unacknowledged fragment. */
  void onAcknowledged(long nowNanos) throws IOException {
    SentFragment fragment = sentFragments.poll();
    if (fragment == null) {
      throw new IOException("fragment acknowledgement without a fragment in flight");
    }
    window.onAcknowledged(fragment.sizeBytes(), fragment.sendNanos(), nowNanos);
    if (fragment.completedFlow() != null) {
      decrementCount(pendingCounts, fragment.completedFlow());
    }
  }

  private static void decrementCount(Map<Flow, Integer> counts, Flow flow) {
    counts.computeIfPresent(flow, (_, count) -> count == 1 ? null : count - 1);
  }

  /** A snapshot has its own transfer, whose pinning of entries assumes a whole message. */
  private static boolean isLarge(PeerMessage message) {
    return message.getMaxSize() >= PeerMessage.MIN_LARGE_BYTES
        && !(message instanceof PeerMessage.Raft raft
            && raft.message() instanceof Message.InstallSnapshot);
  }
}
