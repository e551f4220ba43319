package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.KeyedResults;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.config.Tuning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.resource.ResourceType;

/** CreateTopics, DeleteTopics and CreatePartitions. The controller validates and decides. */
public final class TopicHandlers {
  private final ClusterView view;
  private final ControllerClient controller;
  private final Tuning tuning;

  public TopicHandlers(ClusterView view, ControllerClient controller, Tuning tuning) {
    this.tuning = tuning;
    this.view = view;
    this.controller = controller;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.CREATE_TOPICS, this::handleCreateTopics);
    registry.register(ApiKeys.DELETE_TOPICS, this::handleDeleteTopics);
    registry.register(ApiKeys.CREATE_PARTITIONS, this::handleCreatePartitions);
  }

  private void handleCreateTopics(KafkaRequest request) {
    CreateTopicsRequestData body = ((CreateTopicsRequest) request.getBody()).data();
    CreateTopicsResponseData response = new CreateTopicsResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    AdminLimits.checkResourceCount(body.topics().size(), view);
    Map<String, List<CreatableTopic>> entriesByName =
        body.topics().stream()
            .collect(
                Collectors.groupingBy(
                    CreatableTopic::name, LinkedHashMap::new, Collectors.toList()));
    List<CreatableTopicResult> results = new ArrayList<>();
    for (List<CreatableTopic> entries : entriesByName.values()) {
      CreatableTopic topic = entries.getFirst();
      CreatableTopicResult result = new CreatableTopicResult().setName(topic.name());
      results.add(result);
      assembler.addControllerCall(
          callback -> {
            if (!AuthorizedOperations.canCreateTopic(request, topic.name())) {
              throw new TopicAuthorizationException(
                  request.getPrincipal() + " may not CREATE the topic");
            }
            if (entries.size() > 1) {
              throw new InvalidRequestException("The request names the topic more than once");
            }
            controller
                .onBehalfOf(request.getActor())
                .createTopic(convertTopic(topic), body.validateOnly(), callback);
          },
          error -> {
            result.setErrorCode(error.error().code()).setErrorMessage(error.message());
            if (error.isSuccess()) {
              describeCreatedTopic(request, topic, result);
            }
          });
    }
    KeyedResults.fillTable(
        response.topics(), results, CreatableTopicResult::name, CreatableTopicResult::setName);
    assembler.startParts();
  }

  private static NewTopic convertTopic(CreatableTopic topic) {
    Map<String, String> configs = new TreeMap<>();
    topic
        .configs()
        .forEach(config -> ConfigHandlers.putSetting(configs, config.name(), config.value()));
    List<List<Integer>> assignments = new ArrayList<>();
    for (int index = 0; index < topic.assignments().size(); index++) {
      CreatableReplicaAssignment assignment = topic.assignments().find(index);
      if (assignment == null) {
        throw new InvalidReplicaAssignmentException("Partition " + index + " has no assignment");
      }
      assignments.add(assignment.brokerIds());
    }
    return new NewTopic(
        topic.name(), topic.numPartitions(), topic.replicationFactor(), assignments, configs);
  }

  private void describeCreatedTopic(
      KafkaRequest request, CreatableTopic topic, CreatableTopicResult result) {
    TopicRoute route = view.findTopic(topic.name());
    result.setReplicationFactor((short) Partition.REPLICA_COUNT);
    if (route != null) {
      result.setTopicId(route.getTopicId()).setNumPartitions(route.getTopic().getPartitionCount());
    } else {
      result.setNumPartitions(
          LiveSettings.resolvePartitionCount(
              tuning, view.getImage(), topic.numPartitions(), topic.assignments().size()));
    }
    if (!request.hasPermission(AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, topic.name())) {
      result.setTopicConfigErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      return;
    }
    Map<String, String> settings = LiveSettings.getTopicDefaults(view.getImage());
    settings.putAll(convertTopic(topic).configs());
    TopicConfig config = route == null ? TopicConfig.parse(settings) : route.getTopic().config();
    for (DescribeConfigsResourceResult setting : ConfigHandlers.describeTopicConfig(config)) {
      result
          .configs()
          .add(
              new CreatableTopicConfigs()
                  .setName(setting.name())
                  .setValue(setting.value())
                  .setConfigSource(setting.configSource()));
    }
  }

  private void handleDeleteTopics(KafkaRequest request) {
    DeleteTopicsRequest body = (DeleteTopicsRequest) request.getBody();
    if (body.numberOfTopics() > AdminLimits.MAX_RESULT_COUNT) {
      request.respond(createDeletionResponse(body, Errors.INVALID_REQUEST));
      return;
    }
    DeleteTopicsResponseData response = createDeletionResponse(body, Errors.NONE);
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    for (DeletableTopicResult result : response.responses()) {
      String name = result.name();
      TopicRoute route = name == null ? view.findTopic(result.topicId()) : view.findTopic(name);
      assembler.addControllerCall(
          callback -> {
            if (route == null && name == null) {
              throw Errors.UNKNOWN_TOPIC_ID.exception();
            }
            AuthorizedOperations.requireTopicOperation(
                request, AclOperation.DELETE, route == null ? name : route.getName());
            if (route == null) {
              throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
            }
            result.setName(route.getName()).setTopicId(route.getTopicId());
            controller.onBehalfOf(request.getActor()).deleteTopic(route.getTopic().id(), callback);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    assembler.startParts();
  }

  /** Replaces Kafka's error response, whose table is slow for topics that are named by id. */
  static DeleteTopicsResponseData createDeletionResponse(DeleteTopicsRequest body, Errors error) {
    DeleteTopicsResponseData response = new DeleteTopicsResponseData();
    KeyedResults.fillTable(
        response.responses(),
        body.topics().stream()
            .map(topic ->
                new DeletableTopicResult()
                    .setName(topic.name())
                    .setTopicId(topic.topicId())
                    .setErrorCode(error.code()))
            .toList(),
        DeletableTopicResult::name,
        DeletableTopicResult::setName);
    return response;
  }

  private void handleCreatePartitions(KafkaRequest request) {
    CreatePartitionsRequestData body = ((CreatePartitionsRequest) request.getBody()).data();
    CreatePartitionsResponseData response = new CreatePartitionsResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    for (CreatePartitionsTopic topic : body.topics()) {
      var result = new CreatePartitionsTopicResult().setName(topic.name());
      response.results().add(result);
      List<List<Integer>> assignments =
          topic.assignments() == null
              ? List.of()
              : topic.assignments().stream().map(CreatePartitionsAssignment::brokerIds).toList();
      assembler.addControllerCall(
          callback -> {
            AuthorizedOperations.requireTopicOperation(request, AclOperation.ALTER, topic.name());
            controller
                .onBehalfOf(request.getActor())
                .createPartitions(
                    topic.name(), topic.count(), assignments, body.validateOnly(), callback);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    assembler.startParts();
  }
}
