package io.stretchlog.simulator.faults;

import io.stretchlog.partition.PartitionHost;
import io.stretchlog.simulator.SimulatedProcess;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A client of one partition in one region. It acts on a timer and talks to one gateway at a time.
 */
abstract class ModelClient implements WorkloadClient {
  final FaultCluster cluster;
  final ModelLog log;
  final String region;

  private final int meanIntervalMillis;
  private final int timeoutMillis;
  private SimulatedProcess gateway;

  /** Counts connections; the responses of an earlier one are dropped. */
  private int connectionNumber;

  private int pendingRequestCount;
  private long lastActivityMillis;
  private long lastSuccessMillis;

  ModelClient(FaultCluster cluster, ModelLog log, String region, int meanIntervalMillis) {
    this.cluster = cluster;
    this.log = log;
    this.region = region;
    this.meanIntervalMillis = meanIntervalMillis;
    timeoutMillis = cluster.random.nextInt(1_000, 6_000);
  }

  /** Sends the next requests. A gateway is connected. */
  abstract void sendRequests();

  /** The connection has ended, and its pending requests will not be answered. */
  void onDisconnected() {}

  @Override
  public final String getRegion() {
    return region;
  }

  @Override
  public final void start() {
    cluster.scheduler.scheduleMillis(
        1 + (long) (cluster.random.nextExponential() * meanIntervalMillis), this::runTick);
  }

  final int getPendingRequestCount() {
    return pendingRequestCount;
  }

  @Override
  public final List<Long> listGroupIds() {
    return List.of(log.groupId);
  }

  @Override
  public final long getLastSuccessMillis() {
    return lastSuccessMillis;
  }

  final void recordSuccess(long sendMillis) {
    lastSuccessMillis = Math.max(lastSuccessMillis, sendMillis);
  }

  /**
   * Runs {@code request} on the gateway. {@code checker} gets every response, in a later step;
   * {@code handler} gets it only if the connection is still open.
   */
  final <T> void sendRequest(
      BiConsumer<PartitionHost, Consumer<T>> request, Consumer<T> checker, Consumer<T> handler) {
    SimulatedProcess process = gateway;
    int connection = connectionNumber;
    if (pendingRequestCount++ == 0) {
      lastActivityMillis = cluster.scheduler.getNowMillis();
    }
    process
        .getOwnerLoop(log.groupId)
        .execute(() ->
            request.accept(
                process.getPartitions(log.groupId),
                response ->
                    cluster.scheduler.scheduleMillis(
                        0,
                        () -> {
                          if (log.isDiscarded()) {
                            return;
                          }
                          checker.accept(response);
                          if (connection == connectionNumber) {
                            pendingRequestCount--;
                            lastActivityMillis = cluster.scheduler.getNowMillis();
                            handler.accept(response);
                          }
                        })));
  }

  final void disconnect() {
    gateway = null;
    connectionNumber++;
    pendingRequestCount = 0;
    onDisconnected();
  }

  private void runTick() {
    if (log.isDiscarded()) {
      return;
    }
    start();
    if (gateway != null && shouldDisconnect()) {
      disconnect();
    }
    if (gateway == null) {
      ClusterNode node = cluster.chooseGateway(region);
      gateway = node == null ? null : node.getProcess();
    }
    if (gateway != null) {
      sendRequests();
    }
  }

  private boolean shouldDisconnect() {
    if (gateway.getLoop().isKilled()) {
      return true;
    }
    return pendingRequestCount > 0
        ? cluster.scheduler.getNowMillis() - lastActivityMillis > timeoutMillis
        : cluster.random.nextInt(10) == 0 || gateway.broker().getAgent().isDraining();
  }

  @Override
  public String toString() {
    return "%s of group %d in region %s at node %s"
        .formatted(
            getClass().getSimpleName(),
            log.groupId,
            region,
            gateway == null ? "none" : gateway.getIdentity().nodeId());
  }
}
