package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerResult;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteTopicsRequest;

/**
 * Delays admin requests until the broker's metadata is current. Their handlers read topics, users
 * and ACLs, the caller's own included, from the local image, which can be arbitrarily old.
 */
public final class MetadataBarrier {
  /** These APIs fail without a controller leader. */
  private static final List<ApiKeys> LINEARIZABLE_APIS =
      List.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
          ApiKeys.LIST_PARTITION_REASSIGNMENTS,
          ApiKeys.ELECT_LEADERS,
          ApiKeys.ALTER_CLIENT_QUOTAS,
          ApiKeys.DESCRIBE_ACLS,
          ApiKeys.CREATE_ACLS,
          ApiKeys.DELETE_ACLS,
          ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
          ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);

  static final long TIMEOUT_MILLIS = 10_000;

  /**
   * Applications describe their topics when they start, which must work without controllers. After
   * this time they get the local copy.
   */
  private static final long DESCRIBE_CONFIGS_TIMEOUT_MILLIS = 1_000;

  private MetadataBarrier() {}

  /** Call it after the admin handlers have been registered. */
  public static void decorateHandlers(ApiRegistry registry, ControllerClient controller) {
    for (ApiKeys api : LINEARIZABLE_APIS) {
      registry.decorateHandler(
          api,
          handler ->
              request ->
                  controller.refreshMetadata(
                      TIMEOUT_MILLIS,
                      result ->
                          request.continueWith(
                              result.isSuccess() ? handler : createRefusal(result))));
    }
    for (ApiKeys api : List.of(ApiKeys.DESCRIBE_CONFIGS, ApiKeys.DESCRIBE_CLIENT_QUOTAS)) {
      registry.decorateHandler(
          api,
          handler ->
              request ->
                  controller.refreshMetadata(
                      DESCRIBE_CONFIGS_TIMEOUT_MILLIS, _ -> request.continueWith(handler)));
    }
  }

  private static RequestHandler createRefusal(ControllerResult failure) {
    return request -> {
      if (request.getBody() instanceof DeleteTopicsRequest body) {
        request.respond(TopicHandlers.createDeletionResponse(body, Errors.REQUEST_TIMED_OUT));
        return;
      }
      throw Errors.REQUEST_TIMED_OUT.exception(
          "Nothing was changed: the broker cannot confirm that its metadata is current ("
              + failure.message()
              + ")");
    };
  }
}
