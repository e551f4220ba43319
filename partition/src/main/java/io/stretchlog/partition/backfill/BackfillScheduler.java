package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SessionView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the gaps of this broker's replicas: groups copy tasks into transfers, and stores what
 * arrives. Its memory is bounded by the number of transfers and the writes that are not durable.
 */
final class BackfillScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(BackfillScheduler.class);

  /** The wait after which a consumer's read gets an empty result. */
  static final long READER_TIMEOUT_MILLIS = 5_000;

  /** A reader that is further ahead of the copy gets a task that starts at its offset. */
  private static final long MAX_READER_DISTANCE_BYTES = 256 << 10;

  /** Each task writes its own segment, so this bounds the files that random reads create. */
  private static final int MAX_READER_TASKS_PER_REPLICA = 32;

  /** A reader's task waits this long for a request before it can move to a faster source. */
  private static final long SLOW_REQUEST_MILLIS = 1_500;

  private static final int MAX_TRANSFER_COUNT = 32;
  private static final int MAX_RANGES_PER_TRANSFER = 512;
  private static final long MAX_PENDING_WRITE_BYTES = 32 << 20;
  private static final long SOURCE_BACKOFF_MILLIS = 250;

  /** A task is split for parallelism only if both halves fill at least this many transfers. */
  private static final int MIN_SPLIT_TRANSFER_COUNT = 4;

  private final EventLoop loop;

  /** The loops that share the node-wide limits. */
  private final int loopCount;

  private final ChunkClient client;
  private final SourceGenerations generations;
  private final BooleanSupplier isDiskFull;
  private final CopyPlan plan = new CopyPlan();
  private final CopyQueue queue;
  private final ReaderShares readerShares;
  private final Map<Integer, Integer> transferCountByNodeId = new HashMap<>();
  private final Set<Integer> backedOffNodeIds = new HashSet<>();
  private int transferCount;
  private long lastReaderSequence;
  private long pendingWriteBytes;
  private long copiedBytes;
  private double meanBytesPerOffset = 1024;
  private boolean isDispatchScheduled;
  private boolean isRequeueNeeded;

  BackfillScheduler(
      EventLoop loop,
      SessionView transport,
      ChunkClient client,
      SourceGenerations generations,
      BooleanSupplier isDiskFull,
      int loopCount) {
    this.loopCount = loopCount;
    this.loop = loop;
    this.client = client;
    this.generations = generations;
    this.isDiskFull = isDiskFull;
    queue = new CopyQueue(transport);
    readerShares = new ReaderShares(loop.nanoTime());
  }

  void scheduleGaps(BackfillReplica replica) {
    plan.createMissingTasks(replica).forEach(this::advanceTask);
  }

  void cancelTasks(long groupId) {
    for (CopyTask task : plan.getTasks(groupId)) {
      task.isCancelled = true;
      queue.removeTask(task);
      plan.removeTask(task);
    }
  }

  /** See {@link Backfill#awaitCopy}. */
  boolean awaitCopy(long groupId, long offset, Runnable callback) {
    CopyTask task = plan.findTaskAt(groupId, offset);
    if (task == null
        || task.sourceCount == 0
        || queue.hasTaskWithFewerSources(task.sourceCount)
        || isDiskFull.getAsBoolean()) {
      return false;
    }
    if (estimateBytes(offset - task.getRequestOffset()) > MAX_READER_DISTANCE_BYTES) {
      if (plan.getTasks(groupId).size() >= MAX_READER_TASKS_PER_REPLICA) {
        return false;
      }
      task = plan.splitTask(task, offset);
    }
    addReader(task, new CopyTask.Reader(offset, callback));
    return true;
  }

  /** A session started or ended, which changes the sources and the priority of tasks. */
  void onSourcesChanged() {
    isRequeueNeeded = true;
    scheduleDispatch();
  }

  /** Asks every source again: it may have filled its own gap, or retention may have ended ours. */
  void retryStalledTasks() {
    for (CopyTask task : queue.getStalledTasks()) {
      queue.removeTask(task);
      task.excludedNodeIds.clear();
      advanceTask(task);
    }
    if (isDiskFull.getAsBoolean()) {
      // No transfer starts, which would otherwise end the tasks of deleted ranges.
      plan.getAllTasks().stream()
          .filter(task -> task.getRemainingOffsetCount() == 0)
          .forEach(this::requeueTask);
    }
    scheduleDispatch();
  }

  boolean hasGaps() {
    return plan.getPartitionCount() > 0;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  /** Estimates the size of {@code offsetCount} offsets from the records copied so far. */
  long estimateBytes(long offsetCount) {
    return (long) (offsetCount * meanBytesPerOffset);
  }

  BackfillStats buildStats(long bytesPerSecond, long scrubPassCount) {
    long offsetCount = 0;
    long remainingBytes = pendingWriteBytes;
    List<MissingRange> missingRanges = new ArrayList<>();
    for (CopyTask task : plan.getAllTasks()) {
      if (task.isMissingEverywhere) {
        missingRanges.add(
            new MissingRange(task.replica.getLogId(), task.nextOffset, task.endOffset));
      }
      offsetCount += task.getRemainingOffsetCount();
      remainingBytes += estimateRemainingBytes(task);
    }
    long remainingSeconds = bytesPerSecond == 0 ? -1 : Math.ceilDiv(remainingBytes, bytesPerSecond);
    return new BackfillStats(
        plan.getPartitionCount(),
        queue.getStalledTasks().size(),
        missingRanges,
        offsetCount,
        remainingBytes,
        bytesPerSecond,
        plan.getPartitionCount() == 0 ? 0 : remainingSeconds,
        copiedBytes,
        scrubPassCount);
  }

  private void addReader(CopyTask task, CopyTask.Reader reader) {
    if (task.readerSequence == CopyTask.NO_READER) {
      queue.removeTask(task);
      task.readerSequence = ++lastReaderSequence;
      requeueTask(task);
    }
    task.readers.add(reader);
    loop.scheduleMillis(
        READER_TIMEOUT_MILLIS,
        () -> {
          if (task.readers.remove(reader)) {
            client.recordStalledReader();
            reader.callback().run();
          }
        });
  }

  private void watchRequest(CopyTask.Request request, List<CopyTask> tasks) {
    loop.scheduleMillis(
        SLOW_REQUEST_MILLIS,
        () -> {
          List<CopyTask> pendingTasks =
              tasks.stream().filter(task -> request.equals(task.request)).toList();
          if (!pendingTasks.isEmpty()) {
            watchRequest(request, pendingTasks);
          }
          pendingTasks.stream()
              .filter(task -> !task.readers.isEmpty())
              .forEach(task -> leaveSlowSource(request, task));
        });
  }

  /**
   * Requests the task again from a much faster source. A request's age alone is no reason, because
   * a large batch is slow from any source. The old request keeps its source busy, and is ignored.
   */
  private void leaveSlowSource(CopyTask.Request request, CopyTask task) {
    List<Integer> nodeIds = new ArrayList<>(task.replica.getSourceNodeIds());
    nodeIds.removeAll(task.excludedNodeIds);
    client.compareSources(
        request.nodeId,
        nodeIds,
        hasFasterSource -> {
          if (hasFasterSource && request.equals(task.request) && !task.isCancelled) {
            task.request = null;
            task.slowNodeId = request.nodeId;
            advanceTask(task);
          }
        });
  }

  /** Completes the readers whose offset {@code task}, which is not queued, has stored. */
  private void releaseReaders(CopyTask task) {
    for (var iterator = task.readers.iterator(); iterator.hasNext(); ) {
      CopyTask.Reader reader = iterator.next();
      if (reader.offset() < task.nextOffset) {
        iterator.remove();
        loop.execute(reader.callback());
      }
    }
    if (task.readers.isEmpty()) {
      task.readerSequence = CopyTask.NO_READER;
    }
  }

  /** Queues a task that is neither queued nor requested, or ends it if nothing is left. */
  private void advanceTask(CopyTask task) {
    if (task.getRemainingOffsetCount() > 0) {
      queue.addTask(task);
      scheduleDispatch();
    } else if (task.pendingWriteCount == 0) {
      plan.removeTask(task);
      // Damage may have opened a new gap in the range that the task owned.
      scheduleGaps(task.replica);
    }
  }

  /** Defers dispatching, so that gaps that appear together share transfers. */
  private void scheduleDispatch() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      loop.execute(this::dispatchTransfers);
    }
  }

  private void dispatchTransfers() {
    if (isRequeueNeeded) {
      isRequeueNeeded = false;
      plan.getAllTasks().forEach(this::requeueTask);
    }
    while (transferCount * loopCount < MAX_TRANSFER_COUNT
        && pendingWriteBytes * loopCount < MAX_PENDING_WRITE_BYTES
        && !isDiskFull.getAsBoolean()) {
      NodeInfo source = queue.selectSource(this::isSourceAvailable, this::getTransferCount);
      if (source == null) {
        break;
      }
      startTransfer(source);
    }
    isDispatchScheduled = false;
  }

  private void requeueTask(CopyTask task) {
    if (task.request == null) {
      queue.removeTask(task);
      advanceTask(task);
    }
  }

  private int getTransferCount(NodeInfo source) {
    return transferCountByNodeId.getOrDefault(source.nodeId(), 0);
  }

  private boolean isSourceAvailable(NodeInfo source) {
    return getTransferCount(source)
            < Math.max(2, client.getTransferCount(source.nodeId()) / loopCount)
        && !backedOffNodeIds.contains(source.nodeId());
  }

  private void startTransfer(NodeInfo source) {
    int maxBytes = client.getTransferBytes(source.nodeId());
    int shareBytes = readerShares.computeShareBytes(queue.getReaderTaskCount(), maxBytes);
    CopyTask.Request pending = new CopyTask.Request(source.nodeId());
    List<CopyTask> tasks = takeTasks(pending, maxBytes, shareBytes);
    if (tasks.isEmpty()) {
      return;
    }
    CopyRequest.Builder request = CopyRequest.newBuilder().setMaxBytes(maxBytes);
    for (CopyTask task : tasks) {
      request
          .addRangesBuilder()
          .setGroupId(task.replica.getLogId())
          .setMinGeneration(generations.getGeneration(task.replica.getLogId(), source.nodeId()))
          .setStartOffset(task.nextOffset)
          .setEndOffset(task.endOffset)
          .setMaxBytes(task.readerSequence == CopyTask.NO_READER ? 0 : shareBytes);
    }
    transferCountByNodeId.merge(source.nodeId(), 1, Integer::sum);
    transferCount++;
    watchRequest(pending, tasks);
    client.copyRanges(
        source.nodeId(),
        request,
        !tasks.getFirst().readers.isEmpty(),
        chunks -> finishTransfer(pending, tasks, chunks));
  }

  private List<CopyTask> takeTasks(CopyTask.Request request, int maxBytes, int shareBytes) {
    List<CopyTask> tasks = new ArrayList<>();
    long estimatedBytes = 0;
    while (estimatedBytes < maxBytes && tasks.size() < MAX_RANGES_PER_TRANSFER) {
      CopyTask task = queue.pollTask(request.nodeId);
      if (task == null) {
        break;
      }
      task.nextOffset = task.getRequestOffset();
      long taskBytes = estimateRemainingBytes(task);
      if (task.getRemainingOffsetCount() == 0) {
        advanceTask(task);
        continue;
      }
      if (!queue.hasRunnableTasks() && isWorthSplitting(task, taskBytes, maxBytes)) {
        queue.addTask(plan.splitTask(task, task.nextOffset + task.getRemainingOffsetCount() / 2));
      }
      task.request = request;
      task.slowNodeId = null;
      tasks.add(task);
      estimatedBytes +=
          task.readerSequence == CopyTask.NO_READER ? taskBytes : Math.min(taskBytes, shareBytes);
    }
    return tasks;
  }

  /** One large gap needs several tasks to use both links and to hide the source's disk reads. */
  private static boolean isWorthSplitting(CopyTask task, long taskBytes, int maxBytes) {
    return task.getRemainingOffsetCount() > 1
        && taskBytes >= 2L * MIN_SPLIT_TRANSFER_COUNT * maxBytes;
  }

  private long estimateRemainingBytes(CopyTask task) {
    double bytesPerOffset = task.bytesPerOffset > 0 ? task.bytesPerOffset : meanBytesPerOffset;
    return (long) (task.getRemainingOffsetCount() * bytesPerOffset);
  }

  private void finishTransfer(
      CopyTask.Request request, List<CopyTask> tasks, @Nullable List<CopiedChunk> chunks) {
    int nodeId = request.nodeId;
    transferCountByNodeId.merge(nodeId, -1, Integer::sum);
    transferCount--;
    if (chunks == null && backedOffNodeIds.add(nodeId)) {
      loop.scheduleMillis(
          SOURCE_BACKOFF_MILLIS,
          () -> {
            backedOffNodeIds.remove(nodeId);
            scheduleDispatch();
          });
    }
    for (int i = 0; i < tasks.size(); i++) {
      CopyTask task = tasks.get(i);
      if (!request.equals(task.request)) {
        continue;
      }
      task.request = null;
      if (task.isCancelled) {
        continue;
      }
      if (chunks != null && i < chunks.size()) {
        receiveChunk(task, nodeId, chunks.get(i));
      }
      advanceTask(task);
    }
    scheduleDispatch();
  }

  private void receiveChunk(CopyTask task, int nodeId, CopiedChunk chunk) {
    if (chunk.endOffset() <= task.nextOffset) {
      long heldOffset = chunk.nextHeldOffset();
      if (heldOffset > task.nextOffset && heldOffset < task.endOffset) {
        advanceTask(plan.splitTask(task, heldOffset));
      }
      task.excludedNodeIds.add(nodeId);
      task.isMissingEverywhere |= task.excludedNodeIds.containsAll(task.replica.getSourceNodeIds());
      return;
    }
    try {
      storeChunk(task, chunk);
      task.isMissingEverywhere = false;
      task.excludedNodeIds.clear();
    } catch (IllegalArgumentException e) {
      LOG.warn("node {} sent invalid batches of group {}", nodeId, task.replica.getLogId(), e);
      task.excludedNodeIds.add(nodeId);
    }
  }

  private void storeChunk(CopyTask task, CopiedChunk chunk) {
    List<StoredBatch> batches = chunk.batches();
    long fromOffset = task.nextOffset;
    long toOffset = Math.min(chunk.endOffset(), task.endOffset);
    if (!batches.isEmpty()) {
      // A split or the log start may lie inside a batch, which is then stored whole.
      fromOffset = Math.min(fromOffset, batches.getFirst().baseOffset());
      toOffset = Math.max(toOffset, batches.getLast().getEndOffset());
    }
    long sizeBytes = chunk.countBytes();
    task.replica
        .getLog()
        .backfill(
            fromOffset, toOffset, batches, chunk.blocks(), () -> finishWrite(task, sizeBytes));
    readerShares.recordBytes(sizeBytes, loop.nanoTime());
    task.pendingWriteCount++;
    pendingWriteBytes += sizeBytes;
    task.nextOffset = toOffset;
    task.bytesPerOffset = (double) sizeBytes / (toOffset - fromOffset);
    meanBytesPerOffset += (task.bytesPerOffset - meanBytesPerOffset) / 16;
    releaseReaders(task);
  }

  private void finishWrite(CopyTask task, long sizeBytes) {
    task.pendingWriteCount--;
    pendingWriteBytes -= sizeBytes;
    copiedBytes += sizeBytes;
    if (!task.isCancelled) {
      task.replica.onBackfilled(sizeBytes);
      if (task.getRemainingOffsetCount() == 0) {
        requeueTask(task);
      }
    }
    scheduleDispatch();
  }
}
