package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.transport.LoopBridge;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link Transfers} of a replica loop. Each response brings the size for the next request. */
final class BridgedTransfers implements Transfers {
  private final TransferClient client;
  private final LoopBridge bridge;
  private final Int2IntHashMap transferBytesByNodeId = new Int2IntHashMap(0);

  BridgedTransfers(TransferClient client, LoopBridge bridge) {
    this.client = client;
    this.bridge = bridge;
  }

  @Override
  public int getTransferBytes(int nodeId) {
    return transferBytesByNodeId.getOrDefault(nodeId, client.computeTransferBytes(0));
  }

  @Override
  public void compareSources(int slowNodeId, List<Integer> nodeIds, Consumer<Boolean> callback) {
    Consumer<Boolean> onResult = isFaster -> bridge.runOnOwner(() -> callback.accept(isFaster));
    bridge.runOnCore(() -> client.compareSources(slowNodeId, nodeIds, onResult));
  }

  @Override
  public void recordStalledReader() {
    bridge.runOnCore(client::recordStalledReader);
  }

  @Override
  public void copyRanges(
      int nodeId,
      CopyRequest request,
      boolean isConsumerRead,
      Consumer<@Nullable CopyResponse> callback) {
    Consumer<@Nullable CopyResponse> onResponse =
        response -> {
          int transferBytes = client.getTransferBytes(nodeId);
          bridge.runOnOwner(() -> {
            transferBytesByNodeId.put(nodeId, transferBytes);
            callback.accept(response);
          });
        };
    bridge.runOnCore(() -> client.copyRanges(nodeId, request, isConsumerRead, onResponse));
  }
}
