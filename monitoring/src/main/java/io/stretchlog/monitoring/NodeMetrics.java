package io.stretchlog.monitoring;

import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.replication.host.ReplicationNode;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageStats;
import io.stretchlog.transport.Transport;
import io.stretchlog.transport.TransportStats;

/** The metrics that brokers and controllers have in common. Create and use it on the loop. */
public final class NodeMetrics {
  private final Storage storage;
  private final Transport transport;
  private final ReplicationNode groups;
  private final LatencyHistogram walLatency =
      new LatencyHistogram(
          "wal_write_duration_seconds",
          "Duration of a durable WAL write.",
          0.25,
          0.5,
          1,
          2,
          4,
          8,
          16,
          32,
          64,
          128,
          256,
          512,
          1024);

  public NodeMetrics(Storage storage, Transport transport, ReplicationNode groups) {
    this.storage = storage;
    this.transport = transport;
    this.groups = groups;
    storage.setWalWriteObserver(walLatency::recordNanos);
  }

  public LatencyHistogram getWalLatency() {
    return walLatency;
  }

  public void writeMetrics(MetricWriter writer) {
    writeLeadership(writer);
    writeReplication(writer, groups.getStats());
    writeTransport(writer, transport.getStats());
    writeStorage(writer, storage.getStats());
  }

  private void writeLeadership(MetricWriter writer) {
    writer.addGauge("leaders", "Raft groups that this node leads.", groups.getLedGroupCount());
    writer.addGauge(
        "leaderless_replicas",
        "Local replicas that know no leader.",
        groups.getLeaderlessGroupCount());
  }

  private void writeReplication(MetricWriter writer, ReplicationStats stats) {
    writer.addCounter(
        "elections_won",
        "Elections won, leadership transfers included.",
        stats.getElectionWinCount());
    writer.addCounter(
        "leadership_transfers",
        "Leadership transfers started.",
        stats.getLeadershipTransferCount());
    writer.addCounter(
        "applied_commands", "Commands applied by local replicas.", stats.getAppliedCommandCount());
    writer.addCounter(
        "installed_snapshots",
        "Snapshots installed from a leader.",
        stats.getInstalledSnapshotCount());
    writer.addCounter(
        "reference_misses",
        "Entries sent by reference whose payload was not held.",
        stats.getReferenceMissCount());
    writer.addCounter(
        "resent_proposals",
        "Proposals resent after a leader change or reconnect.",
        stats.getResentProposalCount());
    writer.addCounter(
        "failed_proposals",
        "Proposals that were refused or timed out.",
        stats.getFailedProposalCount());
    writer.addGauge(
        "pending_proposal_bytes",
        "Bytes of proposals that await their commit.",
        groups.getPendingProposalBytes());
  }

  private static void writeTransport(MetricWriter writer, TransportStats stats) {
    writer.addGauge("peer_sessions", "Peer sessions that are up.", stats.sessionCount());
    writer.addGauge(
        "relayed_peer_sessions",
        "Peer sessions relayed through the third region.",
        stats.relayedSessionCount());
    writer.addCounter(
        "ended_peer_sessions", "Peer sessions that have ended.", stats.endedSessionCount());
    String sentHelp = "Bytes sent to peers.";
    writer.addCounter("peer_sent_bytes", sentHelp, stats.liveSentBytes(), "channel", "live");
    writer.addCounter("peer_sent_bytes", sentHelp, stats.bulkSentBytes(), "channel", "bulk");
    writer.addCounter("peer_received_bytes", "Bytes received from peers.", stats.receivedBytes());
    writer.addCounter(
        "wan_sent_bytes",
        "Bytes for peers in other regions, before compression.",
        stats.crossRegionSentBytes());
  }

  private void writeStorage(MetricWriter writer, StorageStats stats) {
    writer.addHistogram(walLatency);
    writer.addGauge(
        "wal_running_write_seconds",
        "Age of the WAL write in progress.",
        storage.getWal().getRunningWriteNanos() / 1e9);
    writer.addCounter("wal_written_bytes", "Bytes written to the WAL.", stats.walWrittenBytes());
    writer.addGauge(
        "wal_retained_bytes",
        "WAL bytes that no checkpoint has released.",
        stats.walRetainedBytes());
    writer.addGauge(
        "storage_pressure",
        "Backlog of disk writes, from 0 to its limit of 1.",
        storage.getWal().getPressure());
    writer.addCounter("checkpoints", "Completed checkpoints.", stats.checkpointCount());
    writer.addCounter(
        "segment_written_bytes",
        "Bytes written to segments, before compression.",
        stats.segmentWrittenBytes());
    writer.addGauge(
        "extent_bytes", "Bytes in shared files that wait for a merge.", stats.extentBytes());
    writer.addCounter("segment_read_bytes", "Bytes read from segments.", stats.segmentReadBytes());
    writer.addCounter(
        "damaged_ranges", "Segment ranges that were found damaged.", stats.damagedRangeCount());
    writer.addCounter(
        "segment_compression_input_bytes",
        "Segment bytes before compression.",
        stats.compressionInputBytes());
    writer.addCounter(
        "segment_compression_output_bytes",
        "Segment bytes after compression.",
        stats.compressionOutputBytes());
    writer.addCounter(
        "segment_incompressible_bytes",
        "Segment bytes left raw because a sample did not shrink.",
        stats.incompressibleBytes());
    writer.addGauge("disk_free_bytes", "Free space of the data directory.", stats.freeBytes());
    writer.addFlag(
        "disk_full",
        "1 while the node refuses writes for lack of space.",
        storage.getWal().isFull());
  }
}
