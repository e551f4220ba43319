package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import java.util.function.Consumer;

/**
 * Proposes transaction commands through this region's replica of their shard, which learns the
 * result after one round trip. A broker without a replica would wait for two if the leader is in
 * another region. Confined to the core loop.
 */
record RegionalProposer(Groups groups, ShardRouter router) implements TransactionClient.Proposer {
  @Override
  public void propose(long shard, TransactionCommand command, ProposalCallback callback) {
    int nodeId = router.findRegionalReplica(shard);
    if (nodeId == Groups.NO_NODE) {
      groups.propose(shard, TransactionClient.encodeCommand(command), callback);
      return;
    }
    ShardRequest request =
        ShardRequest.newBuilder().setRaftGroupId(shard).setProposedCommand(command).build();
    router.sendToNode(
        nodeId,
        request,
        response -> {
          if (response.hasProposalResult()) {
            callback.onApplied(response.getProposalResult());
          } else {
            callback.onFailed(ProposalFailure.OUTCOME_UNKNOWN);
          }
        },
        _ -> callback.onFailed(ProposalFailure.OUTCOME_UNKNOWN));
  }

  /** Executes another broker's {@link #propose}. */
  static void proposeForPeer(
      Groups groups, ShardRequest request, Consumer<ShardResponse> responder) {
    groups.propose(
        request.getRaftGroupId(),
        TransactionClient.encodeCommand(request.getProposedCommand()),
        new ProposalCallback() {
          @Override
          public void onApplied(long result) {
            responder.accept(ShardResponse.newBuilder().setProposalResult(result).build());
          }

          @Override
          public void onFailed(ProposalFailure failure) {
            responder.accept(ShardResponse.getDefaultInstance());
          }
        });
  }
}
