package io.stretchlog.replication.forwarding;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.replication.proto.OriginState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state that makes forwarding exactly-once and ordered: for each proposer, the last
 * applied sequence and the results that it may not have seen yet.
 *
 * <p>An origin has the proposer's node id in its high bits. The table keeps the two most recently
 * applied origins of a node, so a late entry of a dead process cannot evict its successor's.
 */
public final class OriginTable {
  /** What to do with a committed entry. */
  public enum Verdict {
    APPLY,
    /** Applied before, or abandoned by its proposer. */
    DUPLICATE,
    /** A predecessor was lost; the proposer resends both. */
    OUT_OF_ORDER
  }

  private static final int RANDOM_BITS = 40;
  private static final int ORIGINS_PER_NODE = 2;

  /** The largest node id that fits into an origin. */
  public static final int MAX_NODE_ID = (1 << (Long.SIZE - RANDOM_BITS)) - 1;

  private static final class Origin {
    final long id;
    final LongArrayList results = new LongArrayList(0, Long.MIN_VALUE + 1);
    long lastSequence;

    /** The table's {@code resultCount} at this origin's last result. */
    long lastResultNumber;

    Origin(long id) {
      this.id = id;
    }
  }

  private final List<Origin> origins = new ArrayList<>(0);
  private long resultCount;

  public static long createOrigin(int nodeId, RandomGenerator random) {
    return ((long) nodeId << RANDOM_BITS) | (random.nextLong() >>> (Long.SIZE - RANDOM_BITS));
  }

  public static int getNodeId(long origin) {
    return (int) (origin >>> RANDOM_BITS);
  }

  public Verdict check(ProposalId id) {
    Origin origin = find(id.origin());
    long nextSequence = origin == null ? 1 : origin.lastSequence + 1;
    if (id.sequence() < nextSequence) {
      return Verdict.DUPLICATE;
    }
    return id.sequence() == Math.max(nextSequence, id.oldestPendingSequence())
        ? Verdict.APPLY
        : Verdict.OUT_OF_ORDER;
  }

  /** Returns whether {@code id} is among the proposals that apply if {@code entries} come next. */
  public boolean isAppliedBy(ProposalId id, List<Entry> entries) {
    Origin origin = find(id.origin());
    long nextSequence = origin == null ? 1 : origin.lastSequence + 1;
    for (Entry entry : entries) {
      ProposalId other = entry.proposalId();
      if (other != null
          && other.origin() == id.origin()
          && other.sequence() == Math.max(nextSequence, other.oldestPendingSequence())) {
        if (other.sequence() == id.sequence()) {
          return true;
        }
        nextSequence = other.sequence() + 1;
      }
    }
    return false;
  }

  /** Records the result of a proposal for which {@link #check} returned {@code APPLY}. */
  public void recordResult(ProposalId id, long result) {
    Origin origin = find(id.origin());
    if (origin == null) {
      origin = new Origin(id.origin());
      evictOldOrigin(getNodeId(id.origin()));
      origins.add(origin);
    }
    origin.lastResultNumber = ++resultCount;
    long earlierPendingCount = id.sequence() - id.oldestPendingSequence();
    while (origin.results.size() > earlierPendingCount) {
      origin.results.removeAt(0);
    }
    origin.results.addLong(result);
    origin.lastSequence = id.sequence();
  }

  public OptionalLong findResult(long originId, long sequence) {
    Origin origin = find(originId);
    if (origin == null || sequence > origin.lastSequence) {
      return OptionalLong.empty();
    }
    long index = origin.results.size() - 1 - (origin.lastSequence - sequence);
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(origin.results.getLong((int) index));
  }

  public List<OriginState> toProto() {
    List<OriginState> states = new ArrayList<>(origins.size());
    for (Origin origin : listOldestFirst()) {
      OriginState.Builder state =
          OriginState.newBuilder().setOrigin(origin.id).setLastSequence(origin.lastSequence);
      origin.results.forEachOrderedLong(state::addResults);
      states.add(state.build());
    }
    return states;
  }

  public void restore(List<OriginState> states) {
    origins.clear();
    for (OriginState state : states) {
      Origin origin = new Origin(state.getOrigin());
      origin.lastSequence = state.getLastSequence();
      origin.lastResultNumber = ++resultCount;
      state.getResultsList().forEach(origin.results::addLong);
      origins.add(origin);
    }
  }

  private @Nullable Origin find(long id) {
    for (int i = origins.size() - 1; i >= 0; i--) {
      if (origins.get(i).id == id) {
        return origins.get(i);
      }
    }
    return null;
  }

  private List<Origin> listOldestFirst() {
    List<Origin> sorted = new ArrayList<>(origins);
    sorted.sort(Comparator.comparingLong(origin -> origin.lastResultNumber));
    return sorted;
  }

  private void evictOldOrigin(int nodeId) {
    List<Origin> nodeOrigins =
        listOldestFirst().stream().filter(o -> getNodeId(o.id) == nodeId).toList();
    if (nodeOrigins.size() >= ORIGINS_PER_NODE) {
      origins.remove(nodeOrigins.getFirst());
    }
  }
}
