package io.stretchlog.replication.link;

import io.stretchlog.replication.proto.DiskPosition;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The handshake in which two nodes compare their memories of each other's disk.
 *
 * <p>In a new session each side sends a hello with its memory of the other's disk. A node answers
 * "ready" once it has checked that hello and, after a start, the hellos of all reachable peers. A
 * peer is connected when both sides have said so.
 *
 * <p>A hello that names lost writes makes the node give up its disk id. But after a restore of the
 * whole cluster, so does the hello of any directory that was not part of the backup. Such a peer is
 * refused instead, if it lacks a boot too, or if this disk has never met it and nodes of both other
 * regions confirm this disk's boots.
 */
final class DiskCheck {
  /** The links that wait for the check. */
  interface Owner {
    boolean isStopped();

    void sendHandshake(Link link, PeerBatch.Builder batch);

    void notifyIfConnected(Link link);

    void onDiskRolledBack(NodeInfo peer, DiskPosition seen);

    void onDiskRefused();
  }

  private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);
  private static final int OTHER_REGION_COUNT = 2;

  private final EventLoop loop;
  private final Transport transport;
  private final DiskHistory history;
  private final long diskCheckTimeoutMillis;
  private final Int2ObjectHashMap<Link> links;
  private final Owner owner;

  /** The other regions in which a known peer remembers a boot of this disk, and no lost write. */
  private final Set<String> confirmingRegions = new HashSet<>();

  private final Set<String> refusingRegions = new HashSet<>();

  /** A node that this disk has never met has named a boot that the disk lacks. */
  private boolean isDisputed;

  private boolean isOutOfSpace;
  private boolean hasHadRemoteSession;
  private boolean isDiskTrusted;

  /** {@code links} is a live view of the sessions by node id. */
  DiskCheck(
      EventLoop loop,
      Transport transport,
      DiskHistory history,
      long diskCheckTimeoutMillis,
      Int2ObjectHashMap<Link> links,
      Owner owner) {
    this.loop = loop;
    this.transport = transport;
    this.history = history;
    this.diskCheckTimeoutMillis = diskCheckTimeoutMillis;
    this.links = links;
    this.owner = owner;
  }

  /** Some former peers share no group with this node, so nothing else would dial them. */
  void start() {
    setInterestInFormerPeers(PeerInterest.SLOW);
  }

  void onSessionUp(NodeInfo peer) {
    if (!hasHadRemoteSession && !peer.region().equals(transport.getLocalNode().region())) {
      // Counted from the start, the timeout could pass while this region is isolated.
      hasHadRemoteSession = true;
      loop.scheduleMillis(diskCheckTimeoutMillis, this::trustDisk);
    }
    advanceHandshakes();
  }

  /** Returns false, and does nothing, unless {@code batch} is a message of the handshake. */
  boolean handleHandshake(Link link, PeerBatch batch) {
    if (batch.hasHello()) {
      checkHello(link, batch);
    } else if (batch.getIsRefused()) {
      addIfRemote(refusingRegions, link.peer);
      if (refusingRegions.size() >= OTHER_REGION_COUNT) {
        owner.onDiskRefused();
      }
    } else if (batch.getIsReady()) {
      link.isPeerReady = true;
      owner.notifyIfConnected(link);
    } else {
      return false;
    }
    return true;
  }

  /** Sends the hellos and ready notices that have become possible. */
  void advanceHandshakes() {
    if (owner.isStopped() || !history.isBootDurable()) {
      return;
    }
    isDiskTrusted |=
        !history.getPeerNodeIds().isEmpty()
            && history.getPeerNodeIds().stream().allMatch(this::isHelloChecked);
    for (Link link : new ArrayList<>(links.values())) {
      if (!link.isHelloSent) {
        link.isHelloSent = true;
        owner.sendHandshake(
            link,
            PeerBatch.newBuilder()
                .setHello(history.getPeer(link.peer))
                .addAllBootIds(history.listBootIds())
                .setAcceptsFragments(true));
      }
      if (link.isRefusalDue && !isAwaitingConfirmation()) {
        link.isRefusalDue = false;
        owner.sendHandshake(link, PeerBatch.newBuilder().setIsRefused(true));
      }
      if (isDiskTrusted
          && !isAwaitingConfirmation()
          && !isOutOfSpace
          && link.isHelloChecked
          && !link.isReadySent) {
        link.isReadySent = true;
        owner.sendHandshake(link, PeerBatch.newBuilder().setIsReady(true));
        owner.notifyIfConnected(link);
      }
    }
  }

  void setOutOfSpace(boolean newValue) {
    if (isOutOfSpace != newValue) {
      isOutOfSpace = newValue;
      if (newValue) {
        disconnectPeers("the disk has no space for the WAL");
      }
      advanceHandshakes();
    }
  }

  /** Ends the wait for the hellos of peers that have not been reachable since the start. */
  private void trustDisk() {
    isDiskTrusted = true;
    setInterestInFormerPeers(PeerInterest.NONE);
    advanceHandshakes();
  }

  private void disconnectPeers(String reason) {
    for (Link link : links.values()) {
      if (link.isReadySent) {
        transport.endSession(link.peer.nodeId(), reason);
      }
    }
  }

  private void checkHello(Link link, PeerBatch hello) {
    NodeInfo peer = link.peer;
    DiskPosition seen = hello.getHello();
    if (!history.isRolledBack(peer.nodeId(), seen)) {
      link.isHelloChecked = true;
      if (history.isOwnBoot(seen) && history.isKnownPeer(peer.nodeId())) {
        addIfRemote(confirmingRegions, peer);
      }
    } else if (!history.isOwnBoot(seen) && history.hasSeenOtherBoot(peer, hello.getBootIdsList())) {
      LOG.error("Refusing {}: its disk and this one each lack a boot that the other saw", peer);
      link.isRefusalDue = true;
    } else if (!history.isOwnBoot(seen)
        && !history.isKnownPeer(peer.nodeId())
        && !history.getPeerNodeIds().isEmpty()) {
      handleUnknownWitness(link);
    } else {
      owner.onDiskRolledBack(peer, seen);
    }
    advanceHandshakes();
  }

  private void handleUnknownWitness(Link witness) {
    isDisputed = true;
    witness.isRefusalDue = true;
    LOG.error(
        "{} is unknown to this disk, but has seen a boot that the disk lacks. {}",
        witness.peer,
        isAwaitingConfirmation()
            ? "This node leaves its groups until both other regions confirm or contradict its disk"
            : "It is refused, because both other regions confirm this disk");
    if (isAwaitingConfirmation()) {
      disconnectPeers("this node's disk may have been rolled back");
    }
  }

  private boolean isAwaitingConfirmation() {
    return isDisputed && confirmingRegions.size() < OTHER_REGION_COUNT;
  }

  private void addIfRemote(Set<String> regions, NodeInfo peer) {
    if (!peer.region().equals(transport.getLocalNode().region())) {
      regions.add(peer.region());
    }
  }

  private void setInterestInFormerPeers(PeerInterest interest) {
    for (int nodeId : history.getPeerNodeIds()) {
      transport.setInterest(Service.DISK_CHECK, nodeId, interest);
    }
  }

  private boolean isHelloChecked(int nodeId) {
    Link link = links.get(nodeId);
    return link != null && link.isHelloChecked;
  }
}
