package io.stretchlog.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageStats;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.TransportStats;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers offer more than the brokers' CPUs or disks can process. */
class NodeOverloadTest {
  private static final double BROKER_BYTES_PER_SECOND = 8e6;
  private static final long MIN_IO_NANOS = 1_500_000;
  private static final long MAX_BUSY_NANOS = MILLISECONDS.toNanos(2);

  private static final int WEAKEST_BROKER_ID = 3;

  enum Resource {
    CPU,
    /** The CPU of the core loop, in a broker with two client and two replica loops. */
    CORE_LOOP,
    /** The CPU of both replica loops of such a broker; only broker 3 is limited. */
    REPLICA_LOOPS,
    DISK
  }

  /** A resource that needs a fixed time for each byte of its work. */
  private final class Server {
    private final LongSupplier totalWorkBytes;
    private double bytesPerSecond;
    private long chargedBytes;
    private long idleAtNanos;

    Server(LongSupplier totalWorkBytes, double bytesPerSecond) {
      this.totalWorkBytes = totalWorkBytes;
      this.bytesPerSecond = bytesPerSecond;
      chargedBytes = totalWorkBytes.getAsLong();
    }

    /** Returns the time that the work done so far still takes. */
    long getBusyNanos() {
      long nowNanos = load.cluster.scheduler.getNowNanos();
      long newBytes = totalWorkBytes.getAsLong() - chargedBytes;
      chargedBytes += newBytes;
      idleAtNanos = Math.max(idleAtNanos, nowNanos) + (long) (1e9 * newBytes / bytesPerSecond);
      return idleAtNanos - nowNanos;
    }
  }

  private final Map<Integer, Server> servers = new HashMap<>();
  private OverloadedCluster load;

  /** With a {@code spareFactor} above 1, broker 3 alone is overloaded. */
  @ParameterizedTest
  @CsvSource({
    "CPU, 1, 1, 3",
    "CPU, 1, 3, 1.5",
    "CPU, 3, 1, 1.5",
    "CORE_LOOP, 1, 3, 1.5",
    "REPLICA_LOOPS, 1, 3, 1.5",
    "DISK, 1, 1, 3",
    "DISK, 1, 1.3, 1.5",
    "DISK, 3, 1, 1.5"
  })
  void anOverloadKeepsTheGoodputAndItsBacklogDrains(
      Resource resource, int brokersPerRegion, double spareFactor, double loadFactor) {
    startCluster(resource, brokersPerRegion, spareFactor);
    load.assertOverloadIsHarmless(loadFactor, 8);
  }

  @ParameterizedTest
  @CsvSource({"CPU, 1700", "DISK, 6000"})
  void aResourceThatDegradesDuringAnOverloadIsDetected(Resource resource, long timeoutMillis) {
    startCluster(resource, 1, 1);
    load.offerLoad(1.5);
    load.measureGoodput(4);
    servers.get(WEAKEST_BROKER_ID).bytesPerSecond /= 10;
    load.cluster.scheduler.runUntil(() -> load.isJudgedImpaired(WEAKEST_BROKER_ID), timeoutMillis);
  }

  private void startCluster(Resource resource, int brokersPerRegion, double spareFactor) {
    load =
        new OverloadedCluster(
            brokersPerRegion,
            brokersPerRegion * BROKER_BYTES_PER_SECOND,
            cluster -> {
              if (resource == Resource.CORE_LOOP || resource == Resource.REPLICA_LOOPS) {
                cluster.clientLoopCounts = () -> 2;
                cluster.replicaLoopCounts = () -> 2;
              }
            });
    for (int brokerId : load.brokerIds) {
      SimulatedProcess process = load.cluster.getProcess(brokerId);
      double bytesPerSecond =
          BROKER_BYTES_PER_SECOND * (brokerId == WEAKEST_BROKER_ID ? 1 : spareFactor);
      if (resource == Resource.REPLICA_LOOPS) {
        if (brokerId == WEAKEST_BROKER_ID) {
          throttleReplicaLoops(process, bytesPerSecond);
        }
      } else if (resource != Resource.DISK) {
        // Each of a record's two copies passes two of its three brokers.
        servers.put(brokerId, new Server(() -> countPeerBytes(process), 4 * bytesPerSecond / 3));
        throttleLoop(process.getLoop(), servers.get(brokerId));
      } else {
        // The WAL and a segment each store a record.
        servers.put(brokerId, new Server(() -> countWrittenBytes(process), 2 * bytesPerSecond));
      }
    }
    if (resource == Resource.DISK) {
      load.cluster.maxIoNanos =
          id -> MIN_IO_NANOS + (servers.containsKey(id) ? servers.get(id).getBusyNanos() : 0);
    }
    load.startProducers();
  }

  private static long countPeerBytes(SimulatedProcess process) {
    TransportStats stats = process.node().getTransport().getStats();
    return stats.liveSentBytes() + stats.receivedBytes();
  }

  private static long countWrittenBytes(SimulatedProcess process) {
    StorageStats stats = process.storage().getStats();
    return stats.walWrittenBytes() + stats.segmentWrittenBytes();
  }

  /** Stops the loops after the task that exhausts their time, so that their inboxes grow. */
  private void throttleReplicaLoops(SimulatedProcess process, double bytesPerSecond) {
    Storage storage = process.storage();
    // The WAL pads its writes by about an eighth.
    Server cpu =
        new Server(
            () -> storage.getStats().walWrittenBytes() + storage.getWal().getPendingBytes(),
            9 * bytesPerSecond / 8);
    List<SimulatedLoop> loops = process.getLoop().listChildLoops("replica");
    loops.forEach(loop -> throttleLoop(loop, cpu));
    load.cluster.scheduler.setAfterStep(() -> {
      if (cpu.getBusyNanos() > MAX_BUSY_NANOS) {
        loops.forEach(SimulatedLoop::pauseThread);
      }
    });
  }

  /** Stops the loop after each millisecond of tasks, for as long as their work takes. */
  private void throttleLoop(SimulatedLoop loop, Server cpu) {
    boolean isBusy = cpu.getBusyNanos() > MAX_BUSY_NANOS;
    if (isBusy) {
      loop.pauseThread();
    } else {
      loop.resume();
    }
    load.cluster.scheduler.scheduleMillis(1, () -> throttleLoop(loop, cpu));
  }
}
