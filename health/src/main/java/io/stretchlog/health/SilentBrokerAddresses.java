package io.stretchlog.health;

import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.health.proto.HealthReport;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Passes on the client addresses of brokers that have just gone silent. A neighbor that starts
 * meanwhile has no other proof that they belong to this cluster, and would move their producers.
 * See journal/bugs/two-brokers-reorder-at-neighbor-restart.md.
 */
final class SilentBrokerAddresses {
  /** The lease of a broker's pins. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Keeps the heartbeats small when a whole region is lost. */
  private static final int MAX_ADDRESS_COUNT = 2;

  private record Entry(BrokerReport address, long silenceNanos) {}

  private final Map<Integer, Entry> entriesByNodeId = new TreeMap<>();

  /** Records that broker {@code nodeId}, which last sent {@code report}, is silent. */
  void recordSilence(int nodeId, BrokerReport report, long nowNanos) {
    BrokerReport address =
        BrokerReport.newBuilder()
            .setClientHost(report.getClientHost())
            .setClientPort(report.getClientPort())
            .setPinnedClientPort(report.getPinnedClientPort())
            .build();
    entriesByNodeId.put(nodeId, new Entry(address, nowNanos));
  }

  void addToReport(HealthReport.Builder report, long nowNanos) {
    entriesByNodeId.values().removeIf(entry -> nowNanos - entry.silenceNanos() > RETENTION_NANOS);
    if (entriesByNodeId.size() <= MAX_ADDRESS_COUNT) {
      entriesByNodeId.values().forEach(entry -> report.addSilentBrokers(entry.address()));
    }
  }
}
