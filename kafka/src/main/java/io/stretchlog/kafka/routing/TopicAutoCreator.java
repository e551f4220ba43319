package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the unknown topics that Metadata requests name, or reports that this is disabled: the
 * response has no field for a reason, and clients retry forever. Thread-safe.
 */
public final class TopicAutoCreator {
  private static final Logger LOG = LoggerFactory.getLogger(TopicAutoCreator.class);
  private static final int MAX_PENDING_CREATIONS = 16;
  private static final int MAX_WARNINGS_PER_INTERVAL = 10;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final EventLoop loop;
  private final ControllerClient controller;
  private final boolean isEnabled;
  private final Map<String, String> configs;
  private final Set<String> pendingNames = new HashSet<>();
  private final Set<String> loggedNames = new HashSet<>();
  private long intervalStartNanos;
  private long refusalCount;

  /** {@code controller} is used on {@code loop}. */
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
  public synchronized long getRefusalCount() {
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
    if (tryAddPendingName(name)) {
      NewTopic topic = new NewTopic(name, -1, -1, List.of(), configs);
      Actor actor = request.getActor();
      loop.execute(() ->
          controller.onBehalfOf(actor).createTopic(topic, false, _ -> removePendingName(name)));
    }
    return Errors.LEADER_NOT_AVAILABLE;
  }

  private synchronized boolean tryAddPendingName(String name) {
    return pendingNames.size() < MAX_PENDING_CREATIONS && pendingNames.add(name);
  }

  private synchronized void removePendingName(String name) {
    pendingNames.remove(name);
  }

  /** Returns whether to log this refusal. */
  private synchronized boolean countRefusal(String name) {
    refusalCount++;
    long nowNanos = loop.nanoTime();
    if (loggedNames.isEmpty() || nowNanos - intervalStartNanos >= WARNING_INTERVAL_NANOS) {
      loggedNames.clear();
      intervalStartNanos = nowNanos;
    }
    return loggedNames.size() < MAX_WARNINGS_PER_INTERVAL && loggedNames.add(name);
  }

  private void recordRefusal(KafkaRequest request, String name) {
    if (countRefusal(name)) {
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
