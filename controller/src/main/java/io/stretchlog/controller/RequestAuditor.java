package io.stretchlog.controller;

import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.audit.RefusalThrottle;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import io.stretchlog.transport.EventLoop;
import java.util.List;

/** Adds the outcomes of requests that change no metadata to the audit trail: mainly refusals. */
final class RequestAuditor {
  private final EventLoop loop;
  private final MetadataWriter writer;
  private final RefusalThrottle throttle = new RefusalThrottle();

  RequestAuditor(EventLoop loop, MetadataWriter writer) {
    this.loop = loop;
    this.writer = writer;
  }

  void recordAdminResult(Wire.AdminRequest request, ControllerResult result) {
    if (!request.getMethod().equals("GET")) {
      recordRefusal(request.getActor(), request.getMethod() + " " + request.getPath(), result);
    }
  }

  void recordClientResult(Wire.ControllerRequest request, ControllerResult result) {
    if (!request.hasActor() || request.getValidateOnly()) {
      return;
    }
    if (!request.hasElectLeader()) {
      recordRefusal(request.getActor(), describeRequest(request), result);
    } else if (result.isSuccess()) {
      Actor actor = Actor.decode(request.getActor());
      String subject = formatPartition(request.getElectLeader());
      appendEvent(AuditEvents.create(Category.ROUTINE, actor, "leader.elect", subject, ""));
    }
  }

  private void recordRefusal(Wire.Actor actor, String subject, ControllerResult result) {
    // After these two errors the request is repeated, or its change has its own event.
    if (result.isSuccess()
        || result.error() == ControllerError.NOT_LEADER
        || result.error() == ControllerError.UNAVAILABLE) {
      return;
    }
    Wire.AuditEvent.Builder event =
        AuditEvents.create(
            Category.REFUSAL, Actor.decode(actor), "request.refuse", subject, result.message());
    throttle
        .admitEvent(event.setError(result.error().name()), loop.nanoTime())
        .ifPresent(this::appendEvent);
  }

  private void appendEvent(Wire.AuditEvent.Builder event) {
    writer.appendEvents(List.of(event.setTimeMillis(loop.currentTimeMillis())), _ -> {});
  }

  private String describeRequest(Wire.ControllerRequest request) {
    return switch (request.getRequestCase()) {
      case CREATE_TOPIC -> "create topic " + request.getCreateTopic().getName();
      case DELETE_TOPIC -> {
        var topicId = MetadataCodec.decodeTopicId(request.getDeleteTopic());
        Topic topic = writer.getCommittedImage().findTopic(topicId);
        yield "delete topic " + (topic == null ? topicId : topic.name());
      }
      case CREATE_PARTITIONS -> "add partitions to " + request.getCreatePartitions().getTopic();
      case ALTER_TOPIC_CONFIG -> "alter topic " + request.getAlterTopicConfig().getTopic();
      case REASSIGN -> "reassign " + formatPartition(request.getReassign().getPartition());
      case UPDATE_SETTINGS -> "alter ACLs, users or quotas";
      default -> request.getRequestCase().name();
    };
  }

  private static String formatPartition(Wire.PartitionName name) {
    return name.getTopic() + "-" + name.getPartitionIndex();
  }
}
