package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.coordinator.proto.TransactionalIdRecord;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Partition;
import io.stretchlog.partition.transaction.TransactionCommands;
import io.stretchlog.partition.transaction.TransactionMarker;
import io.stretchlog.replication.api.GroupClient;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Delivers the markers of a decision to its participants, and then removes the decision. Markers
 * are idempotent, so several replicas of a shard may deliver the same one.
 */
final class MarkerSender {
  private static final long MIN_RETRY_DELAY_MILLIS = 20;
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  /** Older decisions are left to the leader: a lagging replica may see long completed ones. */
  private static final long MAX_DECISION_AGE_MILLIS = ClusterClock.TOLERANCE_MILLIS;

  /** Identifies a transaction in the whole cluster. */
  record TransactionKey(long producerId, long number) {}

  private final EventLoop loop;
  private final GroupClient groups;
  private final MetadataSource metadata;
  private final ShardRouter router;
  private final TransactionClient client;
  private final ClusterClock clock;
  private final Set<TransactionKey> runningKeys = new HashSet<>();
  private boolean isClosed;

  MarkerSender(
      EventLoop loop,
      GroupClient groups,
      MetadataSource metadata,
      ShardRouter router,
      TransactionClient client,
      ClusterClock clock) {
    this.loop = loop;
    this.groups = groups;
    this.metadata = metadata;
    this.router = router;
    this.client = client;
    this.clock = clock;
  }

  /** Sends the markers of a decision that this region has proposed, without the leader's delay. */
  void sendRecentDecision(TransactionTable table, String transactionalId, Decision decision) {
    BooleanSupplier isRecent =
        () -> clock.getTimeMillis() - decision.getEndMillis() <= MAX_DECISION_AGE_MILLIS;
    loop.execute(() -> sendDecision(table, transactionalId, decision, isRecent));
  }

  /** Retries while {@code isResponsible} holds and {@code table} has the decision. */
  void sendDecision(
      TransactionTable table,
      String transactionalId,
      Decision decision,
      BooleanSupplier isResponsible) {
    Delivery delivery = new Delivery(table, transactionalId, decision, isResponsible);
    if (delivery.isRequired() && runningKeys.add(delivery.key)) {
      decision
          .getParticipantsList()
          .forEach(participant -> delivery.sendMarker(participant, MIN_RETRY_DELAY_MILLIS));
    }
  }

  void close() {
    isClosed = true;
  }

  private void sendToShard(long shard, Decision decision, Consumer<Boolean> callback) {
    router.send(
        ShardRequest.newBuilder()
            .setRaftGroupId(shard)
            .setApiKey(ApiKeys.WRITE_TXN_MARKERS.id)
            .setMarker(decision.toBuilder().clearParticipants())
            .build(),
        () -> !isClosed,
        response -> callback.accept(response.getStatus() == ShardStatus.SHARD_STATUS_OK));
  }

  private void sendToPartition(long groupId, Decision decision, Consumer<Boolean> callback) {
    var marker =
        new TransactionMarker(
            decision.getProducerId(),
            (short) decision.getEpoch(),
            (short) decision.getNextEpoch(),
            decision.getNumber(),
            decision.getIsCommit(),
            decision.getEndMillis());
    groups.propose(
        groupId,
        TransactionCommands.encodeMarker(marker),
        new ProposalCallback() {
          @Override
          public void onApplied(long result) {
            callback.accept(TransactionCommands.isApplied(result));
          }

          @Override
          public void onFailed(ProposalFailure failure) {
            callback.accept(false);
          }
        });
  }

  private final class Delivery {
    private final TransactionTable table;
    private final String transactionalId;
    private final Decision decision;
    private final BooleanSupplier isResponsible;
    private final TransactionKey key;
    private int unfinishedCount;
    private boolean isAbandoned;

    Delivery(
        TransactionTable table,
        String transactionalId,
        Decision decision,
        BooleanSupplier isResponsible) {
      this.table = table;
      this.transactionalId = transactionalId;
      this.decision = decision;
      this.isResponsible = isResponsible;
      key = new TransactionKey(decision.getProducerId(), decision.getNumber());
      unfinishedCount = decision.getParticipantsCount();
    }

    boolean isRequired() {
      TransactionalIdRecord record = table.findRecord(transactionalId);
      return !isClosed
          && isResponsible.getAsBoolean()
          && record != null
          && record.getPendingDecisionsList().stream()
              .anyMatch(pending ->
                  pending.getNumber() == decision.getNumber()
                      && pending.getIsCommit() == decision.getIsCommit());
    }

    void sendMarker(long participant, long retryDelayMillis) {
      Consumer<Boolean> callback =
          isApplied -> {
            if (isApplied) {
              finishParticipant();
            } else {
              loop.scheduleMillis(
                  retryDelayMillis, () -> resendMarker(participant, retryDelayMillis));
            }
          };
      MetadataImage image = metadata.getImage();
      Partition partition = image.findPartition(participant);
      if (partition == null) {
        // Group ids are never reused, so a lower one was deleted, and a higher one is still
        // unknown.
        callback.accept(participant < image.getNextGroupId());
      } else if (image.getTopic(partition.topicId()).isInternal()) {
        sendToShard(participant, decision, callback);
      } else {
        sendToPartition(participant, decision, callback);
      }
    }

    private void resendMarker(long participant, long lastDelayMillis) {
      if (isRequired()) {
        sendMarker(participant, Math.min(2 * lastDelayMillis, MAX_RETRY_DELAY_MILLIS));
      } else {
        isAbandoned = true;
        finishParticipant();
      }
    }

    private void finishParticipant() {
      if (--unfinishedCount > 0) {
        return;
      }
      if (isAbandoned || isClosed) {
        runningKeys.remove(key);
        return;
      }
      // After a failure, the leader's next sweep starts over.
      client.proposeCommand(
          TransactionClient.createCommand(transactionalId).setCompletedNumber(decision.getNumber()),
          _ -> runningKeys.remove(key));
    }
  }
}
