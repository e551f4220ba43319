package io.stretchlog.controller.admin;

import io.stretchlog.admin.BrokerUsage;
import io.stretchlog.admin.GroupList;
import io.stretchlog.admin.TrafficInfo;
import io.stretchlog.controller.inspection.BrokerQueries;
import io.stretchlog.controller.inspection.LagSurvey;
import io.stretchlog.controller.inspection.TrafficSurvey;
import io.stretchlog.controller.placement.Assignments;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Transport;
import java.util.Map;
import java.util.function.Consumer;

/** The admin API's requests for consumer lag and traffic. Runs on the controller leader. */
public final class InspectionRoutes {
  private final MetadataSource metadata;
  private final BrokerQueries brokers;
  private final LagSurvey lag;
  private final TrafficSurvey traffic;

  public InspectionRoutes(
      EventLoop loop, Transport transport, MetadataSource metadata, NodeReports reports) {
    this.metadata = metadata;
    brokers = new BrokerQueries(loop, transport, reports);
    lag = new LagSurvey(loop, metadata, brokers);
    traffic = new TrafficSurvey(loop, metadata, brokers);
  }

  public BrokerQueries getBrokerQueries() {
    return brokers;
  }

  /** Returns the handlers of GET requests, by path template. */
  Map<String, Consumer<AdminCall>> createHandlers() {
    Consumer<AdminCall> levelCheck = _ -> checkFeatureLevel();
    return Map.of(
        GroupList.PATH,
        levelCheck.andThen(call -> lag.listGroups(call::respond)),
        // A group's name can contain any character.
        GroupList.PATH + "/((?s:.*))",
        levelCheck.andThen(call -> lag.describeGroup(call.getText(0), call::respond, call::fail)),
        TrafficInfo.PATH,
        levelCheck.andThen(call -> traffic.describeTraffic(call::respond)),
        BrokerUsage.PATH,
        levelCheck.andThen(call -> traffic.describeBrokers(call::respond)),
        "/v1/topics/NAME/usage",
        levelCheck.andThen(this::describeUsage));
  }

  private void describeUsage(AdminCall call) {
    traffic.describeUsage(
        Assignments.requireTopic(metadata.getImage(), call.getText(0)), call::respond);
  }

  private void checkFeatureLevel() {
    if (metadata.getImage().getFeatureLevel() < FeatureLevel.LEVEL_2) {
      throw new RequestException(
          ControllerError.CONFLICT,
          "lag, sizes and rates need feature level 2: run 'stretchlog upgrade finalize'");
    }
  }
}
