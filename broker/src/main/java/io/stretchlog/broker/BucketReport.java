package io.stretchlog.broker;

import io.stretchlog.metadata.BucketState;
import io.stretchlog.monitoring.MetricWriter;
import io.stretchlog.partition.remote.RemoteStats;
import java.util.EnumSet;
import java.util.Map;

/** Reports a broker's use of its region's bucket. A region without one reports nothing. */
final class BucketReport {
  private BucketReport() {}

  static void addCounters(Map<String, Long> counters, RemoteStats stats) {
    if (stats.state() != BucketState.NOT_CONFIGURED) {
      counters.put(BucketState.COUNTER_NAME, (long) stats.state().ordinal());
      counters.put(BucketState.UNVERIFIED_COUNTER_NAME, stats.unverifiedReplicaCount());
      counters.put(BucketState.HOLD_COUNTER_NAME, stats.holdsDeletions() ? 1L : 0L);
      counters.put("remoteStoredBytes", stats.storedBytes());
      counters.put("remotePendingBytes", stats.pendingBytes());
      counters.put("remoteLostObjectCount", stats.lostObjectCount());
    }
  }

  static void writeMetrics(MetricWriter writer, RemoteStats stats) {
    if (stats.state() == BucketState.NOT_CONFIGURED) {
      return;
    }
    for (BucketState state : EnumSet.complementOf(EnumSet.of(BucketState.NOT_CONFIGURED))) {
      writer.addGauge(
          "remote_storage_state",
          "1 for the state of the region's bucket.",
          state == stats.state() ? 1 : 0,
          "state",
          state.formatName());
    }
    writer.addGauge(
        "remote_deletions_held",
        "1 while objects from before a start of the whole cluster are kept.",
        stats.holdsDeletions() ? 1 : 0);
    writer.addGauge("remote_objects", "Objects that replicas rely on.", stats.objectCount());
    writer.addGauge("remote_stored_bytes", "Their size.", stats.storedBytes());
    writer.addGauge(
        "remote_pending_bytes", "Sealed records that wait for their upload.", stats.pendingBytes());
    writer.addCounter("remote_uploaded_bytes", "Bytes of uploaded objects.", stats.uploadedBytes());
    writer.addCounter("remote_read_bytes", "Bytes read from objects.", stats.readBytes());
    writer.addCounter("remote_requests", "Requests to the bucket.", stats.requestCount());
    writer.addCounter(
        "remote_lost_objects", "Objects that proved missing or corrupt.", stats.lostObjectCount());
  }
}
