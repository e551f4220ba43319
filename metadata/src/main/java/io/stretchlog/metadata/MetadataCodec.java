package io.stretchlog.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.PeerAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** Converts metadata to and from its disk and peer format. The carriers add the checksums. */
public final class MetadataCodec {
  private static final int FORMAT_VERSION = 1;

  private MetadataCodec() {}

  /** Serializes the whole image, as the delta from {@link MetadataImage#EMPTY}. */
  public static ByteString encodeSnapshot(MetadataImage image) {
    return encodeDelta(MetadataDelta.between(MetadataImage.EMPTY, image));
  }

  public static ByteString encodeDelta(MetadataDelta delta) {
    Wire.Delta.Builder wire =
        Wire.Delta.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setBaseVersion(delta.baseVersion())
            .setVersion(delta.version())
            .setNextGroupId(delta.nextGroupId())
            .putAllSettings(delta.settings())
            .addAllRemovedSettings(delta.removedSettings())
            .addAllRemovedPermitIds(delta.removedPermitIds());
    delta.nodes().forEach(node -> wire.addNodes(encodeNode(node)));
    delta
        .topics()
        .forEach(topic ->
            wire.addTopics(
                Wire.Topic.newBuilder()
                    .setId(encodeTopicId(topic.id()))
                    .setName(topic.name())
                    .addAllGroupIds(topic.groupIds())
                    .putAllConfigs(topic.config().overrides())));
    delta.removedTopicIds().forEach(id -> wire.addRemovedTopicIds(encodeTopicId(id)));
    delta.permits().forEach(permit -> wire.addPermits(encodePermit(permit)));
    Map<ReplicaId, Integer> replicaTable = new LinkedHashMap<>();
    Map<UUID, Integer> topicTable = new LinkedHashMap<>();
    delta
        .partitions()
        .forEach(
            partition -> wire.addPartitions(encodePartition(partition, replicaTable, topicTable)));
    wire.addAllReplicaTable(encodeReplicas(replicaTable.keySet()));
    topicTable.keySet().forEach(id -> wire.addTopicTable(encodeTopicId(id)));
    return wire.build().toByteString();
  }

  /**
   * Parses a delta; throws {@link IllegalArgumentException} if it is malformed or of another
   * format.
   */
  public static MetadataDelta decodeDelta(ByteString bytes) {
    Wire.Delta wire;
    try {
      wire = Wire.Delta.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(
          "malformed metadata delta of " + bytes.size() + " bytes", e);
    }
    if (wire.getFormatVersion() != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "metadata format_version "
              + wire.getFormatVersion()
              + " is not supported; expected "
              + FORMAT_VERSION);
    }
    List<ReplicaId> replicaTable = decodeReplicas(wire.getReplicaTableList());
    List<UUID> topicTable =
        wire.getTopicTableList().stream().map(MetadataCodec::decodeTopicId).toList();
    return new MetadataDelta(
        wire.getBaseVersion(),
        wire.getVersion(),
        wire.getNextGroupId(),
        wire.getNodesList().stream().map(MetadataCodec::decodeNode).toList(),
        wire.getTopicsList().stream().map(MetadataCodec::decodeTopic).toList(),
        wire.getRemovedTopicIdsList().stream().map(MetadataCodec::decodeTopicId).toList(),
        wire.getPartitionsList().stream()
            .map(partition -> decodePartition(partition, replicaTable, topicTable))
            .toList(),
        new TreeMap<>(wire.getSettingsMap()),
        wire.getRemovedSettingsList(),
        wire.getPermitsList().stream().map(MetadataCodec::decodePermit).toList(),
        wire.getRemovedPermitIdsList());
  }

  public static Wire.Replica encodeReplica(ReplicaId replica) {
    return Wire.Replica.newBuilder()
        .setNodeId(replica.nodeId())
        .setDiskId(replica.diskId())
        .setRegion(replica.region())
        .setGeneration(replica.generation())
        .build();
  }

  public static ReplicaId decodeReplica(Wire.Replica wire) {
    return new ReplicaId(
        wire.getNodeId(), wire.getDiskId(), wire.getRegion(), wire.getGeneration());
  }

  public static List<Wire.Replica> encodeReplicas(Collection<ReplicaId> replicas) {
    return replicas.stream().map(MetadataCodec::encodeReplica).toList();
  }

  public static List<ReplicaId> decodeReplicas(List<Wire.Replica> wire) {
    return wire.stream().map(MetadataCodec::decodeReplica).toList();
  }

  public static Wire.TopicId encodeTopicId(UUID id) {
    return Wire.TopicId.newBuilder()
        .setHigh(id.getMostSignificantBits())
        .setLow(id.getLeastSignificantBits())
        .build();
  }

  public static UUID decodeTopicId(Wire.TopicId wire) {
    return new UUID(wire.getHigh(), wire.getLow());
  }

  public static Wire.Node encodeNode(Node node) {
    return Wire.Node.newBuilder()
        .setNodeId(node.nodeId())
        .setRegion(node.region())
        .setRole(node.role().ordinal())
        .setPeerHost(node.peerAddress().host())
        .setPeerPort(node.peerAddress().port())
        .setClientHost(node.clientHost())
        .setClientPort(node.clientPort())
        .setDiskId(node.diskId())
        .setIncarnation(node.incarnation())
        .setState(node.state().ordinal())
        .build();
  }

  public static Node decodeNode(Wire.Node wire) {
    return new Node(
        decodeEnum(Node.Role.values(), wire.getRole()),
        new PeerAddress(wire.getNodeId(), wire.getRegion(), wire.getPeerHost(), wire.getPeerPort()),
        wire.getClientHost(),
        wire.getClientPort(),
        wire.getDiskId(),
        wire.getIncarnation(),
        decodeEnum(Node.State.values(), wire.getState()));
  }

  /**
   * Returns the outcome in a response. An error from a newer version reads as {@code
   * INVALID_REQUEST}.
   */
  public static ControllerResult decodeResult(Wire.ControllerResponse wire) {
    ControllerError[] errors = ControllerError.values();
    boolean isKnown = wire.getError() >= 0 && wire.getError() < errors.length;
    return new ControllerResult(
        isKnown ? errors[wire.getError()] : ControllerError.INVALID_REQUEST, wire.getMessage());
  }

  public static Wire.ControllerResponse.Builder encodeResult(ControllerResult result) {
    return Wire.ControllerResponse.newBuilder()
        .setError(result.error().ordinal())
        .setMessage(result.message());
  }

  private static Topic decodeTopic(Wire.Topic wire) {
    return new Topic(
        decodeTopicId(wire.getId()),
        wire.getName(),
        wire.getGroupIdsList(),
        new TopicConfig(wire.getConfigsMap()));
  }

  private static Wire.Partition encodePartition(
      Partition partition, Map<ReplicaId, Integer> replicaTable, Map<UUID, Integer> topicTable) {
    Wire.Partition.Builder wire =
        Wire.Partition.newBuilder()
            .setGroupId(partition.groupId())
            .setTopic(internValue(topicTable, partition.topicId()))
            .setPartitionIndex(partition.partitionIndex())
            .setPreferredLeaderNodeId(partition.preferredLeaderNodeId())
            .setGeneration(partition.generation())
            .setRecoveryGeneration(partition.recoveryGeneration());
    partition.replicas().forEach(replica -> wire.addReplicas(internValue(replicaTable, replica)));
    if (!partition.initialVoters().equals(partition.replicas())) {
      partition
          .initialVoters()
          .forEach(replica -> wire.addInitialVoters(internValue(replicaTable, replica)));
    }
    Move move = partition.move();
    if (move != null) {
      wire.setMove(
          Wire.Move.newBuilder()
              .setSource(internValue(replicaTable, move.source()))
              .setTarget(internValue(replicaTable, move.target()))
              .setPhase(move.phase().ordinal()));
    }
    return wire.build();
  }

  private static Partition decodePartition(
      Wire.Partition wire, List<ReplicaId> replicaTable, List<UUID> topicTable) {
    List<ReplicaId> replicas = lookUpReplicas(wire.getReplicasList(), replicaTable);
    Move move =
        wire.hasMove()
            ? new Move(
                replicaTable.get(wire.getMove().getSource()),
                replicaTable.get(wire.getMove().getTarget()),
                decodeEnum(Move.Phase.values(), wire.getMove().getPhase()))
            : null;
    return new Partition(
        wire.getGroupId(),
        topicTable.get(wire.getTopic()),
        wire.getPartitionIndex(),
        replicas,
        wire.getPreferredLeaderNodeId(),
        wire.getInitialVotersCount() == 0
            ? replicas
            : lookUpReplicas(wire.getInitialVotersList(), replicaTable),
        wire.getGeneration(),
        wire.getRecoveryGeneration(),
        move);
  }

  private static List<ReplicaId> lookUpReplicas(
      List<Integer> indexes, List<ReplicaId> replicaTable) {
    ReplicaId[] replicas = new ReplicaId[indexes.size()];
    Arrays.setAll(replicas, position -> replicaTable.get(indexes.get(position)));
    return List.of(replicas);
  }

  private static Wire.Permit encodePermit(Permit permit) {
    return Wire.Permit.newBuilder()
        .setPermitId(permit.permitId())
        .setNodeId(permit.nodeId())
        .setRegion(permit.region())
        .setIncarnation(permit.incarnation())
        .setState(permit.state().ordinal())
        .setWipesDisk(permit.wipesDisk())
        .setIsRestart(permit.isRestart())
        .setRollingRestartId(permit.rollingRestartId())
        .setReason(permit.reason())
        .setRequestTimeMillis(permit.requestTimeMillis())
        .setIsExempt(permit.isExempt())
        .setIsExpired(permit.isExpired())
        .setReplacesConfirmed(permit.replacesConfirmed())
        .build();
  }

  private static Permit decodePermit(Wire.Permit wire) {
    return new Permit(
        wire.getPermitId(),
        wire.getNodeId(),
        wire.getRegion(),
        wire.getIncarnation(),
        decodeEnum(Permit.State.values(), wire.getState()),
        wire.getWipesDisk(),
        wire.getIsRestart(),
        wire.getRollingRestartId(),
        wire.getReason(),
        wire.getRequestTimeMillis(),
        wire.getIsExempt(),
        wire.getIsExpired(),
        wire.getReplacesConfirmed());
  }

  private static <T> int internValue(Map<T, Integer> table, T value) {
    return table.computeIfAbsent(value, unused -> table.size());
  }

  private static <E extends Enum<E>> E decodeEnum(E[] values, int ordinal) {
    if (ordinal < 0 || ordinal >= values.length) {
      throw new IllegalArgumentException(
          "unknown " + values[0].getDeclaringClass().getName() + " ordinal " + ordinal);
    }
    return values[ordinal];
  }
}
