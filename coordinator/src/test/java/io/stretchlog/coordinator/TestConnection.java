package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/** A client connection to a simulated broker. Requests and responses pass through serialization. */
final class TestConnection implements Connection {
  private final GroupCluster cluster;
  private final int brokerIndex;
  private final Set<String> deniedResources = new HashSet<>();
  private final Map<Class<?>, Attachment> attachments = new HashMap<>();
  private Consumer<ApiKeys> nextRequestListener = _ -> {};
  private final long openNanos;
  private boolean isOpen = true;
  private boolean requiresStableOffsets;
  int partitionIndex;
  String clientId = "test-client";
  long retentionMillis = -1;
  InetAddress clientAddress = InetAddress.ofLiteral("127.0.0.9");
  String clientRegion;

  TestConnection(GroupCluster cluster, int brokerIndex) {
    this.cluster = cluster;
    this.brokerIndex = brokerIndex;
    openNanos = cluster.getBroker(brokerIndex).node().getLoop().nanoTime();
    clientRegion = GroupCluster.REGIONS.get(brokerIndex % 3);
  }

  void close() {
    isOpen = false;
  }

  boolean isOpen() {
    return isOpen;
  }

  @Override
  public void close(String reason) {
    close();
  }

  @Override
  public void closeQuietly() {
    close();
  }

  @Override
  public void pause(int millis) {
    throw new UnsupportedOperationException("group handlers do not pause connections");
  }

  @Override
  public <T extends Attachment> T getAttachment(Class<T> type, Supplier<T> factory) {
    return type.cast(attachments.computeIfAbsent(type, _ -> factory.get()));
  }

  @Override
  public void setNextRequestListener(Consumer<ApiKeys> listener) {
    nextRequestListener = listener;
  }

  @Override
  public void closeWhenIdle() {
    close();
  }

  @Override
  public long getOpenNanos() {
    return openNanos;
  }

  @Override
  public void setSuspended(boolean suspended) {
    throw new UnsupportedOperationException("group handlers do not suspend connections");
  }

  TestConnection identifyAs(String softwareName) {
    return identifyAs(softwareName, "4.4.0");
  }

  TestConnection identifyAs(String softwareName, String softwareVersion) {
    ClientSoftware.of(this).setIdentity(softwareName, softwareVersion);
    return this;
  }

  TestConnection requireStableOffsets() {
    requiresStableOffsets = true;
    return this;
  }

  /** Denies every operation on the group, topic or cluster with this name. */
  TestConnection deny(String resourceName) {
    deniedResources.add(resourceName);
    return this;
  }

  <R extends ApiMessage> CompletableFuture<R> send(ApiMessage body, int version) {
    ApiKeys api = ApiKeys.forId(body.apiKey());
    AbstractRequest parsed =
        AbstractRequest.parseRequest(
                api, (short) version, MessageUtil.toByteBufferAccessor(body, (short) version))
            .request;
    Request<R> request =
        new Request<>(new RequestHeader(api, (short) version, clientId, 1), parsed);
    GroupCluster.Broker broker = cluster.getBroker(brokerIndex);
    broker
        .node()
        .getLoop()
        .execute(() -> {
          try {
            nextRequestListener.accept(api);
            broker.apis().findApi(api).handler().handle(request);
          } catch (ApiException e) {
            request.respondWithError(Errors.forException(e));
          }
        });
    return request.response;
  }

  <R extends ApiMessage> R call(ApiMessage body, int version) {
    return await(this.<R>send(body, version));
  }

  <R> R await(CompletableFuture<R> response) {
    cluster.scheduler.runUntil(response::isDone, 400_000);
    return response.join();
  }

  /** Commits an offset of {@link #partitionIndex} without group membership. */
  CompletableFuture<Errors> sendCommit(String groupId, long offset) {
    return sendCommit(groupId, offset, 9);
  }

  CompletableFuture<Errors> sendCommit(String groupId, long offset, int version) {
    return sendCommit(groupId, offset, "", version);
  }

  CompletableFuture<Errors> sendCommit(String groupId, long offset, String metadata, int version) {
    return sendCommit(new OffsetCommitRequestData().setGroupId(groupId), offset, metadata, version);
  }

  CompletableFuture<Errors> sendCommit(TestMember member, long offset) {
    return sendCommit(member, offset, "");
  }

  CompletableFuture<Errors> sendCommit(TestMember member, long offset, @Nullable String metadata) {
    return sendCommit(
        new OffsetCommitRequestData()
            .setGroupId(member.groupId)
            .setMemberId(member.memberId)
            .setGenerationIdOrMemberEpoch(member.epoch),
        offset,
        metadata,
        9);
  }

  private CompletableFuture<Errors> sendCommit(
      OffsetCommitRequestData request, long offset, @Nullable String metadata, int version) {
    request.setRetentionTimeMs(retentionMillis);
    request
        .topics()
        .add(
            new OffsetCommitRequestTopic()
                .setName(GroupCluster.TOPIC)
                .setTopicId(cluster.getTopicId(GroupCluster.TOPIC))
                .setPartitions(
                    List.of(
                        new OffsetCommitRequestPartition()
                            .setPartitionIndex(partitionIndex)
                            .setCommittedOffset(offset)
                            .setCommittedMetadata(metadata))));
    return this.<OffsetCommitResponseData>send(request, version)
        .thenApply(response ->
            Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode()));
  }

  void commit(String groupId, long offset) {
    assertThat(await(sendCommit(groupId, offset))).isEqualTo(Errors.NONE);
  }

  /** Fetches the offset of {@link #partitionIndex}. */
  CompletableFuture<OffsetFetchResponseGroup> sendFetch(String groupId, int version) {
    OffsetFetchRequestGroup group = new OffsetFetchRequestGroup().setGroupId(groupId);
    group
        .topics()
        .add(
            new OffsetFetchRequestTopics()
                .setName(GroupCluster.TOPIC)
                .setTopicId(cluster.getTopicId(GroupCluster.TOPIC))
                .setPartitionIndexes(List.of(partitionIndex)));
    return sendFetch(group, version);
  }

  CompletableFuture<OffsetFetchResponseGroup> sendFetch(
      OffsetFetchRequestGroup group, int version) {
    var request =
        OffsetFetchRequest.Builder.forTopicIdsOrNames(
                new OffsetFetchRequestData()
                    .setGroups(List.of(group))
                    .setRequireStable(requiresStableOffsets),
                false)
            .build((short) version);
    return this.<OffsetFetchResponseData>send(request.data(), version)
        .thenApply(
            response -> new OffsetFetchResponse(response, (short) version).group(group.groupId()));
  }

  long fetchOffset(String groupId) {
    return getOffset(await(sendFetch(groupId, 9)));
  }

  static long getOffset(OffsetFetchResponseGroup response) {
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return response.topics().getFirst().partitions().getFirst().committedOffset();
  }

  private final class Request<R extends ApiMessage> implements KafkaRequest {
    private final RequestHeader header;
    private final AbstractRequest body;
    private final CompletableFuture<R> response = new CompletableFuture<>();

    Request(RequestHeader header, AbstractRequest body) {
      this.header = header;
      this.body = body;
    }

    @Override
    @SuppressWarnings("unchecked")
    public void respond(ApiMessage data) {
      ApiMessage parsed =
          AbstractResponse.parseResponse(
                  header.apiKey(),
                  MessageUtil.toByteBufferAccessor(data, getVersion()),
                  getVersion())
              .data();
      assertThat(response.complete((R) parsed)).as("first response").isTrue();
    }

    @Override
    public RequestHeader getHeader() {
      return header;
    }

    @Override
    public AbstractRequest getBody() {
      return body;
    }

    @Override
    public KafkaPrincipal getPrincipal() {
      return KafkaPrincipal.ANONYMOUS;
    }

    @Override
    public InetAddress getClientAddress() {
      return clientAddress;
    }

    @Override
    public String getClientRegion() {
      return clientRegion;
    }

    @Override
    public boolean hasPermission(AclOperation operation, ResourceType type, String name) {
      return !deniedResources.contains(name);
    }

    @Override
    public boolean isConnected() {
      return isOpen;
    }

    @Override
    public void completeWithoutResponse() {
      if (isOpen) {
        throw new IllegalStateException("a request on an open connection needs a response");
      }
    }

    @Override
    public void runWhenSent(Runnable task) {
      throw new UnsupportedOperationException("group handlers do not use runWhenSent");
    }

    @Override
    public Connection getConnection() {
      return TestConnection.this;
    }
  }
}
