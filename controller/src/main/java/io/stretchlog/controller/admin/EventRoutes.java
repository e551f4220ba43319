package io.stretchlog.controller.admin;

import io.stretchlog.admin.EventList;
import io.stretchlog.agent.ControllerChannel;
import io.stretchlog.controller.audit.AuditTrail;
import io.stretchlog.controller.state.MetadataStateMachine;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.audit.AuditEvent;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.FeatureLevel;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The admin API's requests for the audit trail. Runs on every controller. */
public final class EventRoutes {
  private static final int PAGE_SIZE = 500;
  private static final long LEADER_TIMEOUT_MILLIS = 1_500;
  private static final Pattern PATH_PATTERN =
      Pattern.compile(EventList.PATH + "(?:/before/([0-9]{1,18}))?");

  private final MetadataStateMachine state;
  private final ControllerChannel controllers;

  public EventRoutes(MetadataStateMachine state, ControllerChannel controllers) {
    this.state = state;
    this.controllers = controllers;
  }

  public static boolean matchesPath(String path) {
    return PATH_PATTERN.matcher(path).matches();
  }

  /** Answers with the leader's page, or without a leader with this controller's own. */
  public void listEvents(Wire.AdminRequest request, Consumer<Wire.ControllerResponse> callback) {
    controllers.callLeader(
        Wire.ControllerRequest.newBuilder().setAdmin(request).build(),
        LEADER_TIMEOUT_MILLIS,
        response ->
            callback.accept(
                MetadataCodec.decodeResult(response).isSuccess()
                    ? response
                    : listLocalEvents(request, true).build()));
  }

  public Wire.ControllerResponse.Builder listLocalEvents(
      Wire.AdminRequest request, boolean isStale) {
    if (state.getImage().getFeatureLevel() < FeatureLevel.LEVEL_2) {
      return MetadataCodec.encodeResult(
          new ControllerResult(
              ControllerError.CONFLICT,
              "the audit trail needs feature level 2: run 'stretchlog upgrade finalize'"));
    }
    Matcher matcher = PATH_PATTERN.matcher(request.getPath());
    String endSequence = matcher.matches() ? matcher.group(1) : null;
    AuditTrail trail = state.getAuditTrail();
    List<Wire.AuditEvent> events =
        trail.listEventsBefore(
            endSequence == null ? Long.MAX_VALUE : Long.parseLong(endSequence), PAGE_SIZE + 1);
    return AdminCall.encodeSuccess(
        new EventList(
            events.stream().limit(PAGE_SIZE).map(AuditEvent::decode).toList(),
            events.size() > PAGE_SIZE,
            isStale,
            trail.getStates().stream().map(AuditEvent::decode).toList()));
  }
}
