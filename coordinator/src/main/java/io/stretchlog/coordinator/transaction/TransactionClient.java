package io.stretchlog.coordinator.transaction;

import io.stretchlog.coordinator.proto.OffsetsCommand;
import io.stretchlog.coordinator.proto.OpenTransaction;
import io.stretchlog.coordinator.proto.RecoveryGenerations;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.transport.FeatureLevel;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Proposes commands to the {@link TransactionTable} of their shard. It has no mutable state. */
public final class TransactionClient implements CoordinatorClient {
  /** Delivers a command to its shard at most once. */
  public interface Proposer {
    void propose(long shard, TransactionCommand command, ProposalCallback callback);
  }

  private final Proposer proposer;
  private final Supplier<MetadataImage> imageSupplier;
  private final LongSupplier clusterClock;
  private final String region;

  /** The instance belongs to the loop on which its three collaborators may be called. */
  public TransactionClient(
      Proposer proposer,
      Supplier<MetadataImage> imageSupplier,
      LongSupplier clusterClock,
      String region) {
    this.proposer = proposer;
    this.imageSupplier = imageSupplier;
    this.clusterClock = clusterClock;
    this.region = region;
  }

  public static TransactionCommand.Builder createCommand(String transactionalId) {
    return TransactionCommand.newBuilder().setTransactionalId(transactionalId);
  }

  public static TransactionCommand.Builder createCommand(
      String transactionalId, long producerId, short epoch) {
    return createCommand(transactionalId).setProducerId(producerId).setEpoch(epoch);
  }

  /** Converts the outcome of a proposal of {@link #encodeCommand}'s result. */
  public static ProposalCallback adaptCallback(Consumer<CoordinatorResult> callback) {
    return new ProposalCallback() {
      @Override
      public void onApplied(long result) {
        callback.accept(ResultCodec.decodeResult(result));
      }

      @Override
      public void onFailed(ProposalFailure failure) {
        callback.accept(CoordinatorResult.UNAVAILABLE);
      }
    };
  }

  /** A replica of an earlier release would ignore the commands. */
  @Override
  public boolean isEnabled() {
    return imageSupplier.get().getFeatureLevel() >= FeatureLevel.LEVEL_2;
  }

  @Override
  public void registerParticipant(
      String transactionalId,
      long producerId,
      short epoch,
      long groupId,
      Consumer<CoordinatorResult> callback) {
    TransactionCommand.Builder command = createCommand(transactionalId, producerId, epoch);
    command.getRegisterBuilder().addParticipants(groupId);
    proposeCommand(command, callback);
  }

  @Override
  public void verifyParticipant(
      String transactionalId,
      long producerId,
      short epoch,
      long groupId,
      Consumer<CoordinatorResult> callback) {
    proposeCommand(
        createCommand(transactionalId, producerId, epoch).setVerifiedParticipant(groupId),
        callback);
  }

  @Override
  public void findListing(
      long producerId, short epoch, long groupId, Consumer<CoordinatorResult> callback) {
    proposeCommand(
        createProducerCommand(producerId, epoch).setVerifiedParticipant(groupId), callback);
  }

  @Override
  public void fenceOrphan(
      long producerId,
      short epoch,
      long groupId,
      long ageMillis,
      Consumer<CoordinatorResult> callback) {
    TransactionCommand.Builder command =
        createProducerCommand(producerId, epoch)
            .setOrphanedParticipant(groupId)
            .setOrphanAgeMillis(ageMillis);
    proposeCommand(
        command,
        result ->
            callback.accept(
                command.getTracksOrphans()
                    ? result
                    : new CoordinatorResult(result.status(), result.listing(), 0, result.epoch())));
  }

  public void proposeCommand(
      TransactionCommand.Builder command, Consumer<CoordinatorResult> callback) {
    Topic topic = imageSupplier.get().findTopic(Topic.CONSUMER_OFFSETS);
    if (topic == null || !isEnabled()) {
      callback.accept(CoordinatorResult.UNAVAILABLE);
      return;
    }
    List<Long> shards = topic.groupIds();
    int shardIndex = ProducerIds.getShardIndex(command.getProducerId());
    if (!command.hasTransactionalId() && shardIndex >= shards.size()) {
      // No coordinator has issued this producer id.
      callback.accept(new CoordinatorResult(Status.OK, Listing.UNLISTED, 0, (short) 0));
      return;
    }
    long shard =
        command.hasTransactionalId()
            ? Topic.selectOffsetsShard(shards, command.getTransactionalId())
            : shards.get(shardIndex);
    proposer.propose(shard, buildCommand(command), adaptCallback(callback));
  }

  /** Adds this broker's time and region, and what it knows of the participants' recoveries. */
  public TransactionCommand buildCommand(TransactionCommand.Builder command) {
    boolean hasLevel3 = imageSupplier.get().getFeatureLevel() >= FeatureLevel.LEVEL_3;
    command.setTracksOrphans(
        hasLevel3 && (command.hasOrphanedParticipant() || command.hasFenceMember()));
    if (command.hasRegister() && hasLevel3) {
      TransactionCommand.Register.Builder register = command.getRegisterBuilder();
      register.setRecoveryGenerations(findRecoveryGenerations(register.getParticipantsList()));
    }
    return command.setTimeMillis(clusterClock.getAsLong()).setRegion(region).build();
  }

  /** Returns whether a single-copy recovery may have lost writes of {@code open}. */
  public boolean hasRecoveredParticipant(OpenTransaction open) {
    RecoveryGenerations registered = open.getRecoveryGenerations();
    return open.hasRecoveryGenerations()
        && findRecoveryGenerations(open.getParticipantsList())
            .getByParticipantMap()
            .entrySet()
            .stream()
            .anyMatch(
                each -> each.getValue() > registered.getByParticipantOrDefault(each.getKey(), 0));
  }

  private RecoveryGenerations findRecoveryGenerations(List<Long> participants) {
    MetadataImage image = imageSupplier.get();
    RecoveryGenerations.Builder generations = RecoveryGenerations.newBuilder();
    for (long participant : participants) {
      Partition recovered = image.findRecoveredPartition(participant);
      if (recovered != null) {
        generations.putByParticipant(participant, recovered.recoveryGeneration());
      }
    }
    return generations.build();
  }

  public static byte[] encodeCommand(TransactionCommand command) {
    return OffsetsCommand.newBuilder().setTransaction(command).build().toByteArray();
  }

  private static TransactionCommand.Builder createProducerCommand(long producerId, short epoch) {
    return TransactionCommand.newBuilder().setProducerId(producerId).setEpoch(epoch);
  }
}
