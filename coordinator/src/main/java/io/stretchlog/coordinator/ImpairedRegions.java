package io.stretchlog.coordinator;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.RegionStatus;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Times how long each region's {@link RegionStatus} has not been healthy. It counts ticks and not
 * time, so that a pause of this process does not lengthen an outage elsewhere.
 */
final class ImpairedRegions {
  static final int TICK_MILLIS = 100;

  /** How well a region can serve a group's members, from best to worst. */
  enum Rank {
    HEALTHY,
    DEGRADED,
    UNREACHABLE
  }

  private final HealthView health;
  private final int evictionTickCount;
  private final Map<String, Long> tickCountsByRegion = new HashMap<>();
  private final Map<String, Long> unreachableTickCountsByRegion = new HashMap<>();

  ImpairedRegions(HealthView health, Transport transport, int evictionTimeoutMillis) {
    this.health = health;
    transport.getPeers().forEach(peer -> addRegion(peer.region()));
    transport.addSessionListener(
        new SessionListener() {
          @Override
          public void onSessionUp(NodeInfo peer) {
            addRegion(peer.region());
          }
        });
    evictionTickCount = Math.ceilDiv(evictionTimeoutMillis, TICK_MILLIS);
  }

  void sampleStatuses() {
    tickCountsByRegion.replaceAll(
        (region, count) -> health.getRegionStatus(region) == RegionStatus.HEALTHY ? 0 : count + 1);
    unreachableTickCountsByRegion.replaceAll((region, count) ->
        health.getRegionStatus(region) == RegionStatus.UNREACHABLE ? count + 1 : 0);
  }

  /** Also samples a region that may have been unreachable since this process started. */
  void addRegion(String region) {
    tickCountsByRegion.putIfAbsent(region, 0L);
    unreachableTickCountsByRegion.putIfAbsent(region, 0L);
  }

  boolean hasExcludedRegion() {
    return tickCountsByRegion.keySet().stream().anyMatch(this::isExcluded);
  }

  /**
   * Returns whether a region may soon be excluded, or its members' partitions are being reassigned.
   */
  boolean isEvictionPending() {
    return Stream.concat(
            tickCountsByRegion.values().stream(), unreachableTickCountsByRegion.values().stream())
        .anyMatch(count -> count > 0 && count < 2L * evictionTickCount);
  }

  /** Returns whether the region has been impaired for the eviction timeout. */
  boolean isExcluded(String region) {
    return tickCountsByRegion.getOrDefault(region, 0L) >= evictionTickCount;
  }

  /** Returns the best status that the region has had within the eviction timeout. */
  Rank getRank(String region) {
    if (unreachableTickCountsByRegion.getOrDefault(region, 0L) >= evictionTickCount) {
      return Rank.UNREACHABLE;
    }
    return isExcluded(region) ? Rank.DEGRADED : Rank.HEALTHY;
  }
}
