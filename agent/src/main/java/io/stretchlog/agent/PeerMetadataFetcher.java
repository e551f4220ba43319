package io.stretchlog.agent;

import com.google.protobuf.ByteString;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Copies the metadata of a peer that has a newer image, for a broker without a controller. */
final class PeerMetadataFetcher {
  /** A controller's deltas are far smaller than a snapshot, so they get this long to arrive. */
  private static final long FETCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The subscription asks no controller meanwhile. */
  private static final long FETCH_TIMEOUT_MILLIS = 30_000;

  private record NewerCopy(long incarnation, long version, long reportedNanos) {}

  private final EventLoop loop;
  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc;
  private final Map<Integer, NewerCopy> copiesByNodeId = new TreeMap<>();

  PeerMetadataFetcher(EventLoop loop, LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc) {
    this.loop = loop;
    this.rpc = rpc;
  }

  /** Keeps the first report of each peer that exceeds {@code localVersion}. */
  void recordVersion(NodeInfo peer, long version, long localVersion) {
    if (version > localVersion) {
      copiesByNodeId.merge(
          peer.nodeId(),
          new NewerCopy(peer.incarnation(), version, loop.nanoTime()),
          (known, reported) -> known.version() > localVersion ? known : reported);
    }
  }

  /**
   * Passes a snapshot that succeeds {@code image} to {@code onSnapshot}, or runs {@code onNone}.
   */
  void fetchSnapshot(MetadataImage image, Consumer<ByteString> onSnapshot, Runnable onNone) {
    copiesByNodeId.keySet().removeIf(nodeId -> !rpc.isReachable(nodeId));
    copiesByNodeId.values().removeIf(copy -> copy.version() <= image.getVersion());
    Optional<Integer> nodeId =
        copiesByNodeId.entrySet().stream()
            .filter(copy -> loop.nanoTime() - copy.getValue().reportedNanos() >= FETCH_DELAY_NANOS)
            .map(Map.Entry::getKey)
            .findFirst();
    if (nodeId.isEmpty()) {
      onNone.run();
      return;
    }
    NewerCopy source = Objects.requireNonNull(copiesByNodeId.remove(nodeId.get()));
    rpc.call(
        nodeId.get(),
        Wire.AgentRequest.newBuilder().setNeedsMetadata(true).build(),
        FETCH_TIMEOUT_MILLIS,
        response -> {
          // Only the process that reported the version has compared the two histories.
          if (response.getIncarnation() == source.incarnation()) {
            onSnapshot.accept(response.getMetadata());
          } else {
            onNone.run();
          }
        },
        _ -> onNone.run());
  }
}
