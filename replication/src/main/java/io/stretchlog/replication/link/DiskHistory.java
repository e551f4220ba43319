package io.stretchlog.replication.link;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.replication.proto.DiskPosition;
import io.stretchlog.replication.proto.DiskPositions;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.NodeInfo;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Detects a node that has gone back in time: a restored disk, or a resumed snapshot of its machine.
 * Each node stores the boots of its own disk, and the latest (boot, WAL position) of every peer's
 * recent disks. A position that a peer saw and that this node never sent proves a rollback, however
 * much has been written since. {@code ElectionGuard} covers the writes that no peer saw.
 */
public final class DiskHistory {
  private static final String BOOTS_KEY = "boots";
  private static final String PEER_KEY_PREFIX = "peer:";
  private static final int MAX_BOOT_COUNT = 256;

  /** A backup may be restored after the node has run on other disks, so those do not replace it. */
  private static final int MAX_DISKS_PER_PEER = 16;

  private static final class Peer {
    final String key;

    /** The least recently seen disk first. */
    final List<DiskPosition> disks = new ArrayList<>(1);

    /** The last position of this node that this process has sent to the peer. */
    long sentPosition;

    Peer(int nodeId) {
      key = PEER_KEY_PREFIX + nodeId;
    }
  }

  private final WriteAheadLog wal;
  private final long diskId;
  private final long bootId;

  /** Oldest first, with the position at which each started; the last is the running one. */
  private final List<DiskPosition> boots;

  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
  private final IntHashSet groupPeerNodeIds = new IntHashSet();
  private final long bootRecordPosition;
  private volatile Set<Integer> publishedPeerNodeIds;
  private long lastPeerRecordPosition;

  /** The last record before {@link #lastPeerRecordPosition} that is not a peer's position. */
  private long lastStatePosition;

  /** Queues the record of this boot; no position may be sent before {@link #isBootDurable}. */
  public DiskHistory(WriteAheadLog wal, Recovery recovery, long diskId, long bootId) {
    this.wal = wal;
    this.diskId = diskId;
    this.bootId = bootId;
    boots = new ArrayList<>(loadPositions(recovery, BOOTS_KEY).getPositionsList());
    boots.add(
        DiskPosition.newBuilder().setBootId(bootId).setWalPosition(recovery.endPosition()).build());
    if (boots.size() > MAX_BOOT_COUNT) {
      boots.removeFirst();
    }
    for (String key : recovery.nodeValues().keySet()) {
      if (key.startsWith(PEER_KEY_PREFIX)) {
        int nodeId = Integer.parseInt(key.substring(PEER_KEY_PREFIX.length()));
        DiskPositions stored = loadPositions(recovery, key);
        getOrCreatePeer(nodeId).disks.addAll(stored.getPositionsList());
        if (stored.getHasSharedGroup()) {
          groupPeerNodeIds.add(nodeId);
        }
      }
    }
    publishedPeerNodeIds = Set.copyOf(groupPeerNodeIds);
    bootRecordPosition =
        wal.putNodeValue(
            BOOTS_KEY, DiskPositions.newBuilder().addAllPositions(boots).build().toByteArray());
  }

  long getBootId() {
    return bootId;
  }

  public boolean isBootDurable() {
    return wal.getDurablePosition() >= bootRecordPosition;
  }

  /**
   * Returns the nodes from which this disk has received Raft messages. Gateways that only forwarded
   * requests do not count, or each start would dial all that ever did.
   */
  Set<Integer> getPeerNodeIds() {
    return groupPeerNodeIds;
  }

  /** Returns whether {@link #getPeerNodeIds} contains {@code nodeId}. Thread-safe. */
  boolean isGroupPeer(int nodeId) {
    return publishedPeerNodeIds.contains(nodeId);
  }

  /** Returns whether {@code seen}, the memory that {@code nodeId} has, proves a rollback. */
  boolean isRolledBack(int nodeId, DiskPosition seen) {
    if (seen.getDiskId() != diskId) {
      return false;
    }
    if (seen.getBootId() == bootId) {
      return seen.getWalPosition() > getOrCreatePeer(nodeId).sentPosition;
    }
    for (int i = 0; i + 1 < boots.size(); i++) {
      if (boots.get(i).getBootId() == seen.getBootId()) {
        return seen.getWalPosition() > boots.get(i + 1).getWalPosition();
      }
    }
    boolean isForgottenBoot =
        boots.size() == MAX_BOOT_COUNT
            && seen.getWalPosition() <= boots.getFirst().getWalPosition();
    return !isForgottenBoot;
  }

  List<Long> listBootIds() {
    return boots.stream().map(DiskPosition::getBootId).toList();
  }

  /** Returns whether a peer's memory names this disk and one of its boots. */
  boolean isOwnBoot(DiskPosition seen) {
    return seen.getDiskId() == diskId && listBootIds().contains(seen.getBootId());
  }

  /** Returns whether this node remembers a boot of {@code node}'s disk that the disk lacks. */
  boolean hasSeenOtherBoot(NodeInfo node, List<Long> peerBootIds) {
    DiskPosition seen = getPeer(node);
    return seen.getDiskId() != 0
        && !peerBootIds.contains(seen.getBootId())
        && peerBootIds.size() < MAX_BOOT_COUNT;
  }

  /** Returns whether this disk has ever been connected with {@code nodeId}. */
  boolean isKnownPeer(int nodeId) {
    return !getOrCreatePeer(nodeId).disks.isEmpty();
  }

  /** Returns the durable position, and records that it is sent to {@code nodeId}. */
  long recordSentPosition(int nodeId) {
    Peer peer = getOrCreatePeer(nodeId);
    peer.sentPosition = wal.getDurablePosition();
    return peer.sentPosition;
  }

  /** Records of peers' positions do not count, or two idle nodes would never stop writing. */
  boolean hasUnsentPosition(int nodeId) {
    return getOrCreatePeer(nodeId).sentPosition
        < Math.min(getLastStatePosition(), wal.getDurablePosition());
  }

  /**
   * Queues the position of a batch in the WAL without starting a write. Called before the batch's
   * messages are handled, so that the position is durable no later than any of their effects.
   */
  void recordPeer(NodeInfo sender, long peerBootId, long walPosition, boolean hasRaftMessage) {
    Peer peer = getOrCreatePeer(sender.nodeId());
    boolean isNewGroupPeer = hasRaftMessage && groupPeerNodeIds.add(sender.nodeId());
    if (isNewGroupPeer) {
      publishedPeerNodeIds = Set.copyOf(groupPeerNodeIds);
    }
    int index = findDiskIndex(peer, sender.diskId());
    if (index >= 0) {
      DiskPosition known = peer.disks.get(index);
      // A chunked batch arrives after later ones.
      if (known.getBootId() == peerBootId
          && known.getWalPosition() >= walPosition
          && !isNewGroupPeer) {
        return;
      }
      peer.disks.remove(index);
    } else if (peer.disks.size() == MAX_DISKS_PER_PEER) {
      peer.disks.removeFirst();
    }
    peer.disks.add(
        DiskPosition.newBuilder()
            .setDiskId(sender.diskId())
            .setBootId(peerBootId)
            .setWalPosition(walPosition)
            .build());
    DiskPositions.Builder value =
        DiskPositions.newBuilder()
            .addAllPositions(peer.disks)
            .setHasSharedGroup(groupPeerNodeIds.contains(sender.nodeId()));
    long position = wal.putNodeValue(peer.key, value.build().toByteArray());
    if (position - 1 != lastPeerRecordPosition) {
      lastStatePosition = position - 1;
    }
    lastPeerRecordPosition = position;
  }

  public boolean hasUnsavedPeers() {
    return lastPeerRecordPosition > wal.getDurablePosition();
  }

  /** Returns what this node remembers of the disk of {@code node}; the disk id is 0 if nothing. */
  DiskPosition getPeer(NodeInfo node) {
    Peer peer = getOrCreatePeer(node.nodeId());
    int index = findDiskIndex(peer, node.diskId());
    return index < 0 ? DiskPosition.getDefaultInstance() : peer.disks.get(index);
  }

  private long getLastStatePosition() {
    long lastPosition = wal.getLastPosition();
    return lastPosition == lastPeerRecordPosition ? lastStatePosition : lastPosition;
  }

  private Peer getOrCreatePeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, Peer::new);
  }

  private static int findDiskIndex(Peer peer, long peerDiskId) {
    int index = peer.disks.size() - 1;
    while (index >= 0 && peer.disks.get(index).getDiskId() != peerDiskId) {
      index--;
    }
    return index;
  }

  private static DiskPositions loadPositions(Recovery recovery, String key) {
    try {
      return DiskPositions.parseFrom(recovery.nodeValues().getOrDefault(key, new byte[0]));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("node value " + key + " is malformed", e);
    }
  }
}
