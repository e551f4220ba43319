package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.SliceRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferResponse;
import io.stretchlog.replication.congestion.RateLimiter;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.Transport;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Receives paced transfers. The source reads a large range in one piece and keeps it in memory;
 * this side pulls it in small slices, within one {@link TransferWindow} per source. Disks therefore
 * see large sequential I/O while the link sees an even flow. Callers bound the number of concurrent
 * transfers.
 */
final class TransferClient implements Transfers {
  private static final long CALL_TIMEOUT_MILLIS = 20_000;
  private static final int MIN_TRANSFER_BYTES = 64 << 10;
  private static final int MIN_UNCAPPED_TRANSFER_BYTES = 256 << 10;

  /** The windows of sources on equally loaded links differ by much less. */
  private static final int FASTER_WINDOW_RATIO = 6;

  /**
   * A response has at least one batch. Compaction can expand a batch to its decompressed size, by
   * default at most 64 MiB, plus its codec's overhead, which is at most a sixth.
   */
  private static final int MAX_RESPONSE_BYTES = 80 << 20;

  /** Bounds the time for which a wait under an earlier cap continues. */
  private static final long MAX_TIMER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The least rate from all sources together while consumers stall. A transfer has at least one
   * batch, so at the rate of a paused window each would take seconds.
   */
  private static final double STALLED_READER_BYTES_PER_SECOND = 3e6;

  /** That rate lasts until a consumer that still waits has been reported again. */
  private static final long STALLED_READER_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * BackfillScheduler.READER_TIMEOUT_MILLIS);

  /** The transfers from one source. */
  private final class Flow {
    TransferWindow window = createWindow();
    final RateLimiter spacing = new RateLimiter(loop.nanoTime());
    final ArrayDeque<Transfer> readQueue = new ArrayDeque<>();
    final ArrayDeque<Transfer> backfillQueue = new ArrayDeque<>();

    /** The flow's turn under the operator's cap. Taking turns keeps one from starving another. */
    long capDeadlineNanos = loop.nanoTime();

    final FlowLog log = new FlowLog(loop.nanoTime());

    long inFlightBytes;
    boolean isReadTurn;
    boolean hasTimer;
  }

  private final EventLoop loop;
  private final Transport transport;
  private final Rpc<TransferRequest, TransferResponse> rpc;
  private final BooleanSupplier isDiskCongested;
  private final IntPredicate areWritesDelayed;
  private final Map<Integer, Flow> flowsByNodeId = new HashMap<>();
  private volatile BackfillConfig config;
  private RateLimiter operatorCap;
  private long stalledReaderDeadlineNanos;

  TransferClient(
      EventLoop loop,
      Transport transport,
      Rpc<TransferRequest, TransferResponse> rpc,
      BackfillConfig config,
      BooleanSupplier isDiskCongested,
      IntPredicate areWritesDelayed) {
    this.loop = loop;
    this.transport = transport;
    this.rpc = rpc;
    this.config = config;
    this.isDiskCongested = isDiskCongested;
    this.areWritesDelayed = areWritesDelayed;
    operatorCap = new RateLimiter(loop.nanoTime());
    stalledReaderDeadlineNanos = loop.nanoTime();
  }

  /** Applies {@code newConfig} to the running transfers too. */
  void setConfig(BackfillConfig newConfig) {
    BackfillConfig previous = config;
    config = newConfig;
    if (config.maxBytesPerSecond() != previous.maxBytesPerSecond()) {
      operatorCap = new RateLimiter(loop.nanoTime());
      flowsByNodeId.values().forEach(flow -> flow.capDeadlineNanos = loop.nanoTime());
    }
    if (config.targetDelayMillis() != previous.targetDelayMillis()) {
      flowsByNodeId.values().forEach(flow -> flow.window = createWindow());
    }
  }

  private TransferWindow createWindow() {
    return new TransferWindow((long) (config.targetDelayMillis() * 1e6));
  }

  @Override
  public int getTransferBytes(int nodeId) {
    return computeTransferBytes(getFlow(nodeId).window.getBytes());
  }

  /** Thread-safe. */
  int computeTransferBytes(long windowBytes) {
    long bytes = Math.max(MIN_UNCAPPED_TRANSFER_BYTES, 3 * windowBytes);
    if (config.maxBytesPerSecond() > 0) {
      bytes = Math.min(bytes, config.maxBytesPerSecond() / 4);
    }
    return Math.clamp(bytes, MIN_TRANSFER_BYTES, Integer.MAX_VALUE);
  }

  @Override
  public void compareSources(int slowNodeId, List<Integer> nodeIds, Consumer<Boolean> callback) {
    long minBytes = (long) FASTER_WINDOW_RATIO * getFlow(slowNodeId).window.getBytes();
    callback.accept(
        nodeIds.stream()
            .anyMatch(id -> transport.isUp(id) && getFlow(id).window.getBytes() > minBytes));
  }

  @Override
  public void recordStalledReader() {
    stalledReaderDeadlineNanos = loop.nanoTime() + STALLED_READER_NANOS;
  }

  private double computeMinBytesPerSecond() {
    if (loop.nanoTime() - stalledReaderDeadlineNanos >= 0) {
      return 0;
    }
    long flowCount =
        flowsByNodeId.values().stream().filter(flow -> selectTransfer(flow) != null).count();
    return STALLED_READER_BYTES_PER_SECOND / Math.max(1, flowCount);
  }

  @Override
  public void copyRanges(
      int nodeId,
      CopyRequest request,
      boolean isConsumerRead,
      Consumer<@Nullable CopyResponse> callback) {
    TransferRequest stage = TransferRequest.newBuilder().setStage(request).build();
    callSource(
        nodeId,
        stage,
        header -> {
          if (header == null
              || !transport.isUp(nodeId)
              || header.getSize() < 0
              || header.getSize() > MAX_RESPONSE_BYTES) {
            callback.accept(null);
            return;
          }
          Transfer transfer = new Transfer(nodeId, header, callback);
          if (header.getData().size() == header.getSize()) {
            transfer.receiveSlice(transfer.takeNextSlice(header.getSize()), header.getData());
            return;
          }
          Flow flow = getFlow(nodeId);
          if (flow.inFlightBytes == 0) {
            flow.window.restartIfIdle(
                loop.nanoTime(), transport.getRoundTripTime(nodeId).minNanos());
          }
          (isConsumerRead ? flow.readQueue : flow.backfillQueue).add(transfer);
          requestSlices(flow);
        });
  }

  /**
   * Restarts all windows if a source in use has failed. They have grown while writes waited for its
   * leaders, and those writes are about to need the remaining links.
   */
  void onSourceLost(int nodeId) {
    Flow lostFlow = flowsByNodeId.get(nodeId);
    if (lostFlow != null && !lostFlow.window.isIdle(loop.nanoTime())) {
      flowsByNodeId.values().forEach(flow -> flow.window.restartGrowth(loop.nanoTime()));
    }
  }

  private Flow getFlow(int nodeId) {
    return flowsByNodeId.computeIfAbsent(nodeId, unused -> new Flow());
  }

  private void requestSlices(Flow flow) {
    flow.window.setMinRate(computeMinBytesPerSecond());
    while (!flow.hasTimer
        && flow.inFlightBytes < flow.window.updateLimitBytes(loop.currentTimeMillis())) {
      Transfer transfer = selectTransfer(flow);
      if (transfer == null) {
        return;
      }
      long nowNanos = loop.nanoTime();
      long waitNanos =
          Math.max(flow.spacing.getWaitNanos(nowNanos), flow.capDeadlineNanos - nowNanos);
      if (waitNanos > 0) {
        flow.hasTimer = true;
        loop.scheduleNanos(
            Math.min(waitNanos, MAX_TIMER_NANOS),
            () -> {
              flow.hasTimer = false;
              flow.window.recordTimerLateness(
                  loop.nanoTime(), loop.nanoTime() - nowNanos - waitNanos);
              requestSlices(flow);
            });
        return;
      }
      flow.isReadTurn = !flow.isReadTurn;
      requestSlice(flow, transfer, nowNanos);
    }
  }

  private static @Nullable Transfer selectTransfer(Flow flow) {
    Transfer read = peekUnfinished(flow.readQueue);
    Transfer backfill = peekUnfinished(flow.backfillQueue);
    return backfill == null || (read != null && flow.isReadTurn) ? read : backfill;
  }

  private static @Nullable Transfer peekUnfinished(ArrayDeque<Transfer> queue) {
    while (!queue.isEmpty() && !queue.getFirst().hasUnrequestedBytes()) {
      queue.removeFirst();
    }
    return queue.peekFirst();
  }

  private void requestSlice(Flow flow, Transfer transfer, long sentNanos) {
    SliceRequest slice = transfer.takeNextSlice(flow.window.getSliceBytes());
    flow.inFlightBytes += slice.getLength();
    TransferWindow.Departure departure = flow.window.createDeparture(sentNanos, flow.inFlightBytes);
    long burstNanos = flow.window.getBurstNanos();
    flow.spacing.recordEvent(sentNanos, flow.window.getSpacingNanos(slice.getLength()), burstNanos);
    if (config.maxBytesPerSecond() > 0) {
      operatorCap.recordEvent(
          sentNanos,
          TimeUnit.SECONDS.toNanos(slice.getLength()) / config.maxBytesPerSecond(),
          burstNanos);
      flow.capDeadlineNanos = sentNanos + operatorCap.getWaitNanos(sentNanos);
    }
    callSource(
        transfer.getNodeId(),
        TransferRequest.newBuilder().setSlice(slice).build(),
        response -> {
          flow.inFlightBytes -= slice.getLength();
          if (response == null) {
            transfer.fail();
          } else {
            updateWindow(flow, transfer.getNodeId(), departure, response);
            transfer.receiveSlice(slice, response.getData());
          }
          requestSlices(flow);
        });
  }

  private void updateWindow(
      Flow flow, int nodeId, TransferWindow.Departure departure, TransferResponse response) {
    long nowNanos = loop.nanoTime();
    boolean isReceiverBusy = isDiskCongested.getAsBoolean();
    boolean isPaused = areWritesDelayed.test(nodeId);
    flow.window.addSample(
        nowNanos,
        departure,
        transport.getRoundTripTime(nodeId).recentNanos(),
        isReceiverBusy || response.getIsDiskCongested());
    if (isPaused) {
      flow.window.yieldToWrites(nowNanos);
    }
    flow.log.recordSlice(
        response.getData().size(), isReceiverBusy, response.getIsDiskCongested(), isPaused);
    flow.log.writeIfDue(nowNanos, nodeId, flow.window);
  }

  private void callSource(
      int nodeId, TransferRequest request, Consumer<@Nullable TransferResponse> callback) {
    rpc.call(
        nodeId,
        Channel.BULK,
        request,
        CALL_TIMEOUT_MILLIS,
        new NullOnFailure<>(response ->
            callback.accept(response == null || response.getIsRefused() ? null : response)));
  }
}
