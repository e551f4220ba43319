package io.stretchlog.transport.session;

import io.stretchlog.transport.PeerAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The addresses of other nodes, and what their handshakes have shown. Thread-safe. */
final class PeerDirectory {
  private record Entry(PeerAddress address, boolean declared) {}

  private final Map<Integer, Entry> entries = new ConcurrentSkipListMap<>();
  private final Map<Integer, Integer> maxFeatureLevels = new ConcurrentHashMap<>();
  private final Set<Integer> refusingNodeIds = ConcurrentHashMap.newKeySet();

  /** Records a declared address, and returns whether it is new or different. */
  boolean declare(PeerAddress address) {
    Entry previous = entries.put(address.nodeId(), new Entry(address, true));
    return previous == null || !previous.address().equals(address);
  }

  /** Records the address that a node advertised, unless one has been declared. */
  void learn(PeerAddress address) {
    entries.merge(
        address.nodeId(),
        new Entry(address, false),
        (previous, learned) -> previous.declared() ? previous : learned);
  }

  void setMaxFeatureLevel(int nodeId, int level) {
    maxFeatureLevels.put(nodeId, level);
  }

  /** Returns the highest feature level of the node's last accepted hello. */
  int getMaxFeatureLevel(int nodeId, int defaultLevel) {
    return maxFeatureLevels.getOrDefault(nodeId, defaultLevel);
  }

  void setRefusingAsDuplicate(int nodeId, boolean isRefusing) {
    if (isRefusing) {
      refusingNodeIds.add(nodeId);
    } else {
      refusingNodeIds.remove(nodeId);
    }
  }

  boolean isRefusingAsDuplicate(int nodeId) {
    return refusingNodeIds.contains(nodeId);
  }

  void remove(int nodeId) {
    entries.remove(nodeId);
  }

  @Nullable PeerAddress findAddress(int nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null ? null : entry.address();
  }

  @Nullable String findDeclaredRegion(int nodeId) {
    Entry entry = entries.get(nodeId);
    return entry != null && entry.declared() ? entry.address().region() : null;
  }

  /** Returns the nodes that are in neither region, ordered by node id. */
  List<PeerAddress> listOutside(String firstRegion, String secondRegion) {
    return entries.values().stream()
        .map(Entry::address)
        .filter(node -> !node.region().equals(firstRegion) && !node.region().equals(secondRegion))
        .toList();
  }
}
