package io.stretchlog.controller;

import io.stretchlog.controller.audit.AuditTrail;
import io.stretchlog.controller.audit.DeltaEvents;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds the changes of node and region state that the leader observes to the audit trail. */
final class StateRecorder {
  private static final long INTERVAL_MILLIS = 1_000;

  /** A state is recorded once it has been observed this often in a row. */
  private static final int MIN_OBSERVATION_COUNT = 3;

  /** {@code event} has the time of the first observation. */
  private record Observation(Wire.AuditEvent.Builder event, int count) {}

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final AuditTrail trail;
  private final Map<String, Observation> observationsBySubject = new HashMap<>();

  StateRecorder(EventLoop loop, MetadataWriter writer, NodeReports reports, AuditTrail trail) {
    this.loop = loop;
    this.writer = writer;
    this.reports = reports;
    this.trail = trail;
  }

  void start() {
    loop.scheduleMillis(INTERVAL_MILLIS, this::recordChanges);
  }

  private void recordChanges() {
    if (writer.isClosed()) {
      return;
    }
    // A controller that has just started lacks reports.
    List<Wire.AuditEvent.Builder> changes =
        reports.getReplicaSyncState() == null
            ? List.of()
            : observeStates().stream()
                .map(this::countObservation)
                .filter(this::isChange)
                .map(Observation::event)
                .toList();
    writer.appendEvents(changes, _ -> start());
  }

  private Observation countObservation(Wire.AuditEvent.Builder event) {
    return observationsBySubject.merge(
        event.getSubject(),
        new Observation(event.setTimeMillis(loop.currentTimeMillis()), 1),
        (previous, current) ->
            previous.event().getAction().equals(event.getAction())
                ? new Observation(previous.event(), previous.count() + 1)
                : current);
  }

  private boolean isChange(Observation observation) {
    Wire.AuditEvent recorded = trail.findState(observation.event().getSubject());
    return observation.count() >= MIN_OBSERVATION_COUNT
        && (recorded == null || !recorded.getAction().equals(observation.event().getAction()));
  }

  private List<Wire.AuditEvent.Builder> observeStates() {
    MetadataImage image = writer.getCommittedImage();
    List<Wire.AuditEvent.Builder> states = new ArrayList<>();
    image.getNodes().forEach(node -> states.add(observeNode(node)));
    for (String region : image.getRegions()) {
      List<Node> brokers =
          image.getBrokers(region).stream()
              .filter(broker -> broker.state() != Node.State.DECOMMISSIONED)
              .toList();
      long upCount = brokers.stream().map(Node::nodeId).filter(reports::isUp).count();
      String state = upCount == 0 ? "down" : upCount < brokers.size() ? "partial" : "up";
      String details = upCount + " of " + brokers.size() + " brokers are up";
      states.add(createEvent("region." + state, "region " + region, details));
    }
    return states;
  }

  private Wire.AuditEvent.Builder observeNode(Node node) {
    String subject = DeltaEvents.formatNode(node);
    NodeStatus status = reports.getStatus(node.nodeId());
    if (node.state() == Node.State.DECOMMISSIONED) {
      return createEvent("node.removed", subject, "");
    }
    if (!reports.isUp(node.nodeId())) {
      return createEvent("node.down", subject, "");
    }
    return status.isImpaired()
        ? createEvent(
            "node." + DeltaEvents.formatConstant(status.state()),
            subject,
            status.reason().getDescription())
        : createEvent("node.up", subject, "");
  }

  private static Wire.AuditEvent.Builder createEvent(
      String action, String subject, String details) {
    return AuditEvents.create(Category.STATE, Actor.CONTROLLER, action, subject, details);
  }
}
