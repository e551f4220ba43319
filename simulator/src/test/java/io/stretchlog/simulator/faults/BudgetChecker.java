package io.stretchlog.simulator.faults;

import io.stretchlog.kafka.KafkaService;
import io.stretchlog.replication.host.NodeLimits;
import io.stretchlog.simulator.SimulatedProcess;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Checks that no memory budget leaks. Only caches and retained entries outlast the traffic. */
final class BudgetChecker {
  private static final long TIMEOUT_MILLIS = 120_000;

  private BudgetChecker() {}

  /** Checks all budgets but the client buffers, which a waiting Fetch request uses. */
  static void checkWriteBudgets(FaultCluster cluster) {
    Map<String, ToLongFunction<SimulatedProcess>> gauges = new LinkedHashMap<>();
    gauges.put(
        "pending proposals", process -> getLimits(process).pendingProposals().getUsedBytes());
    gauges.put(
        "uncommitted entries", process -> getLimits(process).uncommittedEntries().getUsedBytes());
    gauges.put(
        "unreported writes", process -> getLimits(process).unreportedWrites().getUsedBytes());
    gauges.put("pinned entries", process -> getLimits(process).pinnedEntries().getUsedBytes());
    gauges.put("queued messages", process -> process.getReplication().getQueuedMessageBytes());
    gauges.put(
        "Produce window", process -> getKafka(process).getListener().getProduceInFlightBytes());
    gauges.put("held requests", process -> getKafka(process).getProduceLimits().getHeldBytes());
    gauges.put(
        "conversions",
        process -> getKafka(process).getProduceLimits().getConversionBudget().getUsedBytes());
    waitUntilZero(cluster, gauges);
  }

  /** Closes the clients, and checks all budgets. */
  static void checkAllBudgets(FaultCluster cluster) {
    cluster.closeClients();
    checkWriteBudgets(cluster);
    Map<String, ToLongFunction<SimulatedProcess>> gauges = new LinkedHashMap<>();
    gauges.put("requests", process -> getKafka(process).getStats().listener().requestBufferBytes());
    gauges.put(
        "responses", process -> getKafka(process).getStats().listener().responseBufferBytes());
    waitUntilZero(cluster, gauges);
  }

  /** Maintenance continues, so the budgets need not be zero at the same time. */
  private static void waitUntilZero(
      FaultCluster cluster, Map<String, ToLongFunction<SimulatedProcess>> gauges) {
    for (ClusterNode node : cluster.brokers) {
      gauges.forEach((name, gauge) ->
          cluster.waitUntilResolved(
              Invariant.BUDGETS_RELEASED,
              TIMEOUT_MILLIS,
              () -> {
                long usedBytes = node.isRunning() ? gauge.applyAsLong(node.getProcess()) : 0;
                return usedBytes == 0 ? null : node + " counts " + usedBytes + " bytes of " + name;
              }));
    }
  }

  private static NodeLimits getLimits(SimulatedProcess process) {
    return process.getReplication().getLimits();
  }

  private static KafkaService getKafka(SimulatedProcess process) {
    return process.clientServices().getKafka();
  }
}
