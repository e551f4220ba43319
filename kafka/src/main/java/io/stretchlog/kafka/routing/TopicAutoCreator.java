package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfigKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/** Creates the unknown topics that Metadata requests name. Confined to the node's event loop. */
public final class TopicAutoCreator {
  private static final int MAX_PENDING_CREATIONS = 16;

  private final ControllerClient controller;
  private final Map<String, String> configs;
  private final Set<String> pendingNames = new HashSet<>();

  public TopicAutoCreator(ControllerClient controller, long retentionMillis) {
    configs = Map.of(TopicConfigKey.RETENTION_MS.getSettingName(), Long.toString(retentionMillis));
    this.controller = controller;
  }

  /** Returns the error with which the client is told to ask again, or why it need not. */
  Errors startCreation(KafkaRequest request, String name) {
    if (name.equals(Topic.CONSUMER_OFFSETS)) {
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
}
