package io.stretchlog.agent;

import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/** Implements {@link ControllerClient} on the peer protocol. */
final class RemoteControllerClient implements ControllerClient {
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final long IMAGE_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_PENDING_REQUESTS = 20_000;
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private final EventLoop loop;
  private final ControllerChannel controllers;
  private final MetadataSource metadata;

  /** Successful requests whose change has not reached the local image. */
  private final Set<ImageWaiter> waiters = new LinkedHashSet<>();

  private int pendingRequestCount;

  RemoteControllerClient(EventLoop loop, ControllerChannel controllers, MetadataSource metadata) {
    this.loop = loop;
    this.controllers = controllers;
    this.metadata = metadata;
    metadata.addListener((previous, image, delta) -> {
      if (!waiters.isEmpty()) {
        // A later task, so that the other listeners have seen the image before any callback runs.
        loop.execute(this::completeWaiters);
      }
    });
  }

  @Override
  public void refreshMetadata(long timeoutMillis, Consumer<ControllerResult> callback) {
    send(createRequest().setConfirmStop(true).setValidateOnly(true), timeoutMillis, callback);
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

  private static Wire.ControllerRequest.Builder createRequest() {
    return Wire.ControllerRequest.newBuilder();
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
    send(builder, REQUEST_TIMEOUT_MILLIS, callback);
  }

  private void send(
      Wire.ControllerRequest.Builder builder,
      long timeoutMillis,
      Consumer<ControllerResult> callback) {
    Wire.ControllerRequest request = builder.build();
    if (request.getSerializedSize() > MAX_REQUEST_BYTES) {
      callback.accept(
          new ControllerResult(
              ControllerError.LIMIT_EXCEEDED,
              "the request has "
                  + request.getSerializedSize()
                  + " bytes; the limit is "
                  + MAX_REQUEST_BYTES));
      return;
    }
    if (pendingRequestCount + waiters.size() >= MAX_PENDING_REQUESTS) {
      callback.accept(
          new ControllerResult(
              ControllerError.UNAVAILABLE,
              MAX_PENDING_REQUESTS + " controller requests are pending on this broker"));
      return;
    }
    pendingRequestCount++;
    controllers.callLeader(
        request,
        timeoutMillis,
        response -> {
          pendingRequestCount--;
          ControllerResult result = MetadataCodec.decodeResult(response);
          if (!result.isSuccess() || metadata.getImage().getVersion() >= response.getVersion()) {
            callback.accept(result);
          } else {
            waiters.add(new ImageWaiter(response.getVersion(), callback));
          }
        });
  }

  private void completeWaiters() {
    long version = metadata.getImage().getVersion();
    waiters.stream()
        .filter(waiter -> waiter.version <= version)
        .toList()
        .forEach(waiter -> waiter.complete(ControllerResult.SUCCESS));
  }

  private final class ImageWaiter {
    private final long version;
    private final Consumer<ControllerResult> callback;
    private final Timer timer;

    ImageWaiter(long version, Consumer<ControllerResult> callback) {
      this.version = version;
      this.callback = callback;
      this.timer =
          loop.scheduleMillis(
              IMAGE_TIMEOUT_MILLIS,
              () ->
                  complete(
                      new ControllerResult(
                          ControllerError.UNAVAILABLE,
                          "the controller accepted the request, but metadata version "
                              + version
                              + " has not reached this broker")));
    }

    void complete(ControllerResult result) {
      timer.cancel();
      waiters.remove(this);
      callback.accept(result);
    }
  }
}
