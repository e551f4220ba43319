package io.stretchlog.agent.lease;

import io.stretchlog.metadata.MetadataHistory;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Answers the brokers' requests for leases, and remembers each grant until it has expired. Every
 * broker and controller has one. Runs on the core loop.
 */
public final class LeaseGrantor {
  /** What differs between a broker and a controller. */
  public interface Owner {
    /** Returns the lease version to grant, or none if this node may once have confirmed more. */
    OptionalLong findGrantVersion();

    /** Returns the lease version that this node has stored and applied. */
    long getConfirmedVersion();

    /** Receives the answer to a request of this node. */
    default void onResponse(NodeInfo grantor, Wire.LeaseResponse response) {}
  }

  private record Grant(int nodeId, long diskId, long leaseVersion) {}

  private final EventLoop loop;
  private final Transport transport;
  private final MetadataSource metadata;
  private final Owner owner;
  private final long startNanos;

  /** The time at which each grant was last sent, oldest first. */
  private final LinkedHashMap<Grant, Long> grantNanos = new LinkedHashMap<>();

  /** Registers the handler of {@link Service#LEASE}. */
  public LeaseGrantor(EventLoop loop, Transport transport, MetadataSource metadata, Owner owner) {
    this.loop = loop;
    this.transport = transport;
    this.metadata = metadata;
    this.owner = owner;
    startNanos = loop.nanoTime();
    transport.registerHandler(Service.LEASE, Wire.LeaseMessage.parser(), this::handleMessage);
  }

  /** Returns this node's state, with its grants of a lease version below {@code versionLimit}. */
  public Wire.LeaseState describeState(long versionLimit) {
    removeExpiredGrants();
    Wire.LeaseState.Builder state =
        Wire.LeaseState.newBuilder()
            .setLeaseVersion(owner.getConfirmedVersion())
            .setUptimeMillis(getAgeMillis(startNanos));
    Set<Long> diskIds = new HashSet<>();
    grantNanos
        .reversed()
        .forEach((grant, sentNanos) -> {
          if (grant.leaseVersion() < versionLimit && diskIds.add(grant.diskId())) {
            state.addGrants(
                Wire.LeaseState.Grant.newBuilder()
                    .setNodeId(grant.nodeId())
                    .setDiskId(grant.diskId())
                    .setAgeMillis(getAgeMillis(sentNanos)));
          }
        });
    return state.build();
  }

  private void handleMessage(NodeInfo peer, Wire.LeaseMessage message) {
    if (message.hasResponse()) {
      owner.onResponse(peer, message.getResponse());
    } else {
      answerRequest(peer, message.getRequest());
    }
  }

  private void answerRequest(NodeInfo holder, Wire.LeaseRequest request) {
    MetadataImage image = metadata.getImage();
    // The versions of two histories are not comparable. An answer also
    // invites the holder to copy this image.
    if (image.compareCopy(request.getPosition()) == MetadataHistory.Relation.DIVERGED
        || image.mustMergeCopy(request.getPosition())) {
      return;
    }
    Wire.LeaseResponse.Builder response =
        Wire.LeaseResponse.newBuilder()
            .setStart(request.getStart())
            .setMetadataVersion(image.getVersion());
    owner
        .findGrantVersion()
        .ifPresent(version -> {
          response.setLeaseVersion(version);
          grantNanos.putLast(new Grant(holder.nodeId(), holder.diskId(), version), loop.nanoTime());
        });
    removeExpiredGrants();
    transport.sendControlMessage(
        holder.nodeId(),
        Service.LEASE,
        Wire.LeaseMessage.newBuilder().setResponse(response).build());
  }

  private void removeExpiredGrants() {
    while (!grantNanos.isEmpty()
        && loop.nanoTime() - grantNanos.firstEntry().getValue()
            > LeaseKind.WRITE.getExpiryAgeNanos()) {
      grantNanos.pollFirstEntry();
    }
  }

  private long getAgeMillis(long timeNanos) {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - timeNanos);
  }
}
