package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the unknown topics that Metadata requests name, or reports that this is disabled: the
 * response has no field for a reason, and clients retry forever. Confined to the node's event loop.
 */
public final class TopicAutoCreator {
  private static final Logger LOG = LoggerFactory.getLogger(TopicAutoCreator.class);
  private static final int MAX_PENDING_CREATIONS = 16;
  private static final int MAX_WARNINGS_PER_INTERVAL = 10;
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  private final EventLoop loop;
  private final ControllerClient controller;
  private final boolean isEnabled;
  private final Map<String, String> configs;
  private final Set<String> pendingNames = new HashSet<>();
  private final Set<String> loggedNames = new HashSet<>();
  private long refusalCount;

  public TopicAutoCreator(EventLoop loop, ControllerClient controller, Tuning tuning) {
    this.loop = loop;
    this.controller = controller;
    isEnabled = tuning.get(Settings.KAFKA_AUTO_CREATE_TOPICS);
    configs =
        Map.of(
            TopicConfigKey.RETENTION_MS.getSettingName(),
            tuning.get(Settings.KAFKA_AUTO_CREATE_RETENTION_MS).toString());
  }

  /** Returns how often a topic was not created because {@code auto_create_topics} is off. */
  public long getRefusalCount() {
    return refusalCount;
  }

  /** Returns the error with which the client is told to ask again, or why it need not. */
  Errors startCreation(KafkaRequest request, String name) {
    if (name.equals(Topic.CONSUMER_OFFSETS)) {
      return Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }
    if (!isEnabled) {
      recordRefusal(request, name);
      return Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }
    if (!AuthorizedOperations.canCreateTopic(request, name)) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    if (pendingNames.size() < MAX_PENDING_CREATIONS && pendingNames.add(name)) {
      NewTopic topic = new NewTopic(name, -1, -1, List.of(), configs);
      controller.createTopic(topic, false, _ -> pendingNames.remove(name));
    }
    return Errors.LEADER_NOT_AVAILABLE;
  }

  private void recordRefusal(KafkaRequest request, String name) {
    refusalCount++;
    if (loggedNames.isEmpty()) {
      loop.scheduleMillis(WARNING_INTERVAL_MILLIS, loggedNames::clear);
    }
    if (loggedNames.size() < MAX_WARNINGS_PER_INTERVAL && loggedNames.add(name)) {
      LOG.warn(
          "Client '{}' at {} waits for topic '{}', which does not exist and is not created on first"
              + " use. Run 'stretchlog topic create', or set tuning.kafka.auto_create_topics. A"
              + " Kafka Connect source creates its topics if it has"
              + " topic.creation.default.partitions and topic.creation.default.replication.factor",
          "%.200s".formatted(request.getHeader().clientId()),
          request.getClientAddress().getHostAddress(),
          name);
    }
  }
}
