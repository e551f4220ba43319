package io.stretchlog.broker;

import io.stretchlog.coordinator.GroupService;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.RpcHandler;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.List;
import java.util.function.Consumer;

/** Answers the controller leader's queries for lag and load. Runs on the core loop. */
record InspectionHandler(BrokerNode node, GroupService groups, TrafficSampler traffic)
    implements RpcHandler<Inspection.Request, Inspection.Response> {
  private static final int MAX_UNCHUNKED_RESPONSE_BYTES = 256 << 10;

  void registerService(Transport transport) {
    var rpc =
        new Rpc<>(
            node.getLoops().getCoreLoop(),
            transport,
            Service.INSPECTION,
            Inspection.Request.parser(),
            Inspection.Response.parser());
    rpc.setMaxUnchunkedResponseBytes(MAX_UNCHUNKED_RESPONSE_BYTES);
    rpc.setHandler(this);
  }

  @Override
  public void onRequest(
      NodeInfo peer, Inspection.Request request, Consumer<Inspection.Response> responder) {
    switch (request.getQueryCase()) {
      case GROUPS -> groups.inspectGroups(request.getGroups(), responder);
      case LOGS -> inspectLogs(request.getLogs().getQueriesList(), responder);
      case TRAFFIC -> traffic.sampleTraffic(responder);
      case QUERY_NOT_SET -> responder.accept(Inspection.Response.getDefaultInstance());
    }
  }

  /** Each loop answers for the replicas that it has. */
  private void inspectLogs(
      List<Inspection.LogQuery> queries, Consumer<Inspection.Response> responder) {
    OwnerLoops loops = node.getLoops();
    loops.<Inspection.Response>queryAll(
        (index, onAnswer) ->
            new LogInspection(loops.getLoop(index), node.getPartitions(index), onAnswer)
                .inspectLogs(queries),
        parts -> {
          var response = Inspection.Response.newBuilder();
          parts.forEach(response::mergeFrom);
          responder.accept(response.build());
        });
  }
}
