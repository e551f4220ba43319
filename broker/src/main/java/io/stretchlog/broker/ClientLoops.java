package io.stretchlog.broker;

import io.stretchlog.kafka.KafkaService.LoopBackend;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Starts a broker's client loops, and connects them to its partitions. Used on the core loop. */
final class ClientLoops {
  private ClientLoops() {}

  /** Returns the loops that serve connections: the core loop if no client loop is configured. */
  static List<LoopBackend> startLoops(
      BrokerNode node, int nodeId, Tuning tuning, PartitionClient corePartitions) {
    EventLoop coreLoop = node.getLoops().getCoreLoop();
    long pollIntervalNanos =
        TimeUnit.MICROSECONDS.toNanos(tuning.get(Settings.TRANSPORT_POLL_INTERVAL_MICROS));
    List<LoopBackend> backends = new ArrayList<>();
    int loopCount = LoopCounts.readFrom(tuning).clientLoopCount();
    for (int number = 1; number <= loopCount; number++) {
      EventLoop loop =
          coreLoop.startChildLoop("client-" + nodeId + "-" + number, pollIntervalNanos);
      node.getReplication().getHealth().watchClientLoop(loop);
      backends.add(new LoopBackend(loop, node.createPartitionClient(loop)));
    }
    return backends.isEmpty() ? List.of(new LoopBackend(coreLoop, corePartitions)) : backends;
  }
}
