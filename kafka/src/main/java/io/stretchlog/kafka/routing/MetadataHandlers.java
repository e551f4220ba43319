package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.KeyedResults;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.metadata.Topic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.MismatchedEndpointTypeException;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Metadata, DescribeCluster and DescribeTopicPartitions, from the region-local view. */
public final class MetadataHandlers {
  private static final int MAX_DESCRIBED_PARTITIONS = 2000;

  private final ClusterView view;
  private final String clusterId;
  private final TopicAutoCreator autoCreator;
  private final LeaseBarrier leaseBarrier;
  private final BrokerAliases aliases;
  private final PartitionDescriptions descriptions;
  private final BiConsumer<KafkaRequest, MetadataResponseData> rewriter;

  /**
   * Creates the handlers.
   *
   * @param rewriter may change each Metadata response before it is sent
   */
  public MetadataHandlers(
      ClusterView view,
      BrokerAliases aliases,
      String clusterId,
      TopicAutoCreator autoCreator,
      LeaseBarrier leaseBarrier,
      BiConsumer<KafkaRequest, MetadataResponseData> rewriter) {
    this.rewriter = rewriter;
    this.view = view;
    this.aliases = aliases;
    this.clusterId = clusterId;
    this.autoCreator = autoCreator;
    this.leaseBarrier = leaseBarrier;
    this.descriptions = new PartitionDescriptions(view);
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.METADATA, Ordering.DEFERRED, this::handleMetadata);
    registry.register(ApiKeys.DESCRIBE_CLUSTER, this::handleDescribeCluster);
    registry.register(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, this::handleDescribeTopicPartitions);
  }

  private void handleMetadata(KafkaRequest request) {
    SingleGatewayClients.recordMetadataRequest(request);
    MetadataRequest body = (MetadataRequest) request.getBody();
    String region = request.getClientRegion();
    MetadataResponseData response =
        new MetadataResponseData()
            .setClusterId(clusterId)
            .setControllerId(view.getAdminBroker(region).id());
    for (Node broker : listMetadataBrokers(request)) {
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(broker.id())
                  .setHost(broker.host())
                  .setPort(view.getAdvertisedPort(broker))
                  .setRack(broker.rack()));
    }
    List<MetadataResponseTopic> topics = new ArrayList<>();
    if (body.isAllTopics()) {
      for (TopicRoute route : view.listTopics()) {
        if (canDescribe(request, route.getName())) {
          topics.add(describeTopic(request, route));
        }
      }
    } else {
      // Without duplicates, which would multiply the response's size.
      Set<String> keys = new HashSet<>();
      for (MetadataRequestTopic topic : body.data().topics()) {
        if (keys.add(usesTopicId(request, topic) ? "/" + topic.topicId() : topic.name())) {
          topics.add(describeRequestedTopic(request, topic));
        }
      }
    }
    if (body.data().includeTopicAuthorizedOperations()) {
      topics.forEach(topic -> addAuthorizedOperations(request, topic));
    }
    KeyedResults.fillTable(
        response.topics(), topics, MetadataResponseTopic::name, MetadataResponseTopic::setName);
    if (body.data().includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(AuthorizedOperations.encodeForCluster(request));
    }
    rewriter.accept(request, response);
    if (!body.isAllTopics()
        && !body.allowAutoTopicCreation()
        && ClientSoftware.of(request.getConnection()).needsReplicaAddresses()) {
      response.topics().forEach(topic -> removeUnlistedReplicas(topic, response));
    }
    request.respond(response);
  }

  private static void removeUnlistedReplicas(
      MetadataResponseTopic topic, MetadataResponseData response) {
    UnaryOperator<List<Integer>> filter =
        ids -> ids.stream().filter(id -> response.brokers().find(id) != null).toList();
    topic.setPartitions(
        topic.partitions().stream()
            .map(partition ->
                partition
                    .duplicate()
                    .setReplicaNodes(filter.apply(partition.replicaNodes()))
                    .setIsrNodes(filter.apply(partition.isrNodes()))
                    .setOfflineReplicas(filter.apply(partition.offlineReplicas())))
            .toList());
  }

  private List<Node> listMetadataBrokers(KafkaRequest request) {
    List<Node> brokers = aliases.listBrokers(request);
    Stream<Node> drainingBrokers =
        view.listVisibleDrainingBrokers(request).stream()
            .filter(draining -> brokers.stream().noneMatch(listed -> listed.id() == draining.id()));
    return Stream.concat(brokers.stream(), drainingBrokers).toList();
  }

  private static boolean usesTopicId(KafkaRequest request, MetadataRequestTopic topic) {
    return request.getVersion() >= 12 && !topic.topicId().equals(Uuid.ZERO_UUID);
  }

  private MetadataResponseTopic describeRequestedTopic(
      KafkaRequest request, MetadataRequestTopic topic) {
    if (leaseBarrier.mayHaveOutdatedAcls()) {
      return new MetadataResponseTopic()
          .setName(
              usesTopicId(request, topic) ? null : Objects.requireNonNullElse(topic.name(), ""))
          .setTopicId(topic.topicId())
          .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
    }
    if (usesTopicId(request, topic)) {
      TopicRoute route = view.findTopic(topic.topicId());
      if (route != null && canDescribe(request, route.getName())) {
        return describeTopic(request, route);
      }
      Errors error = route == null ? Errors.UNKNOWN_TOPIC_ID : Errors.TOPIC_AUTHORIZATION_FAILED;
      return new MetadataResponseTopic()
          .setName(null)
          .setTopicId(topic.topicId())
          .setErrorCode(error.code());
    }
    String name = Objects.requireNonNullElse(topic.name(), "");
    TopicRoute route = view.findTopic(name);
    Errors error = checkTopic(request, name, route);
    if (route != null && error == Errors.NONE) {
      return describeTopic(request, route);
    }
    if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION
        && ((MetadataRequest) request.getBody()).allowAutoTopicCreation()) {
      error = autoCreator.startCreation(request, name);
    }
    return new MetadataResponseTopic().setName(name).setErrorCode(error.code());
  }

  private MetadataResponseTopic describeTopic(KafkaRequest request, TopicRoute route) {
    return new MetadataResponseTopic()
        .setName(route.getName())
        .setTopicId(route.getTopicId())
        .setPartitions(descriptions.describePartitions(request, route));
  }

  /** Outdated ACLs allow nothing. Some libraries cannot decode the field's default. */
  private void addAuthorizedOperations(KafkaRequest request, MetadataResponseTopic topic) {
    if (topic.name() != null && topic.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
      topic.setTopicAuthorizedOperations(
          leaseBarrier.mayHaveOutdatedAcls()
              ? 0
              : AuthorizedOperations.encodeForTopic(request, topic.name()));
    }
  }

  private Errors checkTopic(KafkaRequest request, String name, @Nullable TopicRoute route) {
    if (!request.isAuthorized(AclOperation.DESCRIBE, ResourceType.TOPIC, name)) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    if (route != null) {
      return Errors.NONE;
    }
    if (!Topic.isLegalName(name)) {
      return Errors.INVALID_TOPIC_EXCEPTION;
    }
    return view.mayLackTopics() ? Errors.LEADER_NOT_AVAILABLE : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  private static boolean canDescribe(KafkaRequest request, String topicName) {
    return request.hasPermission(AclOperation.DESCRIBE, ResourceType.TOPIC, topicName);
  }

  private void handleDescribeCluster(KafkaRequest request) {
    DescribeClusterRequestData body = ((DescribeClusterRequest) request.getBody()).data();
    if (body.endpointType() != EndpointType.BROKER.id()) {
      throw new MismatchedEndpointTypeException("This endpoint is a broker");
    }
    String region = request.getClientRegion();
    DescribeClusterResponseData response =
        new DescribeClusterResponseData()
            .setClusterId(clusterId)
            .setControllerId(view.getAdminBroker(region).id());
    for (Node broker : aliases.listBrokers(request)) {
      response
          .brokers()
          .add(
              new DescribeClusterBroker()
                  .setBrokerId(broker.id())
                  .setHost(broker.host())
                  .setPort(broker.port())
                  .setRack(broker.rack()));
    }
    if (body.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(AuthorizedOperations.encodeForCluster(request));
    }
    request.respond(response);
  }

  private void handleDescribeTopicPartitions(KafkaRequest request) {
    DescribeTopicPartitionsRequestData body =
        ((DescribeTopicPartitionsRequest) request.getBody()).data();
    TreeSet<String> names = new TreeSet<>();
    body.topics().forEach(topic -> names.add(topic.name()));
    if (names.isEmpty()) {
      view.listTopics().forEach(route -> names.add(route.getName()));
      names.removeIf(name -> !canDescribe(request, name));
    }
    var cursor =
        Objects.requireNonNullElseGet(
            body.cursor(), DescribeTopicPartitionsRequestData.Cursor::new);
    if (cursor.partitionIndex() < 0) {
      throw new InvalidRequestException("The cursor's partition index is negative");
    }
    int remainingCount = Math.clamp(body.responsePartitionLimit(), 1, MAX_DESCRIBED_PARTITIONS);
    DescribeTopicPartitionsResponseData response = new DescribeTopicPartitionsResponseData();
    List<DescribeTopicPartitionsResponseTopic> topics = new ArrayList<>();
    for (String name : names.tailSet(cursor.topicName(), true)) {
      int firstIndex = name.equals(cursor.topicName()) ? cursor.partitionIndex() : 0;
      if (remainingCount == 0) {
        response.setNextCursor(createCursor(name, firstIndex));
        break;
      }
      TopicRoute route = view.findTopic(name);
      Errors error = checkTopic(request, name, route);
      var topic =
          new DescribeTopicPartitionsResponseTopic()
              .setName(name)
              .setErrorCode(error.code())
              .setTopicAuthorizedOperations(AuthorizedOperations.encodeForTopic(request, name));
      topics.add(topic);
      if (route == null || error != Errors.NONE) {
        continue;
      }
      topic.setTopicId(route.getTopicId());
      descriptions.describePartitions(request, route).stream()
          .skip(firstIndex)
          .limit(remainingCount)
          .forEach(partition -> topic.partitions().add(convertPartition(partition)));
      remainingCount -= topic.partitions().size();
      int nextIndex = firstIndex + topic.partitions().size();
      if (nextIndex < route.getTopic().getPartitionCount()) {
        response.setNextCursor(createCursor(name, nextIndex));
        break;
      }
    }
    KeyedResults.fillTable(
        response.topics(),
        topics,
        DescribeTopicPartitionsResponseTopic::name,
        DescribeTopicPartitionsResponseTopic::setName);
    request.respond(response);
  }

  private static DescribeTopicPartitionsResponseData.Cursor createCursor(
      String topicName, int partitionIndex) {
    return new DescribeTopicPartitionsResponseData.Cursor()
        .setTopicName(topicName)
        .setPartitionIndex(partitionIndex);
  }

  private static DescribeTopicPartitionsResponsePartition convertPartition(
      MetadataResponsePartition partition) {
    return new DescribeTopicPartitionsResponsePartition()
        .setPartitionIndex(partition.partitionIndex())
        .setLeaderId(partition.leaderId())
        .setReplicaNodes(partition.replicaNodes())
        .setIsrNodes(partition.isrNodes())
        .setEligibleLeaderReplicas(List.of())
        .setLastKnownElr(List.of())
        .setOfflineReplicas(partition.offlineReplicas());
  }
}
