package io.stretchlog.kafka.audit;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.audit.RefusalThrottle;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetDeleteRequest;

/**
 * Creates the audit events of the changes that no controller sees: deletions of records, offsets
 * and groups, and offset resets. Confined to the core loop.
 */
public final class DataChangeAuditor {
  /** The parts of one request's subject, by their outcome. */
  private static final class Outcomes {
    final Map<Errors, List<String>> partsByError = new EnumMap<>(Errors.class);

    Outcomes addPart(short errorCode, String description) {
      partsByError
          .computeIfAbsent(Errors.forCode(errorCode), _ -> new ArrayList<>())
          .add(description);
      return this;
    }
  }

  private final EventLoop loop;
  private final ClusterView view;
  private final ControllerClient controller;
  private final RefusalThrottle throttle = new RefusalThrottle();
  private long changeCount;

  public DataChangeAuditor(EventLoop loop, ClusterView view, ControllerClient controller) {
    this.loop = loop;
    this.view = view;
    this.controller = controller;
  }

  /** Call it after the handlers of consumer groups have been registered. */
  public void decorateHandlers(ApiRegistry registry) {
    observeResponses(
        registry, ApiKeys.DELETE_RECORDS, DeleteRecordsResponseData.class, this::auditRecords);
    observeResponses(
        registry, ApiKeys.DELETE_GROUPS, DeleteGroupsResponseData.class, this::auditGroups);
    observeResponses(
        registry, ApiKeys.OFFSET_DELETE, OffsetDeleteResponseData.class, this::auditOffsets);
    observeResponses(
        registry, ApiKeys.OFFSET_COMMIT, OffsetCommitResponseData.class, this::auditCommit);
    observeResponses(
        registry,
        ApiKeys.TXN_OFFSET_COMMIT,
        TxnOffsetCommitResponseData.class,
        this::auditTransactionalCommit);
  }

  private <T extends ApiMessage> void observeResponses(
      ApiRegistry registry, ApiKeys api, Class<T> type, BiConsumer<KafkaRequest, T> observer) {
    registry.decorateHandler(
        api,
        handler ->
            request ->
                handler.handle(
                    OffsetResets.isMembersCommit(request)
                        ? request
                        : new ObservedRequest(
                            request,
                            response -> auditAndRespond(request, type.cast(response), observer))));
  }

  /** A change is acknowledged only once its event is durable. */
  private <T extends ApiMessage> void auditAndRespond(
      KafkaRequest request, T response, BiConsumer<KafkaRequest, T> observer) {
    long previousCount = changeCount;
    observer.accept(request, response);
    if (changeCount == previousCount) {
      request.respond(response);
    } else {
      controller.awaitDurableEvents(() -> request.respond(response));
    }
  }

  private void auditRecords(KafkaRequest request, DeleteRecordsResponseData response) {
    for (var topic : response.topics()) {
      Outcomes outcomes = new Outcomes();
      for (var partition : topic.partitions()) {
        String suffix = partition.errorCode() == 0 ? " before " + partition.lowWatermark() : "";
        outcomes.addPart(partition.errorCode(), "partition " + partition.partitionIndex() + suffix);
      }
      // Kafka Streams purges its repartition topics every 30 s.
      Category category =
          topic.name().endsWith("-repartition") ? Category.ROUTINE : Category.CHANGE;
      recordEvents(request, category, "records.delete", topic.name(), outcomes);
    }
  }

  private void auditGroups(KafkaRequest request, DeleteGroupsResponseData response) {
    for (var group : response.results()) {
      Outcomes outcomes = new Outcomes().addPart(group.errorCode(), "");
      recordEvents(request, Category.OFFSETS, "group.delete", group.groupId(), outcomes);
    }
  }

  private void auditOffsets(KafkaRequest request, OffsetDeleteResponseData response) {
    Outcomes outcomes = new Outcomes();
    if (response.errorCode() != 0) {
      outcomes.addPart(response.errorCode(), "");
    }
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        outcomes.addPart(partition.errorCode(), topic.name() + "-" + partition.partitionIndex());
      }
    }
    String groupId = ((OffsetDeleteRequest) request.getBody()).data().groupId();
    recordEvents(request, Category.OFFSETS, "offsets.delete", groupId, outcomes);
  }

  private void auditCommit(KafkaRequest request, OffsetCommitResponseData response) {
    var body = (OffsetCommitRequestData) request.getBody().data();
    auditResets(request, body.groupId(), CommitResults.listCommits(view, body, response), "");
  }

  /** The transaction may still be aborted. */
  private void auditTransactionalCommit(
      KafkaRequest request, TxnOffsetCommitResponseData response) {
    var body = (TxnOffsetCommitRequestData) request.getBody().data();
    auditResets(
        request,
        body.groupId(),
        CommitResults.listCommits(view, body, response),
        " in a transaction");
  }

  private void auditResets(
      KafkaRequest request, String groupId, List<OffsetResets.Reset> commits, String suffix) {
    Outcomes outcomes = new Outcomes();
    for (OffsetResets.Reset reset : OffsetResets.findResets(request, groupId, commits)) {
      outcomes.addPart(reset.errorCode(), reset.partition() + " to " + reset.offset() + suffix);
    }
    recordEvents(request, Category.OFFSETS, "offsets.set", groupId, outcomes);
  }

  private void recordEvents(
      KafkaRequest request, Category category, String action, String subject, Outcomes outcomes) {
    outcomes.partsByError.forEach((error, parts) -> {
      Wire.AuditEvent.Builder event =
          AuditEvents.create(
              category, request.getActor(), action, subject, String.join(", ", parts));
      if (error == Errors.NONE) {
        changeCount++;
        controller.recordEvent(event);
      } else {
        throttle
            .admitEvent(event.setCategory(Category.REFUSAL).setError(error.name()), loop.nanoTime())
            .ifPresent(controller::recordEvent);
      }
    });
  }
}
