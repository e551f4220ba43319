package io.stretchlog.replication.link;

import com.google.protobuf.ByteString;
import io.stretchlog.raft.Message;
import io.stretchlog.replication.proto.Fragment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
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
  /** Above any append or batch with the default size limits. */
  private static final int MIN_LARGE_MESSAGE_BYTES = 2 << 20;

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

  /** {@code onDequeued} receives each message when its last fragment is created. */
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
    return message.getMaxSize() >= MIN_LARGE_MESSAGE_BYTES
        && !(message instanceof PeerMessage.Raft raft
            && raft.message() instanceof Message.InstallSnapshot);
  }
}
