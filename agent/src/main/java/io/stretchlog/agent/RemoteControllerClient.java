package io.stretchlog.agent;

import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.storage.SmallFileStore;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link ControllerClient} on the peer protocol. */
final class RemoteControllerClient implements ControllerClient {
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  private final ControllerRequests requests;
  private final AuditEventSender eventSender;
  private final @Nullable Actor actor;

  RemoteControllerClient(
      EventLoop loop, ControllerChannel controllers, MetadataSource metadata, SmallFileStore files)
      throws IOException {
    this(
        new ControllerRequests(loop, controllers, metadata),
        new AuditEventSender(loop, controllers::callLeader, metadata::getImage, files),
        null);
  }

  private RemoteControllerClient(
      ControllerRequests requests, AuditEventSender eventSender, @Nullable Actor actor) {
    this.requests = requests;
    this.eventSender = eventSender;
    this.actor = actor;
  }

  @Override
  public ControllerClient onBehalfOf(Actor newActor) {
    return new RemoteControllerClient(requests, eventSender, newActor);
  }

  @Override
  public void recordEvent(Wire.AuditEvent.Builder event) {
    eventSender.addEvent(event);
  }

  @Override
  public void awaitDurableEvents(Runnable task) {
    eventSender.awaitDurableEvents(task);
  }

  @Override
  public void refreshMetadata(long timeoutMillis, Consumer<ControllerResult> callback) {
    requests.send(
        createRequest().setConfirmStop(true).setValidateOnly(true), timeoutMillis, callback);
  }

  @Override
  public void createTopic(
      NewTopic topic, boolean validateOnly, Consumer<ControllerResult> callback) {
    send(
        createRequest()
            .setValidateOnly(validateOnly)
            .setCreateTopic(
                Wire.CreateTopic.newBuilder()
                    .setName(topic.name())
                    .setPartitionCount(topic.partitionCount())
                    .setReplicationFactor(topic.replicationFactor())
                    .addAllAssignments(encodeAssignments(topic.assignments()))
                    .putAllConfigs(new TreeMap<>(topic.configs()))),
        callback);
  }

  @Override
  public void deleteTopic(UUID topicId, Consumer<ControllerResult> callback) {
    send(createRequest().setDeleteTopic(MetadataCodec.encodeTopicId(topicId)), callback);
  }

  @Override
  public void createPartitions(
      String topic,
      int totalCount,
      List<List<Integer>> assignments,
      boolean validateOnly,
      Consumer<ControllerResult> callback) {
    send(
        createRequest()
            .setValidateOnly(validateOnly)
            .setCreatePartitions(
                Wire.CreatePartitions.newBuilder()
                    .setTopic(topic)
                    .setTotalCount(totalCount)
                    .addAllAssignments(encodeAssignments(assignments))),
        callback);
  }

  @Override
  public void alterTopicConfig(
      String topic,
      Map<String, String> updates,
      List<String> removals,
      Map<String, String> expectedValues,
      boolean replaceAll,
      boolean validateOnly,
      Consumer<ControllerResult> callback) {
    send(
        createRequest()
            .setValidateOnly(validateOnly)
            .setAlterTopicConfig(
                Wire.AlterTopicConfig.newBuilder()
                    .setTopic(topic)
                    .putAllUpdates(new TreeMap<>(updates))
                    .addAllRemovals(removals)
                    .putAllExpectedValues(new TreeMap<>(expectedValues))
                    .setReplaceAll(replaceAll)),
        callback);
  }

  @Override
  public void updateSettings(
      Map<String, String> updates, List<String> removals, Consumer<ControllerResult> callback) {
    send(
        createRequest()
            .setUpdateSettings(
                Wire.UpdateSettings.newBuilder()
                    .putAllUpdates(new TreeMap<>(updates))
                    .addAllRemovals(removals)),
        callback);
  }

  @Override
  public void reassignPartition(
      String topic,
      int partitionIndex,
      List<Integer> brokerIds,
      Consumer<ControllerResult> callback) {
    send(
        createRequest()
            .setReassign(
                Wire.Reassign.newBuilder()
                    .setPartition(encodeName(topic, partitionIndex))
                    .addAllBrokerIds(brokerIds)),
        callback);
  }

  @Override
  public void electPreferredLeader(
      String topic, int partitionIndex, Consumer<ControllerResult> callback) {
    send(createRequest().setElectLeader(encodeName(topic, partitionIndex)), callback);
  }

  private Wire.ControllerRequest.Builder createRequest() {
    Wire.ControllerRequest.Builder request = Wire.ControllerRequest.newBuilder();
    return actor == null ? request : request.setActor(actor.encode());
  }

  private static Wire.PartitionName encodeName(String topic, int partitionIndex) {
    return Wire.PartitionName.newBuilder()
        .setTopic(topic)
        .setPartitionIndex(partitionIndex)
        .build();
  }

  private static List<Wire.Assignment> encodeAssignments(List<List<Integer>> assignments) {
    return assignments.stream()
        .map(brokerIds -> Wire.Assignment.newBuilder().addAllBrokerIds(brokerIds).build())
        .toList();
  }

  private void send(Wire.ControllerRequest.Builder builder, Consumer<ControllerResult> callback) {
    requests.send(builder, REQUEST_TIMEOUT_MILLIS, callback);
  }
}
