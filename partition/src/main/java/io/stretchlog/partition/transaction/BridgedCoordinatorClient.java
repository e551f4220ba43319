package io.stretchlog.partition.transaction;

import io.stretchlog.transport.LoopBridge;
import java.util.function.Consumer;

/** Lets a replica loop use {@code core}, whose {@link #isEnabled} must be thread-safe. */
public record BridgedCoordinatorClient(LoopBridge bridge, CoordinatorClient core)
    implements CoordinatorClient {
  @Override
  public boolean isEnabled() {
    return core.isEnabled();
  }

  @Override
  public void registerParticipant(
      String transactionalId,
      long producerId,
      short epoch,
      long groupId,
      Consumer<CoordinatorResult> callback) {
    bridge.callOnCore(
        responder ->
            core.registerParticipant(transactionalId, producerId, epoch, groupId, responder),
        callback);
  }

  @Override
  public void verifyParticipant(
      String transactionalId,
      long producerId,
      short epoch,
      long groupId,
      Consumer<CoordinatorResult> callback) {
    bridge.callOnCore(
        responder -> core.verifyParticipant(transactionalId, producerId, epoch, groupId, responder),
        callback);
  }

  @Override
  public void findListing(
      long producerId, short epoch, long groupId, Consumer<CoordinatorResult> callback) {
    bridge.callOnCore(
        responder -> core.findListing(producerId, epoch, groupId, responder), callback);
  }

  @Override
  public void fenceOrphan(
      long producerId,
      short epoch,
      long groupId,
      long ageMillis,
      Consumer<CoordinatorResult> callback) {
    bridge.callOnCore(
        responder -> core.fenceOrphan(producerId, epoch, groupId, ageMillis, responder), callback);
  }
}
