package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import io.stretchlog.storage.api.OffsetRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Knows, from the true state of processes, buckets and links, when each region last had a readable
 * copy of each group, and when two regions last had a direct link. It also holds those faults.
 */
final class CopyOracle {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  /** By region, what happens to every request to its bucket. */
  final Map<String, Fault> bucketFaults = new TreeMap<>();

  /** By key, the process that has failed to read the object, which stays unreadable. */
  final Map<String, SimulatedProcess> readersByUnreadableKey = new TreeMap<>();

  /** The regions between whose two neighbors the link is cut. */
  final Set<String> relayRegions = new TreeSet<>();

  private record Copy(long groupId, String region, boolean needsBucket) {}

  private final TieredFixture fixture;
  private final SimulatedCluster cluster;
  private final Map<Copy, Long> readableMillis = new HashMap<>();
  private final Map<String, Long> dispensableMillis = new HashMap<>();
  private final Map<String, Long> bucketFaultMillis = new HashMap<>();

  CopyOracle(TieredFixture fixture) {
    this.fixture = fixture;
    cluster = fixture.cluster;
    sampleState();
  }

  /** Asserts that {@code region} has had a readable copy within the last {@code maxAgeMillis}. */
  void assertCopy(
      String event, Partition group, String region, boolean needsBucket, long maxAgeMillis) {
    assertThat(computeAge(readableMillis.get(new Copy(group.groupId(), region, needsBucket))))
        .as("%s: ms since region %s could read %s", event, region, group)
        .isLessThanOrEqualTo(maxAgeMillis);
  }

  /** Returns whether the link between the other regions has been cut for {@code durationMillis}. */
  boolean isRelay(String region, long durationMillis) {
    return computeAge(dispensableMillis.get(region)) > durationMillis;
  }

  boolean hasBucketFailed(String region, long maxAgeMillis) {
    return computeAge(bucketFaultMillis.get(region)) <= maxAgeMillis;
  }

  boolean isResponsive(int nodeId) {
    return cluster.isRunning(nodeId) && !cluster.getProcess(nodeId).getLoop().isPaused();
  }

  private long computeAge(Long timeMillis) {
    return timeMillis == null ? Long.MAX_VALUE : cluster.scheduler.getNowMillis() - timeMillis;
  }

  private void sampleState() {
    cluster.scheduler.scheduleMillis(SAMPLE_INTERVAL_MILLIS, this::sampleState);
    long nowMillis = cluster.scheduler.getNowMillis();
    bucketFaults.keySet().forEach(region -> bucketFaultMillis.put(region, nowMillis));
    SimulatedCluster.REGIONS.stream()
        .filter(region -> !relayRegions.contains(region))
        .forEach(region -> dispensableMillis.put(region, nowMillis));
    for (Partition group : cluster.getImage().streamGroups().toList()) {
      for (ReplicaId member : group.getMembers()) {
        if (isComplete(group.groupId(), member)) {
          readableMillis.put(new Copy(group.groupId(), member.region(), false), nowMillis);
          if (group.groupId() != fixture.groupId || canReadObjects(member)) {
            readableMillis.put(new Copy(group.groupId(), member.region(), true), nowMillis);
          }
        }
      }
    }
  }

  private boolean isComplete(long groupId, ReplicaId member) {
    SimulatedProcess process = cluster.getProcess(member.nodeId());
    return isResponsive(member.nodeId())
        && member.equals(process.getGroups(groupId).findIdentity(groupId))
        && !process.getGroups(groupId).hasGaps(groupId);
  }

  /** Damage that no read of this process has found counts as readable: nothing could know it. */
  private boolean canReadObjects(ReplicaId member) {
    SimulatedProcess process = cluster.getProcess(member.nodeId());
    List<OffsetRange> storedRanges =
        fixture.getBucket(member.nodeId()).listDataKeys().stream()
            .filter(key -> !bucketFaults.containsKey(member.region()))
            .filter(key -> !process.equals(readersByUnreadableKey.get(key)))
            .map(TieredFixture::parseKey)
            .map(object -> new OffsetRange(object.fromOffset(), object.toOffset()))
            .toList();
    List<OffsetRange> evictedRanges =
        process.findLog(fixture.groupId).getGaps(fixture.records.lastKey() + 1);
    return OffsetRange.subtractRanges(
            evictedRanges, OffsetRange.uniteRanges(storedRanges, List.of()))
        .isEmpty();
  }
}
