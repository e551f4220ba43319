package io.stretchlog.controller.admin;

import static io.stretchlog.metadata.Partition.SKIPPED_GENERATION_COUNT;

import io.stretchlog.agent.LoopbackRpc;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.controller.gate.GroupView;
import io.stretchlog.controller.gate.Prober;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataHistory.Relation;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the moves that a recovery of the controllers has missed, from the metadata of a broker
 * that returns afterwards. That broker gets no image until then: see {@link
 * MetadataImage#mustMergeCopy}. Runs on the controller leader.
 */
public final class PlacementMerger {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementMerger.class);

  private static final long FETCH_TIMEOUT_MILLIS = 30_000;

  private final MetadataWriter writer;
  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> agents;
  private final Prober prober;
  private boolean isRunning;

  PlacementMerger(
      MetadataWriter writer,
      LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> agents,
      Prober prober) {
    this.writer = writer;
    this.agents = agents;
    this.prober = prober;
  }

  /** Separates the replicas that are added after a recovery from all that it may have missed. */
  static Partition skipGenerations(Partition partition) {
    return partition.withMinGeneration(
        Math.addExact(partition.generation(), SKIPPED_GENERATION_COUNT));
  }

  private static int getRecoveryBaseGeneration(Partition partition) {
    return partition.generation() / SKIPPED_GENERATION_COUNT * SKIPPED_GENERATION_COUNT;
  }

  /** Call it for each refused report, which also repeats a merge that has failed. */
  public void mergeIfNeeded(int brokerId, Wire.MetadataPosition position) {
    if (isRunning || !writer.getPendingImage().mustMergeCopy(position)) {
      return;
    }
    isRunning = true;
    agents.call(
        brokerId,
        Wire.AgentRequest.newBuilder().setNeedsMetadata(true).build(),
        FETCH_TIMEOUT_MILLIS,
        response ->
            probeAndMerge(
                MetadataImage.EMPTY.apply(MetadataCodec.decodeDelta(response.getMetadata()))),
        _ -> isRunning = false);
  }

  private void probeAndMerge(MetadataImage copy) {
    MetadataImage probed = writer.getCommittedImage();
    prober.probeGroups(
        probed,
        listOutdatedPartitions(probed, copy),
        List.of(),
        evidence -> {
          isRunning = false;
          writer.update((image, delta) -> {
            if (image.mustMergeCopy(copy.encodePosition())) {
              mergePlacements(image, copy, evidence, delta);
            }
          });
        });
  }

  private static void mergePlacements(
      MetadataImage image, MetadataImage copy, Evidence evidence, MetadataDelta.Builder delta) {
    delta.setRecoverySource(copy);
    for (Partition partition : listOutdatedPartitions(image, copy)) {
      GroupView view = evidence.findView(partition.groupId());
      if (view != null && view.hasVoters(partition.replicas())) {
        // These voters may have acknowledged writes since the recovery.
        continue;
      }
      Partition newer = copy.getPartition(partition.groupId());
      LOGGER.warn(
          "The recovery of the controllers missed a move of {}; its members are now {}",
          image.formatName(partition),
          newer.getMembers());
      newer.getMembers().stream()
          .filter(member -> image.findNode(member.nodeId()) == null)
          .forEach(member -> delta.putNode(copy.getNode(member.nodeId())));
      int skippedGeneration =
          getRecoveryBaseGeneration(partition) + newer.generation() % SKIPPED_GENERATION_COUNT;
      delta.putPartition(
          newer.withMinGeneration(Math.max(partition.generation(), skippedGeneration)));
    }
  }

  /** The copy of a history that a restore has abandoned says nothing about the replicas. */
  private static List<Partition> listOutdatedPartitions(MetadataImage image, MetadataImage copy) {
    Wire.MetadataPosition source = image.getHistory().findRecoverySource(copy.getVersion());
    if (source == null || copy.compareCopy(source) == Relation.DIVERGED) {
      return List.of();
    }
    return image.getPartitions().stream()
        .filter(partition -> {
          Partition newer = copy.findPartition(partition.groupId());
          return newer != null && isOutdated(partition, newer);
        })
        .toList();
  }

  private static boolean isOutdated(Partition partition, Partition newer) {
    Move move = partition.move();
    List<ReplicaId> possibleVoters =
        move != null && move.phase() == Move.Phase.SWAPPING
            ? partition.getMembers()
            : partition.replicas();
    // That of the first recovery that has missed the newer placement.
    int baseGeneration =
        Math.min(
            getRecoveryBaseGeneration(partition),
            getRecoveryBaseGeneration(skipGenerations(newer)));
    boolean hasChangedSinceRecovery = getMaxGeneration(possibleVoters) > baseGeneration;
    return !hasChangedSinceRecovery
        && getMaxGeneration(newer.getMembers()) > getMaxGeneration(partition.replicas())
        && !newer.getMembers().equals(partition.getMembers());
  }

  private static int getMaxGeneration(List<ReplicaId> replicas) {
    return replicas.stream().mapToInt(ReplicaId::generation).max().orElseThrow();
  }
}
