package io.stretchlog.controller.inspection;

import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.ReportedHealth;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.RpcCallback;
import io.stretchlog.transport.RpcFailure;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Sends inspection queries to many brokers at once. Runs on the controller leader's loop. */
public final class BrokerQueries {
  private static final long LOG_TIMEOUT_MILLIS = 1_400;

  record Query(int nodeId, Inspection.Request request) {}

  record Answer(Query query, Inspection.Response response) {}

  private final EventLoop loop;
  private final Rpc<Inspection.Request, Inspection.Response> rpc;
  private final NodeReports reports;

  /** Create one per node, because it registers the service. */
  public BrokerQueries(EventLoop loop, Transport transport, NodeReports reports) {
    this.loop = loop;
    this.reports = reports;
    rpc =
        new Rpc<>(
            loop,
            transport,
            Service.INSPECTION,
            Inspection.Request.parser(),
            Inspection.Response.parser());
  }

  /** Passes the answers that arrive within {@code timeoutMillis}, in a later task. */
  void sendQueries(List<Query> queries, long timeoutMillis, Consumer<List<Answer>> callback) {
    List<Answer> answers = new ArrayList<>();
    AtomicInteger pendingCount = new AtomicInteger(queries.size() + 1);
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            callback.accept(answers);
          }
        };
    for (Query query : queries) {
      rpc.call(
          query.nodeId(),
          Channel.LIVE,
          query.request(),
          timeoutMillis,
          new RpcCallback<>() {
            @Override
            public void onResponse(Inspection.Response response) {
              answers.add(new Answer(query, response));
              countDown.run();
            }

            @Override
            public void onFailure(RpcFailure failure) {
              countDown.run();
            }
          });
    }
    loop.execute(countDown);
  }

  ReportedHealth createHealth(MetadataImage image) {
    return new ReportedHealth(image, reports.getReports());
  }

  /** Asks each broker for the logs of its replicas. Omits the brokers that do not answer. */
  void queryReplicaLogs(MetadataImage image, Consumer<List<Answer>> callback) {
    Map<Integer, Inspection.LogQueries.Builder> queriesByNodeId = new TreeMap<>();
    for (Partition partition : image.getPartitions()) {
      for (int nodeId : partition.getReplicaNodeIds()) {
        queriesByNodeId
            .computeIfAbsent(nodeId, _ -> Inspection.LogQueries.newBuilder())
            .addQueries(Inspection.LogQuery.newBuilder().setGroupId(partition.groupId()));
      }
    }
    sendLogQueries(queriesByNodeId, callback);
  }

  /** As {@link #queryLogs}, for every partition and without ages. */
  void queryAllLogs(MetadataImage image, Consumer<Map<Long, Inspection.Log>> callback) {
    queryLogs(
        image,
        image.getPartitions().stream().collect(Collectors.toMap(Partition::groupId, _ -> Set.of())),
        callback);
  }

  /**
   * Asks each partition's leader for its log and for the ages of the given offsets. The result, by
   * group id, omits the partitions whose leader is unknown or does not answer.
   */
  void queryLogs(
      MetadataImage image,
      Map<Long, Set<Long>> offsetsByGroupId,
      Consumer<Map<Long, Inspection.Log>> callback) {
    ReportedHealth health = createHealth(image);
    Map<Integer, Inspection.LogQueries.Builder> queriesByNodeId = new TreeMap<>();
    offsetsByGroupId.forEach((groupId, offsets) ->
        queriesByNodeId
            .computeIfAbsent(
                health.getLeaderNodeId(groupId), _ -> Inspection.LogQueries.newBuilder())
            .addQueries(
                Inspection.LogQuery.newBuilder().setGroupId(groupId).addAllOffsets(offsets)));
    queriesByNodeId.remove(Groups.NO_NODE);
    sendLogQueries(
        queriesByNodeId,
        answers ->
            callback.accept(
                answers.stream()
                    .flatMap(answer -> answer.response().getLogsList().stream())
                    .collect(Collectors.toMap(Inspection.Log::getGroupId, log -> log))));
  }

  private void sendLogQueries(
      Map<Integer, Inspection.LogQueries.Builder> queriesByNodeId,
      Consumer<List<Answer>> callback) {
    List<Query> queries = new ArrayList<>();
    queriesByNodeId.forEach((nodeId, logs) ->
        queries.add(new Query(nodeId, Inspection.Request.newBuilder().setLogs(logs).build())));
    sendQueries(queries, LOG_TIMEOUT_MILLIS, callback);
  }
}
