package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A simulated transactional producer. It sends each request once, and waits for the response. */
final class TestProducer {
  /** The versions of the transaction protocol. */
  enum Version {
    V1,
    V2
  }

  private final GroupCluster cluster;
  final String transactionalId;
  Version version;
  TestConnection connection;
  long producerId = -1;
  short epoch = -1;
  int timeoutMillis = 60_000;

  /** Of TxnOffsetCommit and EndTxn, with {@link Version#V1}. */
  int apiVersion = 3;

  TestProducer(GroupCluster cluster, Version version, int brokerIndex, String transactionalId) {
    this.cluster = cluster;
    this.version = version;
    this.transactionalId = transactionalId;
    connection = cluster.connect(brokerIndex);
  }

  static TestProducer start(GroupCluster cluster, Version version, int brokerIndex, String id) {
    TestProducer producer = new TestProducer(cluster, version, brokerIndex, id);
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
    return producer;
  }

  /** Returns a producer with the same id and epoch, on a new connection. */
  TestProducer copyTo(int brokerIndex) {
    cluster.scheduler.runForMillis(1);
    TestProducer copy = new TestProducer(cluster, version, brokerIndex, transactionalId);
    copy.producerId = producerId;
    copy.epoch = epoch;
    copy.apiVersion = apiVersion;
    return copy;
  }

  CompletableFuture<InitProducerIdResponseData> sendInit() {
    return connection.send(
        new InitProducerIdRequestData()
            .setTransactionalId(transactionalId)
            .setTransactionTimeoutMs(timeoutMillis)
            .setProducerId(producerId)
            .setProducerEpoch(epoch),
        5);
  }

  Errors initProducer() {
    InitProducerIdResponseData response = connection.await(sendInit());
    if (response.errorCode() == Errors.NONE.code()) {
      producerId = response.producerId();
      epoch = response.producerEpoch();
    }
    return Errors.forCode(response.errorCode());
  }

  /** Returns the error of each partition. */
  List<Errors> addPartitions(Integer... partitionIndexes) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(transactionalId)
            .setV3AndBelowProducerId(producerId)
            .setV3AndBelowProducerEpoch(epoch);
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnTopic()
                .setName(GroupCluster.TOPIC)
                .setPartitions(List.of(partitionIndexes)));
    AddPartitionsToTxnResponseData response = connection.call(request, 3);
    return response
        .resultsByTopicV3AndBelow()
        .find(GroupCluster.TOPIC)
        .resultsByPartition()
        .stream()
        .map(result -> Errors.forCode(result.partitionErrorCode()))
        .toList();
  }

  void beginWithPartitions(Integer... partitionIndexes) {
    assertThat(addPartitions(partitionIndexes)).containsOnly(Errors.NONE);
  }

  Errors addGroup(String groupId) {
    AddOffsetsToTxnResponseData response =
        connection.call(
            new AddOffsetsToTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setGroupId(groupId),
            3);
    return Errors.forCode(response.errorCode());
  }

  /** Sends the offset of partition 0 as a client does, with the retry that a refusal requires. */
  void sendOffset(String groupId, long offset) {
    sendOffset(new TxnOffsetCommitRequestData().setGroupId(groupId), offset);
  }

  void sendOffset(TestMember member, long offset) {
    sendOffset(createRequest(member), offset);
  }

  private void sendOffset(TxnOffsetCommitRequestData request, long offset) {
    if (version == Version.V1) {
      assertThat(addGroup(request.groupId())).isEqualTo(Errors.NONE);
    }
    Errors error = commitOffset(request, offset);
    if (error == Errors.COORDINATOR_LOAD_IN_PROGRESS) {
      error = commitOffset(request, offset);
    }
    assertThat(error).isEqualTo(Errors.NONE);
  }

  static TxnOffsetCommitRequestData createRequest(TestMember member) {
    return new TxnOffsetCommitRequestData()
        .setGroupId(member.groupId)
        .setMemberId(member.memberId)
        .setGenerationIdOrMemberEpoch(member.epoch);
  }

  Errors commitOffset(String groupId, long offset) {
    return commitOffset(new TxnOffsetCommitRequestData().setGroupId(groupId), offset);
  }

  Errors commitOffset(TxnOffsetCommitRequestData request, long offset) {
    return connection.await(sendCommit(request, offset));
  }

  CompletableFuture<Errors> sendCommit(TxnOffsetCommitRequestData request, long offset) {
    request
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setTopics(
            List.of(
                new TxnOffsetCommitRequestTopic()
                    .setName(GroupCluster.TOPIC)
                    .setTopicId(cluster.getTopicId(GroupCluster.TOPIC))
                    .setPartitions(
                        List.of(
                            new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)))));
    return connection
        .<TxnOffsetCommitResponseData>send(request, version == Version.V1 ? apiVersion : 6)
        .thenApply(response ->
            Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode()));
  }

  Errors endTransaction(boolean isCommit) {
    EndTxnResponseData response =
        connection.call(
            new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setCommitted(isCommit),
            version == Version.V1 ? apiVersion : 5);
    if (version == Version.V2 && response.errorCode() == Errors.NONE.code()) {
      producerId = response.producerId();
      epoch = response.producerEpoch();
    }
    return Errors.forCode(response.errorCode());
  }

  void commit() {
    assertThat(endTransaction(true)).isEqualTo(Errors.NONE);
  }

  void abort() {
    assertThat(endTransaction(false)).isEqualTo(Errors.NONE);
  }
}
