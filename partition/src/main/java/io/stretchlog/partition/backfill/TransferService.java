package io.stretchlog.partition.backfill;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.TransferRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferResponse;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.SessionView;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The part of backfill that a node has once: the pacing of each link, and the staged responses. It
 * runs on the core loop, and leaves the logs to each loop's {@link Backfill}.
 */
public final class TransferService {
  static final long TICK_MILLIS = 500;

  /** After this time a source starts no further read for a request. */
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final OwnerLoops loops;
  private final NodeHealth health;
  private final Storage storage;
  private final Executor worker;
  private final BackfillConfig config;
  private final DiskCongestionMonitor disk;
  private final TransferClient client;
  private final TransferServer server;
  private final Map<Integer, Backfill> backfillsByLoop = new HashMap<>();
  private final Set<Integer> backfillingLoopIndexes = new HashSet<>();
  private long savedBytes;

  /** Registers the {@link Service#BACKFILL} handler and starts the timer. */
  public TransferService(
      NodeGroups groups,
      Transport transport,
      Storage storage,
      Executor worker,
      BackfillConfig config) {
    this.worker = worker;
    loops = groups.getLoops();
    health = groups.getHealth();
    this.storage = storage;
    this.config = config;
    EventLoop loop = loops.getCoreLoop();
    CongestionMonitor congestion = groups.getCongestionMonitor();
    disk = new DiskCongestionMonitor(loop, storage);
    Rpc<TransferRequest, TransferResponse> rpc =
        new Rpc<>(
            loop, transport, Service.BACKFILL, TransferRequest.parser(), TransferResponse.parser());
    server = new TransferServer(loop, this::createResponse, disk::isCongested);
    rpc.setHandler(server);
    client =
        new TransferClient(
            loop,
            transport,
            rpc,
            config,
            () -> disk.isCongested() || congestion.shouldBackfillYield(),
            nodeId -> congestion.shouldBackfillPause(health.getProbeLagNanos(nodeId)));
    transport.addSessionListener(
        new SessionListener() {
          @Override
          public void onSessionDown(NodeInfo peer) {
            server.discardResponsesOfNode(peer.nodeId());
            client.onSourceLost(peer.nodeId());
          }
        });
    loop.scheduleAligned(TICK_MILLIS, this::runTick);
  }

  /**
   * Creates the backfill of one loop, before that loop runs.
   *
   * @param replicas a live view of that loop's logs by id, with a deterministic order
   */
  public Backfill createBackfill(
      int loopIndex,
      SessionView sessions,
      SourceGenerations generations,
      Map<Long, ? extends BackfillReplica> replicas) {
    LoopBridge bridge = loops.getBridge(loopIndex);
    Transfers transfers = bridge.isDirect() ? client : new BridgedTransfers(client, bridge);
    Backfill backfill =
        new Backfill(
            bridge.getOwnerLoop(),
            loops.getPartitionLoopCount(),
            sessions,
            new ChunkClient(transfers, bridge.getOwnerLoop(), worker, this::acceptsCompression),
            storage.getLoopStorage(loopIndex),
            config,
            generations,
            replicas,
            isBackfilling -> bridge.runOnCore(() -> setBackfilling(loopIndex, isBackfilling)));
    backfillsByLoop.put(loopIndex, backfill);
    return backfill;
  }

  /** Applies {@code newConfig} to the transfers and to each loop's scrub. */
  public void setConfig(BackfillConfig newConfig) {
    client.setConfig(newConfig);
    loops.runOnAll(
        (loopIndex, onComplete) -> {
          Objects.requireNonNull(backfillsByLoop.get(loopIndex)).setConfig(newConfig);
          onComplete.run();
        },
        () -> {});
  }

  /**
   * Returns the bytes sent to other brokers, for their backfill or their consumers, before
   * compression.
   */
  public long getServedBytes() {
    return server.getServedBytes() + savedBytes;
  }

  /** Returns the part of {@link #getServedBytes} that compression has kept off the links. */
  public long getSavedBytes() {
    return savedBytes;
  }

  private void setBackfilling(int loopIndex, boolean isBackfilling) {
    if (isBackfilling) {
      backfillingLoopIndexes.add(loopIndex);
    } else {
      backfillingLoopIndexes.remove(loopIndex);
    }
    health.setBackfilling(!backfillingLoopIndexes.isEmpty());
  }

  /** Thread-safe. */
  private boolean acceptsCompression() {
    return config.acceptsCompression() && storage.getFormatVersion() >= FormatVersion.COMPRESSION;
  }

  private void createResponse(CopyRequest request, int maxBytes, Consumer<CopyResponse> callback) {
    readRanges(
        request,
        maxBytes,
        loops.getCoreLoop().nanoTime() + READ_TIMEOUT_NANOS,
        new ArrayList<>(),
        chunks -> {
          if (request.getAcceptsCompression()) {
            worker.execute(() -> compressChunks(chunks, callback));
          } else {
            callback.accept(ChunkCodec.encodeChunks(chunks, /* shouldCompress= */ false));
          }
        });
  }

  /** Runs on the worker. */
  private void compressChunks(List<CopiedChunk> chunks, Consumer<CopyResponse> callback) {
    CopyResponse response = ChunkCodec.encodeChunks(chunks, /* shouldCompress= */ true);
    loops
        .getCoreLoop()
        .execute(() -> {
          savedBytes += ChunkCodec.countSavedBytes(response);
          callback.accept(response);
        });
  }

  /**
   * A response answers a prefix of the ranges, so each run of ranges with one owner is read in
   * turn. A requester with the same number of loops sends a single run.
   */
  private void readRanges(
      CopyRequest request,
      int maxBytes,
      long deadlineNanos,
      List<CopiedChunk> chunks,
      Consumer<List<CopiedChunk>> callback) {
    List<CopyRequest.Range> ranges =
        request.getRangesList().subList(chunks.size(), request.getRangesCount());
    long timeoutNanos = deadlineNanos - loops.getCoreLoop().nanoTime();
    if (ranges.isEmpty() || maxBytes <= 0 || (timeoutNanos <= 0 && !chunks.isEmpty())) {
      callback.accept(chunks);
      return;
    }
    int loopIndex = getLoopIndex(ranges.getFirst());
    CopyRequest run =
        request.toBuilder()
            .clearRanges()
            .addAllRanges(
                ranges.stream().takeWhile(range -> getLoopIndex(range) == loopIndex).toList())
            .build();
    Backfill backfill = Objects.requireNonNull(backfillsByLoop.get(loopIndex));
    loops
        .getBridge(loopIndex)
        .<List<CopiedChunk>>callOnOwner(
            onRead -> backfill.readLocalRanges(run, maxBytes, timeoutNanos, onRead),
            part -> {
              boolean isComplete = part.size() == run.getRangesCount();
              long partBytes = part.stream().mapToLong(CopiedChunk::countBytes).sum();
              chunks.addAll(part);
              int remainingBytes = isComplete ? (int) (maxBytes - partBytes) : 0;
              readRanges(request, remainingBytes, deadlineNanos, chunks, callback);
            });
  }

  private int getLoopIndex(CopyRequest.Range range) {
    return loops.getTable().getLoopIndex(SegmentStore.getGroupId(range.getGroupId()));
  }

  private void runTick() {
    loops.getCoreLoop().scheduleAligned(TICK_MILLIS, this::runTick);
    // Sampling while idle keeps the usual WAL latency known when a backfill starts.
    disk.isCongested();
    server.discardIdleResponses();
  }
}
