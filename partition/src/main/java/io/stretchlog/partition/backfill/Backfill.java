package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.SessionView;
import io.stretchlog.transport.Timer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Moves committed history between replicas, outside consensus: fills one loop's gaps, serves the
 * gaps of others, reads history for consumers, and scrubs. Runs on that loop.
 */
public final class Backfill {

  // Consumer reads are bounded by bytes: 8 large ones fill a link, but a read of a small gap spends
  // its time in round trips, so up to 64 of those may run.
  private static final int MAX_CONSUMER_READ_BYTES = 16 << 20;
  private static final int MIN_RESERVED_READ_BYTES = 256 << 10;
  private static final int MAX_QUEUED_READ_COUNT = 16_384;

  /** A consumer's read that waits for {@code reservedBytes} of memory. */
  private record QueuedRead(
      long queuedNanos,
      int reservedBytes,
      long fromOffset,
      Consumer<ReadResult> callback,
      Consumer<Consumer<ReadResult>> operation) {}

  private final EventLoop loop;
  private final SessionView transport;
  private final Consumer<Boolean> onBackfillingChanged;
  private final Map<Long, ? extends BackfillReplica> replicas;
  private final int maxConsumerReadBytes;
  private final SourceGenerations generations;
  private final DiskCongestionMonitor disk;
  private final ChunkClient client;
  private final BackfillScheduler scheduler;
  private final Scrubber scrubber;
  private final ArrayDeque<QueuedRead> queuedReads = new ArrayDeque<>();
  private int reservedReadBytes;
  private long copiedBytesAtLastTick;
  private double bytesPerSecond;
  private boolean isBackfilling;

  /** See {@link TransferService#createBackfill}. */
  Backfill(
      EventLoop loop,
      int loopCount,
      SessionView transport,
      ChunkClient client,
      LoopStorage storage,
      BackfillConfig config,
      SourceGenerations generations,
      Map<Long, ? extends BackfillReplica> replicas,
      Consumer<Boolean> onBackfillingChanged) {
    this.loop = loop;
    this.transport = transport;
    this.client = client;
    this.generations = generations;
    this.replicas = replicas;
    this.onBackfillingChanged = onBackfillingChanged;
    maxConsumerReadBytes =
        Math.max(TransferServer.MAX_TRANSFER_BYTES, MAX_CONSUMER_READ_BYTES / loopCount);
    disk = new DiskCongestionMonitor(loop, storage);
    scheduler =
        new BackfillScheduler(
            loop, transport, client, generations, storage.getWal()::isFull, loopCount);
    scrubber = new Scrubber(loop, config, replicas.values(), disk::isCongested, loopCount);
    transport.addSessionListener(
        new SessionListener() {
          @Override
          public void onSessionUp(NodeInfo peer) {
            scheduler.onSourcesChanged();
          }

          @Override
          public void onSessionDown(NodeInfo peer) {
            scheduler.onSourcesChanged();
          }
        });
    scrubber.start();
    loop.scheduleAligned(TransferService.TICK_MILLIS, this::runTick);
  }

  /** Answers a peer's request, all of whose ranges belong to this loop. */
  void readLocalRanges(
      CopyRequest request, int maxBytes, long timeoutNanos, Consumer<List<CopiedChunk>> callback) {
    long deadlineNanos = loop.nanoTime() + timeoutNanos;
    new RangeReader(
            replicas::get, request, maxBytes, () -> loop.nanoTime() - deadlineNanos >= 0, callback)
        .readRemainingRanges();
  }

  void setConfig(BackfillConfig config) {
    scrubber.setConfig(config);
  }

  /** Starts to fill those gaps of {@code replica} that are not being filled yet. */
  public void scheduleGaps(BackfillReplica replica) {
    scheduler.scheduleGaps(replica);
  }

  /** Stops filling the gaps of a replica whose log is deleted. */
  public void cancelGaps(long groupId) {
    scheduler.cancelTasks(groupId);
  }

  /**
   * Copies the part of a gap that holds {@code offset} ahead of other gaps. The records then cross
   * the link once, for the replica and for all consumers that follow the copy.
   *
   * @param callback runs when records have been stored, or after a timeout
   * @return false, without a callback, if the read needs {@link #readRemoteRange}
   */
  public boolean awaitCopy(long groupId, long offset, Runnable callback) {
    return scheduler.awaitCopy(groupId, offset, callback);
  }

  /**
   * Reads the first batches of {@code range} from the first of {@code nodeIds} that holds them, at
   * the priority of backfill. The result is empty if none does or the read timed out in the queue.
   */
  public void readRemoteRange(
      long groupId,
      List<Integer> nodeIds,
      OffsetRange range,
      int maxBytes,
      Consumer<ReadResult> callback) {
    long estimatedBytes = scheduler.estimateBytes(range.toOffset() - range.fromOffset());
    int reservedBytes =
        Math.clamp(
            Math.min(maxBytes, estimatedBytes),
            MIN_RESERVED_READ_BYTES,
            TransferServer.MAX_TRANSFER_BYTES);
    queuedReads.add(
        new QueuedRead(
            loop.nanoTime(),
            reservedBytes,
            range.fromOffset(),
            callback,
            onRead ->
                readFromSources(
                    groupId, nodeIds, range, Math.min(maxBytes, reservedBytes), onRead)));
    startQueuedReads();
  }

  public BackfillStats getStats() {
    return scheduler.buildStats((long) bytesPerSecond, scrubber.getPassCount());
  }

  private void startQueuedReads() {
    while (!queuedReads.isEmpty()) {
      QueuedRead read = queuedReads.getFirst();
      long waitMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - read.queuedNanos());
      if (reservedReadBytes + read.reservedBytes() <= maxConsumerReadBytes) {
        reservedReadBytes += read.reservedBytes();
        startRead(queuedReads.removeFirst());
      } else if (waitMillis >= BackfillScheduler.READER_TIMEOUT_MILLIS
          || queuedReads.size() > MAX_QUEUED_READ_COUNT) {
        queuedReads.removeFirst();
        client.recordStalledReader();
        loop.execute(() -> read.callback().accept(new ReadResult(List.of(), read.fromOffset())));
      } else {
        return;
      }
    }
  }

  private void startRead(QueuedRead read) {
    Timer stallTimer =
        loop.scheduleMillis(BackfillScheduler.READER_TIMEOUT_MILLIS, client::recordStalledReader);
    read.operation()
        .accept(result -> {
          stallTimer.cancel();
          finishRead(read, result);
        });
  }

  private void finishRead(QueuedRead read, ReadResult result) {
    reservedReadBytes -= read.reservedBytes();
    loop.execute(this::startQueuedReads);
    read.callback().accept(result);
  }

  private void readFromSources(
      long groupId,
      List<Integer> nodeIds,
      OffsetRange range,
      int maxBytes,
      Consumer<ReadResult> callback) {
    if (nodeIds.isEmpty()) {
      callback.accept(new ReadResult(List.of(), range.fromOffset()));
      return;
    }
    List<Integer> otherNodeIds = nodeIds.subList(1, nodeIds.size());
    NodeInfo source = transport.getPeer(nodeIds.getFirst());
    if (source == null) {
      readFromSources(groupId, otherNodeIds, range, maxBytes, callback);
      return;
    }
    CopyRequest.Builder request =
        CopyRequest.newBuilder()
            .setRequiresReadLease(true)
            .setMaxBytes(Math.min(maxBytes, client.getTransferBytes(source.nodeId())));
    request
        .addRangesBuilder()
        .setGroupId(groupId)
        .setMinGeneration(generations.getGeneration(groupId, source.nodeId()))
        .setStartOffset(range.fromOffset())
        .setEndOffset(range.toOffset());
    client.copyRanges(
        source.nodeId(),
        request,
        true,
        chunks -> {
          CopiedChunk chunk =
              chunks == null || chunks.isEmpty()
                  ? CopiedChunk.createEmpty(0, 0)
                  : chunks.getFirst();
          if (!chunk.batches().isEmpty()) {
            callback.accept(new ReadResult(chunk.batches(), chunk.endOffset()));
          } else {
            // Compaction may have emptied the part of the range that this source holds.
            long offset = Math.max(range.fromOffset(), chunk.endOffset());
            OffsetRange rest = new OffsetRange(offset, range.toOffset());
            readFromSources(groupId, otherNodeIds, rest, maxBytes, callback);
          }
        });
  }

  private void runTick() {
    loop.scheduleAligned(TransferService.TICK_MILLIS, this::runTick);
    // Sampling while idle keeps the usual WAL latency known when a scrub starts.
    disk.isCongested();

    scheduler.retryStalledTasks();
    startQueuedReads();
    long copiedBytes = scheduler.getCopiedBytes();
    double tickRate = (copiedBytes - copiedBytesAtLastTick) * 1000.0 / TransferService.TICK_MILLIS;
    bytesPerSecond += (tickRate - bytesPerSecond) / 4;
    copiedBytesAtLastTick = copiedBytes;
    // The rate decays, so a gap that no source can fill does not keep leaders away.
    if (isBackfilling != (scheduler.hasGaps() && bytesPerSecond >= 1)) {
      isBackfilling = !isBackfilling;
      onBackfillingChanged.accept(isBackfilling);
    }
  }
}
