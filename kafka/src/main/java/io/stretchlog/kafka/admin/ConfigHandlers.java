package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.jspecify.annotations.Nullable;

/** DescribeConfigs, AlterConfigs and IncrementalAlterConfigs. Only topics can be altered. */
public final class ConfigHandlers {
  private final ClusterView view;
  private final ControllerClient controller;
  private final Function<String, Tuning> tuningByRegion;

  public ConfigHandlers(
      ClusterView view, ControllerClient controller, Function<String, Tuning> tuningByRegion) {
    this.view = view;
    this.controller = controller;
    this.tuningByRegion = tuningByRegion;
  }

  /** Returns a broker's settings, as this broker's configuration file has them. */
  private Map<String, String> getBrokerConfig(String brokerId) {
    Tuning tuning =
        tuningByRegion.apply(
            view.getImage().getBrokers().stream()
                .filter(broker -> Integer.toString(broker.nodeId()).equals(brokerId))
                .map(Node::region)
                .findAny()
                .orElse(view.getSelf().rack()));
    TopicConfig defaults = new TopicConfig(LiveSettings.getTopicDefaults(view.getImage()));
    return new TreeMap<>(
        Map.of(
            "auto.create.topics.enable", tuning.get(Settings.KAFKA_AUTO_CREATE_TOPICS).toString(),
            "connections.max.idle.ms", tuning.get(Settings.KAFKA_IDLE_TIMEOUT_MS).toString(),
            "default.replication.factor", Integer.toString(Partition.REPLICA_COUNT),
            "fetch.max.bytes", tuning.get(Settings.KAFKA_MAX_FETCH_BYTES).toString(),
            "max.connections", tuning.get(Settings.KAFKA_MAX_CONNECTIONS).toString(),
            "message.max.bytes", defaults.getString(TopicConfigKey.MAX_MESSAGE_BYTES),
            "min.insync.replicas", defaults.getString(TopicConfigKey.MIN_INSYNC_REPLICAS),
            "socket.request.max.bytes", tuning.get(Settings.KAFKA_MAX_REQUEST_BYTES).toString()));
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.DESCRIBE_CONFIGS, this::handleDescribeConfigs);
    registry.register(ApiKeys.ALTER_CONFIGS, this::handleAlterConfigs);
    registry.register(ApiKeys.INCREMENTAL_ALTER_CONFIGS, this::handleIncrementalAlterConfigs);
  }

  private void handleDescribeConfigs(KafkaRequest request) {
    DescribeConfigsResponseData response = new DescribeConfigsResponseData();
    var resources = ((DescribeConfigsRequest) request.getBody()).data().resources();
    AdminLimits.checkResourceCount(resources.size(), view);
    // A HashSet of the resources, which are not Comparable, would be slow if they collide.
    Set<String> describedResources = new HashSet<>();
    for (DescribeConfigsResource resource : resources) {
      if (!describedResources.add(resource.toString())) {
        continue;
      }
      DescribeConfigsResult result =
          new DescribeConfigsResult()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.results().add(result);
      List<String> keys = resource.configurationKeys();
      try {
        result.setConfigs(
            describeResource(request, resource).stream()
                .filter(setting -> keys == null || keys.isEmpty() || keys.contains(setting.name()))
                .toList());
      } catch (ApiException e) {
        result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
      }
    }
    request.respond(response);
  }

  private List<DescribeConfigsResourceResult> describeResource(
      KafkaRequest request, DescribeConfigsResource resource) {
    if (resource.resourceType() != ConfigResource.Type.BROKER.id()) {
      Topic topic =
          requireTopic(
              request,
              AclOperation.DESCRIBE_CONFIGS,
              resource.resourceType(),
              resource.resourceName());
      return describeTopicConfig(topic.config());
    }
    AuthorizedOperations.requireClusterOperation(request, AclOperation.DESCRIBE_CONFIGS);
    return getBrokerConfig(resource.resourceName()).entrySet().stream()
        .map(setting ->
            new DescribeConfigsResourceResult()
                .setName(setting.getKey())
                .setValue(setting.getValue())
                .setReadOnly(true)
                .setConfigSource(ConfigSource.STATIC_BROKER_CONFIG.id()))
        .toList();
  }

  static List<DescribeConfigsResourceResult> describeTopicConfig(TopicConfig config) {
    List<DescribeConfigsResourceResult> settings = new ArrayList<>();
    for (TopicConfigKey key : TopicConfigKey.values()) {
      boolean isOverridden = config.overrides().containsKey(key.getSettingName());
      settings.add(
          new DescribeConfigsResourceResult()
              .setName(key.getSettingName())
              .setValue(config.getString(key))
              .setConfigSource(
                  (isOverridden ? ConfigSource.TOPIC_CONFIG : ConfigSource.DEFAULT_CONFIG).id())
              .setDocumentation(null)
              .setConfigType(ConfigType.valueOf(key.getTypeName()).id()));
    }
    return settings;
  }

  private void handleAlterConfigs(KafkaRequest request) {
    AlterConfigsRequestData body = ((AlterConfigsRequest) request.getBody()).data();
    AlterConfigsResponseData response = new AlterConfigsResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    for (var resource : body.resources()) {
      var result =
          new AlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      assembler.addControllerCall(
          callback -> {
            Topic topic =
                requireTopic(
                    request,
                    AclOperation.ALTER_CONFIGS,
                    resource.resourceType(),
                    resource.resourceName());
            Map<String, String> updates = new TreeMap<>();
            resource
                .configs()
                .forEach(config -> putSetting(updates, config.name(), config.value()));
            controller
                .onBehalfOf(request.getActor())
                .alterTopicConfig(
                    topic.name(),
                    updates,
                    List.of(),
                    Map.of(),
                    true,
                    body.validateOnly(),
                    callback);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    assembler.startParts();
  }

  private void handleIncrementalAlterConfigs(KafkaRequest request) {
    IncrementalAlterConfigsRequestData body =
        ((IncrementalAlterConfigsRequest) request.getBody()).data();
    IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    for (var resource : body.resources()) {
      var result =
          new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      // A broker has no dynamic setting to delete. kafka-reassign-partitions deletes throttles.
      if (resource.resourceType() == ConfigResource.Type.BROKER.id()
          && resource.configs().stream()
              .allMatch(config -> config.configOperation() == AlterConfigOp.OpType.DELETE.id())) {
        continue;
      }
      assembler.addControllerCall(
          callback -> alterIncrementally(request, resource, callback),
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    assembler.startParts();
  }

  private void alterIncrementally(
      KafkaRequest request,
      IncrementalAlterConfigsRequestData.AlterConfigsResource resource,
      Consumer<ControllerResult> callback) {
    Topic topic =
        requireTopic(
            request, AclOperation.ALTER_CONFIGS, resource.resourceType(), resource.resourceName());
    Map<String, String> updates = new TreeMap<>();
    List<String> removals = new ArrayList<>();
    Map<String, String> expectedValues = new TreeMap<>();
    for (var config : resource.configs()) {
      AlterConfigOp.OpType operation = AlterConfigOp.OpType.forId(config.configOperation());
      if (operation == AlterConfigOp.OpType.DELETE) {
        removals.add(config.name());
        continue;
      }
      putSetting(
          updates, config.name(), computeValue(topic, config.name(), operation, config.value()));
      if (operation != AlterConfigOp.OpType.SET) {
        expectedValues.put(config.name(), topic.config().getString(TopicConfigKey.CLEANUP_POLICY));
      }
    }
    controller
        .onBehalfOf(request.getActor())
        .alterTopicConfig(
            topic.name(),
            updates,
            removals,
            expectedValues,
            false,
            ((IncrementalAlterConfigsRequest) request.getBody()).data().validateOnly(),
            result -> {
              // Each conflict means that another change has succeeded.
              if (result.error() == ControllerError.CONFLICT
                  && !expectedValues.isEmpty()
                  && request.isConnected()) {
                repeatAfterRefresh(() -> alterIncrementally(request, resource, callback), callback);
              } else {
                callback.accept(result);
              }
            });
  }

  private void repeatAfterRefresh(Runnable call, Consumer<ControllerResult> onFailure) {
    controller.refreshMetadata(
        MetadataBarrier.TIMEOUT_MILLIS,
        result -> {
          if (!result.isSuccess()) {
            onFailure.accept(result);
            return;
          }
          try {
            call.run();
          } catch (ApiException e) {
            onFailure.accept(
                new ControllerResult(ControllerError.CONFLICT, String.valueOf(e.getMessage())));
          }
        });
  }

  private static @Nullable String computeValue(
      Topic topic,
      String name,
      AlterConfigOp.@Nullable OpType operation,
      @Nullable String operand) {
    if (operation == AlterConfigOp.OpType.SET || operand == null) {
      return operand;
    }
    TopicConfigKey listKey = TopicConfigKey.CLEANUP_POLICY;
    if (operation == null || !name.equals(listKey.getSettingName())) {
      throw new InvalidConfigurationException(
          "Topic setting " + name + " does not support the operation " + operation);
    }
    Set<String> values = new TreeSet<>(splitList(topic.config().getString(listKey)));
    if (operation == AlterConfigOp.OpType.APPEND) {
      values.addAll(splitList(operand));
    } else {
      splitList(operand).forEach(values::remove);
    }
    return String.join(",", values);
  }

  private static List<String> splitList(String text) {
    return Arrays.stream(text.split(",")).map(String::strip).toList();
  }

  static void putSetting(Map<String, String> settings, String name, @Nullable String value) {
    if (value == null) {
      throw new InvalidConfigurationException("Topic setting " + name + " has a null value");
    }
    if (settings.put(name, value) != null) {
      throw new InvalidRequestException("Topic setting " + name + " appears more than once");
    }
  }

  private Topic requireTopic(
      KafkaRequest request, AclOperation operation, byte resourceType, String name) {
    if (resourceType != ConfigResource.Type.TOPIC.id()) {
      throw new InvalidRequestException(
          "Settings of resource type "
              + ConfigResource.Type.forId(resourceType)
              + " are in the cluster's configuration file, not in this API");
    }
    AuthorizedOperations.requireTopicOperation(request, operation, name);
    TopicRoute route = view.findTopic(name);
    if (route == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
    }
    return route.getTopic();
  }
}
