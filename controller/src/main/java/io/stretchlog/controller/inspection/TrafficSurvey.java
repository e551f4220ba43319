package io.stretchlog.controller.inspection;

import io.stretchlog.admin.BrokerUsage;
import io.stretchlog.admin.TopicUsage;
import io.stretchlog.admin.TopicUsage.PartitionUsage;
import io.stretchlog.admin.TrafficInfo;
import io.stretchlog.admin.TrafficInfo.ClientTraffic;
import io.stretchlog.admin.TrafficInfo.PartitionTraffic;
import io.stretchlog.admin.TrafficInfo.Rates;
import io.stretchlog.admin.TrafficInfo.TopicTraffic;
import io.stretchlog.controller.inspection.BrokerQueries.Answer;
import io.stretchlog.controller.inspection.BrokerQueries.Query;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Sums the traffic that the brokers measure on request, by topic, partition and client. */
public final class TrafficSurvey {
  private static final long TIMEOUT_MILLIS = 1_500;
  private static final int REUSE_TO_DURATION_RATIO = 1;
  private static final int MAX_LISTED_COUNT = 100;

  private record Client(String clientId, String principal, String address) {}

  private record Sample(
      long timeMillis,
      List<Integer> unavailableBrokerIds,
      Map<Long, Rates> ratesByGroupId,
      Map<Client, Rates> ratesByClient,
      Map<Integer, Rates> ratesByGatewayId) {}

  private final EventLoop loop;
  private final MetadataSource metadata;
  private final BrokerQueries brokers;
  private final SharedSurvey<Sample> sampling;
  private final SharedSurvey<Map<Long, Inspection.Log>> logSurvey;

  public TrafficSurvey(EventLoop loop, MetadataSource metadata, BrokerQueries brokers) {
    this.loop = loop;
    this.metadata = metadata;
    this.brokers = brokers;
    sampling = new SharedSurvey<>(loop, REUSE_TO_DURATION_RATIO, this::sampleTraffic);
    logSurvey =
        new SharedSurvey<>(
            loop,
            REUSE_TO_DURATION_RATIO,
            callback -> brokers.queryAllLogs(metadata.getImage(), callback));
  }

  public void describeTraffic(Consumer<TrafficInfo> callback) {
    sampling.requestResult(sample -> callback.accept(rankTraffic(sample)));
  }

  public void describeUsage(Topic topic, Consumer<TopicUsage> callback) {
    Map<Long, Set<Long>> noOffsets =
        topic.groupIds().stream().collect(Collectors.toMap(groupId -> groupId, _ -> Set.of()));
    sampling.requestResult(sample ->
        brokers.queryLogs(
            metadata.getImage(),
            noOffsets,
            logs -> callback.accept(computeUsage(topic, sample, logs))));
  }

  public void describeBrokers(Consumer<BrokerUsage> callback) {
    // Starts the sample, so that its second overlaps the survey of the logs.
    sampling.requestResult(_ -> {});
    logSurvey.requestResult(
        logs -> sampling.requestResult(sample -> callback.accept(sumByBroker(sample, logs))));
  }

  private BrokerUsage sumByBroker(Sample sample, Map<Long, Inspection.Log> logs) {
    MetadataImage image = metadata.getImage();
    Map<Integer, Long> storedBytes = new HashMap<>();
    Map<Integer, Rates> rates = new HashMap<>();
    int unknownCount = 0;
    for (Partition partition : image.getPartitions()) {
      Inspection.Log log = logs.get(partition.groupId());
      // The shards of the internal topic have no log of records.
      Topic topic = image.findTopic(partition.topicId());
      unknownCount += log == null && topic != null && !topic.isInternal() ? 1 : 0;
      Rates partitionRates = sample.ratesByGroupId().getOrDefault(partition.groupId(), Rates.ZERO);
      for (int nodeId : partition.getReplicaNodeIds()) {
        storedBytes.merge(nodeId, log == null ? 0 : log.getStoredBytes(), Long::sum);
        rates.merge(nodeId, partitionRates, Rates::add);
      }
    }
    return new BrokerUsage(
        sample.unavailableBrokerIds(),
        unknownCount,
        image.getBrokers().stream()
            .map(Node::nodeId)
            .map(id ->
                new BrokerUsage.Entry(
                    id,
                    storedBytes.getOrDefault(id, 0L),
                    rates.getOrDefault(id, Rates.ZERO).writtenBytesPerSecond(),
                    sample.ratesByGatewayId().getOrDefault(id, Rates.ZERO).readBytesPerSecond()))
            .toList());
  }

  private void sampleTraffic(Consumer<Sample> callback) {
    var request = Inspection.Request.newBuilder().setTraffic(true).build();
    List<Integer> brokerIds =
        metadata.getImage().getBrokers().stream()
            .filter(broker -> broker.state() != Node.State.DECOMMISSIONED)
            .map(Node::nodeId)
            .toList();
    brokers.sendQueries(
        brokerIds.stream().map(brokerId -> new Query(brokerId, request)).toList(),
        TIMEOUT_MILLIS,
        answers -> callback.accept(sumTraffic(brokerIds, answers)));
  }

  private Sample sumTraffic(List<Integer> brokerIds, List<Answer> answers) {
    Set<Integer> unavailableBrokerIds = new TreeSet<>(brokerIds);
    Map<Long, Rates> ratesByGroupId = new HashMap<>();
    Map<Client, Rates> ratesByClient = new HashMap<>();
    Map<Integer, Rates> ratesByGatewayId = new HashMap<>();
    for (Answer answer : answers) {
      unavailableBrokerIds.remove(answer.query().nodeId());
      double seconds = answer.response().getIntervalNanos() / 1e9;
      for (Inspection.Traffic traffic : answer.response().getTrafficList()) {
        Rates rates =
            new Rates(
                Math.round(traffic.getWrittenRecordCount() / seconds),
                Math.round(traffic.getWrittenBytes() / seconds),
                Math.round(traffic.getReadBytes() / seconds));
        ratesByGroupId.merge(traffic.getGroupId(), rates, Rates::add);
        ratesByGatewayId.merge(answer.query().nodeId(), rates, Rates::add);
        ratesByClient.merge(
            new Client(traffic.getClientId(), traffic.getPrincipal(), traffic.getAddress()),
            rates,
            Rates::add);
      }
    }
    return new Sample(
        loop.currentTimeMillis(),
        List.copyOf(unavailableBrokerIds),
        ratesByGroupId,
        ratesByClient,
        ratesByGatewayId);
  }

  private TrafficInfo rankTraffic(Sample sample) {
    MetadataImage image = metadata.getImage();
    List<PartitionTraffic> partitions = new ArrayList<>();
    Map<String, Rates> ratesByTopic = new HashMap<>();
    sample
        .ratesByGroupId()
        .forEach((groupId, rates) -> {
          Partition partition = image.findPartition(groupId);
          if (partition != null) {
            String topic = image.getTopic(partition.topicId()).name();
            partitions.add(new PartitionTraffic(topic, partition.partitionIndex(), rates));
            ratesByTopic.merge(topic, rates, Rates::add);
          }
        });
    List<TopicTraffic> topics = new ArrayList<>();
    ratesByTopic.forEach((topic, rates) -> topics.add(new TopicTraffic(topic, rates)));
    List<ClientTraffic> clients = new ArrayList<>();
    sample
        .ratesByClient()
        .forEach((client, rates) ->
            clients.add(
                new ClientTraffic(client.clientId(), client.principal(), client.address(), rates)));
    return new TrafficInfo(
        sample.timeMillis(),
        sample.unavailableBrokerIds(),
        ratesByTopic.values().stream().reduce(Rates.ZERO, Rates::add),
        selectBusiest(topics, TopicTraffic::rates),
        selectBusiest(partitions, PartitionTraffic::rates),
        selectBusiest(clients, ClientTraffic::rates));
  }

  private static <T> List<T> selectBusiest(List<T> entries, Function<T, Rates> getRates) {
    Comparator<Rates> byBytes =
        Comparator.comparingLong(
            rates -> rates.writtenBytesPerSecond() + rates.readBytesPerSecond());
    return entries.stream()
        .sorted(Comparator.comparing(getRates, byBytes.reversed()))
        .limit(MAX_LISTED_COUNT)
        .toList();
  }

  private static TopicUsage computeUsage(
      Topic topic, Sample sample, Map<Long, Inspection.Log> logs) {
    List<PartitionUsage> partitions = new ArrayList<>();
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      Inspection.Log log = logs.get(topic.getGroupId(index));
      Rates rates = sample.ratesByGroupId().getOrDefault(topic.getGroupId(index), Rates.ZERO);
      partitions.add(
          log == null
              ? new PartitionUsage(index, null, null, null, rates)
              : new PartitionUsage(
                  index, log.getStartOffset(), log.getEndOffset(), log.getSizeBytes(), rates));
    }
    return new TopicUsage(sample.unavailableBrokerIds(), partitions);
  }
}
