package io.stretchlog.partition.backfill;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.TransferRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferResponse;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Pairs of brokers in two regions that share one capped link. Each source sends live messages at
 * random times, and each receiver pulls an endless backlog through the real transfer code.
 */
final class SharedLinkSimulation {
  /**
   * @param spareFraction backfill payload as a share of the capacity that live payload leaves
   * @param slowestShare the slowest receiver's rate as a share of the mean
   */
  record Measurement(
      double bytesPerSecond,
      double spareFraction,
      double liveP99Millis,
      double slowestShare,
      long endedSessionCount) {}

  private static final byte[] ZEROS = new byte[TransferServer.MAX_TRANSFER_BYTES];

  private final SimulatedScheduler scheduler;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> sources = new ArrayList<>();
  private final List<SimulatedNode> receivers = new ArrayList<>();
  private final List<TransferClient> clients = new ArrayList<>();
  private final List<TransferServer> servers = new ArrayList<>();
  private final List<Long> liveDelayNanos = new ArrayList<>();
  private final long liveBytesPerSecond;
  private long linkBytesPerSecond;
  private long maxLiveDelayNanos = Long.MAX_VALUE;
  private boolean isDiskCongested;
  private boolean areWritesDelayed;

  /** Live traffic takes 40% of {@code linkBytesPerSecond}. */
  SharedLinkSimulation(
      long seed, int pairCount, long linkBytesPerSecond, double rttMillis, BackfillConfig config) {
    scheduler = new SimulatedScheduler(seed);
    network = new SimulatedNetwork(scheduler);
    network.setRoundTripMillis("a", "b", rttMillis);
    setLinkBytesPerSecond(linkBytesPerSecond);
    liveBytesPerSecond = linkBytesPerSecond * 4 / 10;
    for (int pair = 0; pair < pairCount; pair++) {
      addPair(pair, config);
    }
    scheduler.runForMillis(1_000);
    for (int pair = 0; pair < pairCount; pair++) {
      scheduleLiveMessage(pair);
    }
  }

  void setJitterMillis(double millis) {
    network.setJitterMillis("a", "b", millis);
  }

  void setLinkBytesPerSecond(long bytesPerSecond) {
    linkBytesPerSecond = bytesPerSecond;
    network.setBytesPerSecond("a", "b", bytesPerSecond);
  }

  /** From now on, the receivers' event loops run for 1 ms after each pause. Heartbeats continue. */
  void pauseReceiversRepeatedly(long pauseMillis) {
    receivers.forEach(receiver -> receiver.getLoop().pauseThread());
    scheduler.scheduleMillis(
        pauseMillis, () -> receivers.forEach(receiver -> receiver.getLoop().resume()));
    scheduler.scheduleMillis(pauseMillis + 1, () -> pauseReceiversRepeatedly(pauseMillis));
  }

  /**
   * From now on, the round trip is {@code baseMillis} plus up to {@code maxMillis}, whatever the
   * load. Each value lasts for up to {@code maxDurationMillis}.
   */
  void varyRoundTrip(double baseMillis, double maxMillis, long maxDurationMillis) {
    network.setRoundTripMillis("a", "b", baseMillis + scheduler.getRandom().nextDouble(maxMillis));
    scheduler.scheduleMillis(
        scheduler.getRandom().nextLong(1, maxDurationMillis),
        () -> varyRoundTrip(baseMillis, maxMillis, maxDurationMillis));
  }

  /**
   * From now on, the round trip has a log-normal extra delay, whose p99 is 3.4 times its median.
   */
  void addLongTailedDelay(double baseMillis, double medianMillis) {
    double delayMillis = medianMillis * Math.exp(0.52 * scheduler.getRandom().nextGaussian());
    network.setRoundTripMillis("a", "b", baseMillis + delayMillis);
    scheduler.scheduleMillis(
        scheduler.getRandom().nextLong(1, 100), () -> addLongTailedDelay(baseMillis, medianMillis));
  }

  /**
   * For {@code durationMillis}, the receivers' event loops run for 1 ms after each random pause.
   */
  void pauseReceiversRandomly(long meanPauseMillis, long durationMillis) {
    long pauseMillis = (long) (meanPauseMillis * scheduler.getRandom().nextExponential());
    if (pauseMillis < durationMillis) {
      receivers.forEach(receiver -> receiver.getLoop().pauseThread());
      scheduler.scheduleMillis(
          pauseMillis, () -> receivers.forEach(receiver -> receiver.getLoop().resume()));
      scheduler.scheduleMillis(
          pauseMillis + 1,
          () -> pauseReceiversRandomly(meanPauseMillis, durationMillis - pauseMillis - 1));
    }
  }

  /** Tells the first receiver that its source has failed, but keeps that source running. */
  void reportSourceLoss() {
    clients.getFirst().onSourceLost(0);
  }

  void setConfig(BackfillConfig config) {
    clients.forEach(client -> client.setConfig(config));
  }

  void setWritesDelayed(boolean areWritesDelayed) {
    this.areWritesDelayed = areWritesDelayed;
  }

  /** From now on, a live message that takes over {@code maxMillis} pauses backfill for 500 ms. */
  void pauseBackfillAbove(long maxMillis) {
    maxLiveDelayNanos = maxMillis * 1_000_000;
  }

  private void recordLiveDelay(long delayNanos) {
    liveDelayNanos.add(delayNanos);
    if (delayNanos > maxLiveDelayNanos && !areWritesDelayed) {
      areWritesDelayed = true;
      scheduler.scheduleMillis(500, () -> areWritesDelayed = false);
    }
  }

  void setDiskCongested(boolean isDiskCongested) {
    this.isDiskCongested = isDiskCongested;
  }

  /** Starts the receivers one after another, evenly over {@code spreadMillis}. */
  void startBackfill(long spreadMillis) {
    for (int pair = 0; pair < clients.size(); pair++) {
      int startedPair = pair;
      for (int i = 0; i < ChunkClient.MIN_TRANSFERS_PER_SOURCE; i++) {
        receivers
            .get(pair)
            .getLoop()
            .scheduleMillis(spreadMillis * pair / clients.size(), () -> copyForever(startedPair));
      }
    }
  }

  Measurement measureFor(long millis) {
    long[] startBytes = servers.stream().mapToLong(TransferServer::getServedBytes).toArray();
    liveDelayNanos.clear();
    scheduler.runForMillis(millis);
    double[] rates = new double[servers.size()];
    Arrays.setAll(rates, i -> (servers.get(i).getServedBytes() - startBytes[i]) * 1000.0 / millis);
    double totalRate = Arrays.stream(rates).sum();
    Collections.sort(liveDelayNanos);
    return new Measurement(
        totalRate,
        totalRate / (linkBytesPerSecond - liveBytesPerSecond),
        liveDelayNanos.isEmpty()
            ? Double.POSITIVE_INFINITY
            : liveDelayNanos.get(liveDelayNanos.size() * 99 / 100) / 1e6,
        Arrays.stream(rates).min().orElseThrow() * rates.length / totalRate,
        receivers.stream().mapToLong(n -> n.getTransport().getStats().endedSessionCount()).sum());
  }

  private void addPair(int pair, BackfillConfig config) {
    SimulatedNode source = network.startNode(2 * pair, "a", 1);
    SimulatedNode receiver = network.startNode(2 * pair + 1, "b", 1);
    sources.add(source);
    receivers.add(receiver);
    source.getTransport().declarePeer(receiver.getAddress());
    receiver.getTransport().declarePeer(source.getAddress());
    receiver.getTransport().setInterest(Service.REPLICATION, 2 * pair, PeerInterest.FAST);
    receiver
        .getTransport()
        .registerHandler(
            Service.REPLICATION,
            (peer, channel, payload) ->
                recordLiveDelay(scheduler.getNowNanos() - payload.getLong()));
    TransferServer server =
        new TransferServer(
            source.getLoop(),
            (request, maxBytes, callback) ->
                source.getLoop().scheduleMillis(2, () -> callback.accept(createResponse(maxBytes))),
            () -> isDiskCongested);
    createRpc(source).setHandler(server);
    servers.add(server);
    clients.add(
        new TransferClient(
            receiver.getLoop(),
            receiver.getTransport(),
            createRpc(receiver),
            config,
            () -> false,
            _ -> areWritesDelayed));
  }

  private static Rpc<TransferRequest, TransferResponse> createRpc(SimulatedNode node) {
    return new Rpc<>(
        node.getLoop(),
        node.getTransport(),
        Service.BACKFILL,
        TransferRequest.parser(),
        TransferResponse.parser());
  }

  private static CopyResponse createResponse(int sizeBytes) {
    CopyResponse.Builder response = CopyResponse.newBuilder();
    response
        .addChunksBuilder()
        .addBatchesBuilder()
        .setData(UnsafeByteOperations.unsafeWrap(ZEROS, 0, sizeBytes));
    return response.build();
  }

  private void copyForever(int pair) {
    TransferClient client = clients.get(pair);
    client.copyRanges(
        2 * pair,
        CopyRequest.newBuilder().setMaxBytes(client.getTransferBytes(2 * pair)).build(),
        false,
        response ->
            receivers
                .get(pair)
                .getLoop()
                .scheduleMillis(response == null ? 250 : 0, () -> copyForever(pair)));
  }

  private void scheduleLiveMessage(int pair) {
    SimulatedNode source = sources.get(pair);
    // A broker sends what one WAL write of about a millisecond holds, and at least one record.
    int messageBytes = (int) Math.max(1_200, liveBytesPerSecond / sources.size() / 1_000);
    double meanGapNanos = 1e9 * messageBytes * sources.size() / liveBytesPerSecond;
    source
        .getLoop()
        .scheduleNanos(
            (long) (scheduler.getRandom().nextExponential() * meanGapNanos),
            () -> {
              byte[] message =
                  ByteBuffer.allocate(messageBytes).putLong(scheduler.getNowNanos()).array();
              source
                  .getTransport()
                  .send(2 * pair + 1, Channel.LIVE, Service.REPLICATION, Payload.of(message));
              scheduleLiveMessage(pair);
            });
  }
}
