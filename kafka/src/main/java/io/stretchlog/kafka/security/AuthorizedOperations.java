package io.stretchlog.kafka.security;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CLUSTER_ACTION;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.IDEMPOTENT_WRITE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import io.stretchlog.kafka.api.KafkaRequest;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/** Authorization checks that several handlers share. */
public final class AuthorizedOperations {
  private static final List<AclOperation> TOPIC_OPERATIONS =
      List.of(READ, WRITE, CREATE, DELETE, ALTER, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS);
  private static final List<AclOperation> CLUSTER_OPERATIONS =
      List.of(
          CREATE,
          ALTER,
          DESCRIBE,
          CLUSTER_ACTION,
          DESCRIBE_CONFIGS,
          ALTER_CONFIGS,
          IDEMPOTENT_WRITE);

  private AuthorizedOperations() {}

  /** Returns the protocol's bit set of the operations allowed on a topic. */
  public static int encodeForTopic(KafkaRequest request, String topicName) {
    return encodeOperations(request, TOPIC_OPERATIONS, ResourceType.TOPIC, topicName);
  }

  /** Returns the protocol's bit set of the operations allowed on the cluster. */
  public static int encodeForCluster(KafkaRequest request) {
    return encodeOperations(
        request, CLUSTER_OPERATIONS, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
  }

  public static boolean canCreateTopic(KafkaRequest request, String topicName) {
    return request.hasPermission(CREATE, ResourceType.CLUSTER, Resource.CLUSTER_NAME)
        || request.isAuthorized(CREATE, ResourceType.TOPIC, topicName);
  }

  /** Throws the protocol's error unless {@code operation} is allowed on the cluster. */
  public static void requireClusterOperation(KafkaRequest request, AclOperation operation) {
    if (!request.isAuthorized(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME)) {
      throw new ClusterAuthorizationException(
          request.getPrincipal() + " may not " + operation + " the cluster");
    }
  }

  /** Throws the protocol's error unless {@code operation} is allowed on the topic. */
  public static void requireTopicOperation(
      KafkaRequest request, AclOperation operation, String topicName) {
    if (!request.isAuthorized(operation, ResourceType.TOPIC, topicName)) {
      throw new TopicAuthorizationException(
          request.getPrincipal() + " may not " + operation + " the topic");
    }
  }

  private static int encodeOperations(
      KafkaRequest request, List<AclOperation> operations, ResourceType type, String name) {
    return operations.stream()
        .filter(operation -> request.hasPermission(operation, type, name))
        .mapToInt(operation -> 1 << operation.code())
        .sum();
  }
}
