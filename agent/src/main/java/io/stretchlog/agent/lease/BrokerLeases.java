package io.stretchlog.agent.lease;

import io.stretchlog.metadata.LeaseVersion;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.Transport;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews a broker's two leases at the controllers and at the connected brokers of other regions. A
 * grant proves that its grantor knew no later {@link LeaseVersion} when the request was sent. Runs
 * on the core loop. See docs/leases.md.
 */
public final class BrokerLeases implements LeaseGrantor.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(BrokerLeases.class);
  private static final long TICK_MILLIS = 100;
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The interval while the read lease is not held. */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The broker that holds the leases. */
  public interface Holder {
    /** Returns whether the replicas match the current image. */
    boolean hasAppliedImage();

    /** Returns whether the data directory may be a backup. */
    boolean isUnverifiedCopy();

    /** {@link #holdsReadLease} has changed. */
    void onReadLeaseChanged();

    /** {@code peer} has metadata of {@code version}, of the same history. */
    void onPeerMetadata(NodeInfo peer, long version);
  }

  private record GrantKey(int nodeId, long leaseVersion) {}

  private record Grant(NodeInfo grantor, long leaseVersion, Wire.LeaseStart start) {}

  /** A null deadline stands for a lease without a quorum of grants. */
  private record State(
      boolean isEnabled, @Nullable LeaseDeadline read, @Nullable LeaseDeadline write) {}

  private final EventLoop loop;
  private final Transport transport;
  private final MetadataSource metadata;
  private final List<Integer> controllerIds;
  private final Holder holder;
  private final NodeInfo localNode;
  private final Map<GrantKey, Grant> grants = new LinkedHashMap<>();
  private volatile State state;
  private long appliedVersion;
  private long lastRequestNanos;
  private boolean isUpdateNeeded;
  private boolean isReadLeaseReported;
  private boolean isClosed;

  public BrokerLeases(
      EventLoop loop,
      Transport transport,
      MetadataSource metadata,
      List<Integer> controllerIds,
      Holder holder) {
    this.loop = loop;
    this.transport = transport;
    this.metadata = metadata;
    this.controllerIds = controllerIds;
    this.holder = holder;
    localNode = transport.getLocalNode();
    state = new State(LeaseVersion.isEnabled(metadata.getImage()), null, null);
    // Every replica is opened from this image or a later one.
    appliedVersion = LeaseVersion.readFrom(metadata.getImage());
    isReadLeaseReported = !state.isEnabled();
    lastRequestNanos = loop.nanoTime() - RENEWAL_INTERVAL_NANOS;
  }

  public void start() {
    // A later task, so that the other listeners have seen the image before it renews a lease.
    metadata.addListener((_, _, _) -> loop.execute(this::updateLeases));
    transport.addSessionListener(
        new SessionListener() {
          @Override
          public void onSessionUp(NodeInfo peer) {
            requestGrants(List.of(peer));
          }
        });
    runTick();
  }

  public void close() {
    isClosed = true;
  }

  /** See {@link MetadataSource#holdsLease}. Thread-safe. */
  public boolean holdsReadLease() {
    State current = state;
    return !current.isEnabled() || isPending(current.read());
  }

  /** Returns whether no recovery can have abandoned a replica of this broker. Thread-safe. */
  public boolean holdsWriteLease() {
    State current = state;
    return !current.isEnabled() || isPending(current.write());
  }

  /** An empty or restored disk grants only with metadata that is newer than that disk. */
  @Override
  public OptionalLong findGrantVersion() {
    Node self = metadata.getImage().findNode(localNode.nodeId());
    return self != null
            && self.diskId() == localNode.diskId()
            && self.state() != Node.State.DECOMMISSIONED
            && (self.incarnation() == localNode.incarnation() || !holder.isUnverifiedCopy())
        ? OptionalLong.of(LeaseVersion.readFrom(metadata.getImage()))
        : OptionalLong.empty();
  }

  @Override
  public long getConfirmedVersion() {
    if (holder.hasAppliedImage()) {
      appliedVersion = LeaseVersion.readFrom(metadata.getImage());
    }
    return appliedVersion;
  }

  @Override
  public void onResponse(NodeInfo grantor, Wire.LeaseResponse response) {
    if (response.getStart().getIncarnation() != localNode.incarnation()) {
      return;
    }
    holder.onPeerMetadata(grantor, response.getMetadataVersion());
    if (response.hasLeaseVersion()) {
      grants.merge(
          new GrantKey(grantor.nodeId(), response.getLeaseVersion()),
          new Grant(grantor, response.getLeaseVersion(), response.getStart()),
          (known, received) ->
              received.start().getMonotonicNanos() - known.start().getMonotonicNanos() > 0
                  ? received
                  : known);
      isUpdateNeeded = true;
      if (!holdsReadLease()) {
        updateLeases();
      }
    }
  }

  private void runTick() {
    if (isClosed) {
      return;
    }
    loop.scheduleAligned(TICK_MILLIS, this::runTick);
    if (isUpdateNeeded) {
      updateLeases();
    } else {
      reportChange();
      renewIfDue();
    }
  }

  private void renewIfDue() {
    long intervalNanos = holdsReadLease() ? RENEWAL_INTERVAL_NANOS : RETRY_INTERVAL_NANOS;
    if (state.isEnabled() && loop.nanoTime() - lastRequestNanos >= intervalNanos) {
      lastRequestNanos = loop.nanoTime();
      requestGrants(transport.getPeers());
    }
  }

  private void requestGrants(List<NodeInfo> peers) {
    if (!state.isEnabled() || isClosed) {
      return;
    }
    Wire.LeaseRequest.Builder request =
        Wire.LeaseRequest.newBuilder()
            .setPosition(metadata.getImage().encodePosition())
            .setStart(
                Wire.LeaseStart.newBuilder()
                    .setIncarnation(localNode.incarnation())
                    .setMonotonicNanos(loop.nanoTime())
                    .setWallClockMillis(loop.currentTimeMillis()));
    Wire.LeaseMessage message = Wire.LeaseMessage.newBuilder().setRequest(request).build();
    for (NodeInfo peer : peers) {
      if (controllerIds.contains(peer.nodeId()) || !peer.region().equals(localNode.region())) {
        transport.sendControlMessage(peer.nodeId(), Service.LEASE, message);
      }
    }
  }

  private void updateLeases() {
    if (isClosed) {
      return;
    }
    // Whoever has seen an expiry since the last tick must learn of the renewal.
    reportChange();
    long imageVersion = LeaseVersion.readFrom(metadata.getImage());
    long confirmedVersion = getConfirmedVersion();
    isUpdateNeeded = confirmedVersion != imageVersion;
    grants.values().removeIf(grant -> !isPending(LeaseDeadline.of(grant.start(), LeaseKind.WRITE)));
    LeaseDeadline write = findDeadline(LeaseKind.WRITE, confirmedVersion);
    // Opening thousands of replicas takes seconds, and must not end a lease. A broker that returns
    // first deletes the replicas that it has lost meanwhile.
    LeaseDeadline read =
        findDeadline(LeaseKind.READ, isReadLeaseReported ? imageVersion : confirmedVersion);
    state =
        new State(
            LeaseVersion.isEnabled(metadata.getImage()),
            read == null || write == null ? null : read.limitTo(write),
            write);
    reportChange();
    renewIfDue();
  }

  /** Returns when the newest quorum of grants up to {@code maxVersion} expires, or null. */
  private @Nullable LeaseDeadline findDeadline(LeaseKind kind, long maxVersion) {
    long nowNanos = loop.nanoTime();
    List<Grant> usableGrants =
        grants.values().stream()
            .filter(grant -> grant.leaseVersion() <= maxVersion && !isRemoved(grant.grantor()))
            .sorted(Comparator.comparingLong(grant -> nowNanos - grant.start().getMonotonicNanos()))
            .toList();
    Set<Integer> grantingControllerIds = new HashSet<>();
    Set<String> grantingRegions = new HashSet<>();
    LeaseDeadline deadline = null;
    for (Grant grant : usableGrants) {
      if (controllerIds.contains(grant.grantor().nodeId())) {
        grantingControllerIds.add(grant.grantor().nodeId());
      } else {
        grantingRegions.add(grant.grantor().region());
      }
      LeaseDeadline grantDeadline = LeaseDeadline.of(grant.start(), kind);
      deadline = deadline == null ? grantDeadline : deadline.limitTo(grantDeadline);
      if (kind.isQuorum(grantingControllerIds.size(), grantingRegions.size())) {
        return deadline;
      }
    }
    return null;
  }

  /** No change waits for a decommissioned broker, so its grants prove nothing. */
  private boolean isRemoved(NodeInfo grantor) {
    Node node = metadata.getImage().findNode(grantor.nodeId());
    return node != null && node.state() == Node.State.DECOMMISSIONED;
  }

  private void reportChange() {
    if (isReadLeaseReported == holdsReadLease()) {
      return;
    }
    isReadLeaseReported = !isReadLeaseReported;
    if (isReadLeaseReported) {
      LOGGER.info("Broker {} holds its read lease", localNode.nodeId());
    } else {
      LOGGER.info(
          "Broker {} serves no records until it gets a read lease from other regions",
          localNode.nodeId());
    }
    holder.onReadLeaseChanged();
  }

  private boolean isPending(@Nullable LeaseDeadline deadline) {
    return deadline != null && !deadline.hasPassed(loop);
  }
}
