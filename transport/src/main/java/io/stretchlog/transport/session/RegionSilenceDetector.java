package io.stretchlog.transport.session;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends all sessions with a region after half the heartbeat timeout, if all of them are silent while
 * a third region is not. One session needs the whole timeout to outlast a lost packet or a pause of
 * its peer; several rarely have those at once. See journal/failover-time.md.
 */
final class RegionSilenceDetector {
  /** With two heartbeats each in the timeout, a false detection needs four lost packets. */
  private static final int MIN_FAST_SESSION_COUNT = 2;

  /** TLS handshakes in cold code would take CPU time from the elections. */
  private static final long REDIAL_DELAY_MILLIS = 700;

  /** {@code usualNanos} of the silence may have passed before the fault began. */
  private record RegionSilence(long silenceNanos, long usualNanos, int fastSessionCount) {
    RegionSilence merge(RegionSilence other) {
      return new RegionSilence(
          Math.min(silenceNanos, other.silenceNanos),
          Math.min(usualNanos, other.usualNanos),
          fastSessionCount + other.fastSessionCount);
    }
  }

  private final NodeContext context;
  private final Collection<PeerControl> peers;
  private final long timeoutNanos;
  private final long tickNanos;
  private boolean isMissingRegion;

  /** {@code peers} is a live view. */
  RegionSilenceDetector(NodeContext context, Collection<PeerControl> peers) {
    this.context = context;
    this.peers = peers;
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.options().heartbeatTimeoutMillis()) / 2;
    tickNanos = TimeUnit.MILLISECONDS.toNanos(context.options().heartbeatIntervalMillis());
  }

  /** Returns whether fewer than two other regions were responsive at the last tick. */
  boolean isMissingRegion() {
    return isMissingRegion;
  }

  /** Runs once per heartbeat interval, before the sessions send their heartbeats. */
  void tick() {
    Collection<RegionSilence> regions = measureRemoteRegions().values();
    isMissingRegion = regions.stream().filter(this::isResponsive).count() < 2;
    for (RegionSilence region : regions) {
      long remainingNanos = getRemainingNanos(region);
      if (region.fastSessionCount() >= MIN_FAST_SESSION_COUNT && remainingNanos < tickNanos) {
        context.controlLoop().scheduleNanos(Math.max(0, remainingNanos), this::checkTimeouts);
      }
    }
  }

  private void checkTimeouts() {
    Map<String, RegionSilence> regions = measureRemoteRegions();
    // Without a third region no election can succeed, and the fault may be local.
    if (regions.values().stream().noneMatch(this::isResponsive)) {
      return;
    }
    regions.forEach((name, region) -> {
      if (region.fastSessionCount() >= MIN_FAST_SESSION_COUNT && getRemainingNanos(region) <= 0) {
        endSessions(name);
      }
    });
  }

  private long getRemainingNanos(RegionSilence region) {
    return region.usualNanos() + timeoutNanos - region.silenceNanos();
  }

  private boolean isResponsive(RegionSilence region) {
    return region.silenceNanos() < timeoutNanos / 2;
  }

  private void endSessions(String region) {
    boolean isRegionDown =
        peers.stream().anyMatch(peer -> confirmsOutage(peer.getSession(), region));
    for (PeerControl peer : List.copyOf(peers)) {
      ControlSession session = peer.getSession();
      if (session != null && session.state.peer.region().equals(region)) {
        peer.endSession("no heartbeat from any node of its region");
        if (isRegionDown) {
          peer.restartDialer(REDIAL_DELAY_MILLIS);
        }
      }
    }
  }

  /** Distinguishes the outage of a region from a cut link, which needs a relay at once. */
  private boolean confirmsOutage(@Nullable ControlSession session, String silentRegion) {
    return session != null
        && !session.state.peer.region().equals(silentRegion)
        && !session.state.peer.region().equals(context.localNode().region())
        && session.isReceivingFast()
        && session.isPeerMissingRegion();
  }

  private Map<String, RegionSilence> measureRemoteRegions() {
    Map<String, RegionSilence> regions = new TreeMap<>();
    for (PeerControl peer : peers) {
      ControlSession session = peer.getSession();
      if (session != null) {
        regions.merge(
            session.state.peer.region(),
            new RegionSilence(
                session.getSilenceNanos(),
                session.getUsualSilenceNanos(),
                session.isReceivingFast() ? 1 : 0),
            RegionSilence::merge);
      }
    }
    regions.remove(context.localNode().region());
    return regions;
  }
}
