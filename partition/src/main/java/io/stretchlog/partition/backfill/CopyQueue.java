package io.stretchlog.partition.backfill;

import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.SessionView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait for a transfer. Each is queued at every source that may supply it and goes to
 * whichever has capacity first, which spreads the load in proportion to each link's rate.
 */
final class CopyQueue {
  private final SessionView transport;
  private final SortedMap<Integer, TreeSet<CopyTask>> tasksByNodeId = new TreeMap<>();
  private final TreeSet<CopyTask> stalledTasks = new TreeSet<>(CopyTask.PRIORITY);

  private final Set<CopyTask> readerTasks = new HashSet<>();

  CopyQueue(SessionView transport) {
    this.transport = transport;
  }

  void addTask(CopyTask task) {
    List<Integer> sources = new ArrayList<>();
    List<Integer> sameRegionSources = new ArrayList<>();
    for (int nodeId : task.replica.getSourceNodeIds()) {
      NodeInfo peer = transport.getPeer(nodeId);
      if (peer != null && !task.excludedNodeIds.contains(nodeId)) {
        sources.add(nodeId);
        if (peer.region().equals(transport.getLocalNode().region()) && !isDelayed(peer)) {
          sameRegionSources.add(nodeId);
        }
      }
    }
    task.sourceCount = sources.size();
    task.queuedOffsetCount = task.getRemainingOffsetCount();
    task.queuedNodeIds = sameRegionSources.isEmpty() ? sources : sameRegionSources;
    if (task.slowNodeId != null && sources.size() > 1) {
      sources.remove(task.slowNodeId);
      task.queuedNodeIds = sources;
    }
    if (sources.isEmpty()) {
      stalledTasks.add(task);
    } else if (task.readerSequence != CopyTask.NO_READER) {
      readerTasks.add(task);
    }
    for (int nodeId : task.queuedNodeIds) {
      tasksByNodeId.computeIfAbsent(nodeId, unused -> new TreeSet<>(CopyTask.PRIORITY)).add(task);
    }
  }

  /** Removes {@code task} if it is queued or stalled. */
  void removeTask(CopyTask task) {
    stalledTasks.remove(task);
    readerTasks.remove(task);
    for (int nodeId : task.queuedNodeIds) {
      TreeSet<CopyTask> tasks = tasksByNodeId.get(nodeId);
      if (tasks != null && tasks.remove(task) && tasks.isEmpty()) {
        tasksByNodeId.remove(nodeId);
      }
    }
    task.queuedNodeIds = List.of();
  }

  /** A degraded source is slow, unless its disk is merely full. */
  private boolean isDelayed(NodeInfo source) {
    int flags = transport.getPeerFlags(source.nodeId());
    return (flags & (PeerFlags.DEGRADED | PeerFlags.DISK_FULL)) == PeerFlags.DEGRADED;
  }

  /**
   * Returns the available source that has the most urgent task, then no fault, then the least load;
   * or null.
   */
  @Nullable NodeInfo selectSource(Predicate<NodeInfo> isAvailable, ToIntFunction<NodeInfo> load) {
    record Candidate(NodeInfo source, CopyTask task) {}
    List<Candidate> candidates = new ArrayList<>();
    tasksByNodeId.forEach((nodeId, tasks) -> {
      NodeInfo peer = transport.getPeer(nodeId);
      if (peer != null && isAvailable.test(peer)) {
        candidates.add(new Candidate(peer, tasks.first()));
      }
    });
    return candidates.stream()
        .min(
            Comparator.comparing(Candidate::task, CopyTask.PRIORITY)
                .thenComparing(candidate -> isDelayed(candidate.source()))
                .thenComparingInt(candidate -> load.applyAsInt(candidate.source())))
        .map(Candidate::source)
        .orElse(null);
  }

  /** Removes and returns the most urgent task that {@code nodeId} may supply, or null. */
  @Nullable CopyTask pollTask(int nodeId) {
    TreeSet<CopyTask> tasks = tasksByNodeId.get(nodeId);
    if (tasks == null) {
      return null;
    }
    CopyTask task = tasks.first();
    removeTask(task);
    return task;
  }

  boolean hasTaskWithFewerSources(int sourceCount) {
    return tasksByNodeId.values().stream()
        .anyMatch(tasks -> tasks.first().sourceCount < sourceCount);
  }

  /** Returns the number of queued tasks that a consumer has waited for. */
  int getReaderTaskCount() {
    return readerTasks.size();
  }

  boolean hasRunnableTasks() {
    return !tasksByNodeId.isEmpty();
  }

  /** Returns the tasks for which no source was left. */
  List<CopyTask> getStalledTasks() {
    return List.copyOf(stalledTasks);
  }
}
