package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.audit.DataChangeAuditor;
import io.stretchlog.metadata.wire.Wire;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which commits become audit events. The handlers accept every offset. */
class OffsetAuditTest {
  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();

  OffsetAuditTest() {
    broker.runOnLoop(() -> {
      ApiRegistry registry = broker.service.getRegistry();
      registry.register(
          ApiKeys.OFFSET_COMMIT,
          request ->
              request.respond(
                  OffsetCommitRequest.getErrorResponse(
                      (OffsetCommitRequestData) request.getBody().data(), Errors.NONE)));
      registry.register(
          ApiKeys.TXN_OFFSET_COMMIT,
          request ->
              request.respond(
                  TxnOffsetCommitRequest.getErrorResponse(
                      (TxnOffsetCommitRequestData) request.getBody().data(), Errors.NONE)));
      registry.register(ApiKeys.DELETE_GROUPS, _ -> {});
      registry.register(ApiKeys.OFFSET_DELETE, _ -> {});
      new DataChangeAuditor(broker.loop, broker.service.getView(), broker.controller)
          .decorateHandlers(registry);
    });
  }

  private static OffsetCommitRequestData createCommit(
      String topic, int partitionCount, long offset) {
    var partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index ->
                new OffsetCommitRequestPartition()
                    .setPartitionIndex(index)
                    .setCommittedOffset(offset))
            .toList();
    return new OffsetCommitRequestData()
        .setGroupId("billing")
        .setTopics(
            List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(partitions)));
  }

  private List<String> listDetails() {
    return broker.callOnLoop(
        () -> broker.controller.events.stream().map(Wire.AuditEvent::getDetails).toList());
  }

  @Test
  void resetIsListedAfterMorePartitionsThanAConnectionRemembers() {
    client.exchange(createCommit("scans", 1_024, 0), 8);
    client.exchange(createCommit("scans", 1_024, 5), 8);
    client.exchange(createCommit("holds", 1, 0), 8);

    assertThat(listDetails()).hasSize(2).endsWith("holds-0 to 0");
  }

  @Test
  void transactionalCommitIsListedUnlessItAdvancesOrNamesAGeneration() {
    commitInTransaction(7, -1);
    commitInTransaction(8, -1);
    commitInTransaction(2, 5);
    commitInTransaction(3, -1);

    assertThat(listDetails())
        .containsExactly("holds-0 to 7 in a transaction", "holds-0 to 3 in a transaction");
  }

  private void commitInTransaction(long offset, int generation) {
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName("holds")
            .setPartitions(
                List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
    client.exchange(
        new TxnOffsetCommitRequestData()
            .setGroupId("billing")
            .setGenerationIdOrMemberEpoch(generation)
            .setTopics(List.of(topic)),
        3);
  }

  @Test
  void resetIsAcknowledgedOnlyOnceItsEventIsDurable() throws Exception {
    broker.runOnLoop(() -> broker.controller.eventDurability = new CompletableFuture<>());
    client.sendRequest(createCommit("holds", 1, 0), 8);
    broker.waitUntil(() -> !broker.controller.events.isEmpty());
    try (RawClient member = broker.connect()) {
      member.exchange(createCommit("holds", 1, 0).setGenerationIdOrMemberEpoch(1), 8);
    }
    assertThat(client.hasResponse()).isFalse();

    broker.runOnLoop(() -> broker.controller.eventDurability.complete(null));
    assertThat(client.<OffsetCommitResponseData>receiveResponse().topics()).hasSize(1);
  }
}
