package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.KeyedResults;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;

/**
 * Gives Kafka's parser temporary names for the entries of an admin request, because similar names
 * have adjacent hash codes, and make its table slow. That table can afterwards be iterated, but not
 * searched. Each request has its own.
 */
final class TemporaryNames {
  /** Their first array is keyed by name, and no handler builds another table from its entries. */
  private static final Set<ApiKeys> APIS =
      EnumSet.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.ELECT_LEADERS,
          ApiKeys.DESCRIBE_LOG_DIRS,
          ApiKeys.DESCRIBE_PRODUCERS);

  private final IntArrayList endPositions = new IntArrayList();
  private final ArrayDeque<String> names = new ArrayDeque<>();

  static boolean supportsApi(ApiKeys api) {
    return APIS.contains(api);
  }

  /** Notes that the next entry's name ends at {@code position} of the request's buffer. */
  void addEndPosition(int position) {
    endPositions.addInt(position);
  }

  /** Returns what the parser gets for {@code text}, which ends at {@code position}. */
  String replaceName(String text, int position) {
    if (names.size() == endPositions.size() || endPositions.getInt(names.size()) != position) {
      return text;
    }
    names.add(text);
    return KeyedResults.createTemporaryName(names.size());
  }

  /** Returns {@code request} with the names that the client has sent. */
  AbstractRequest restoreNames(AbstractRequest request) {
    switch (request.data()) {
      case CreateTopicsRequestData data -> {
        data.topics().forEach(entry -> entry.setName(names.remove()));
        return new LargeCreateTopicsRequest(data, request.version());
      }
      case CreatePartitionsRequestData data ->
          data.topics().forEach(entry -> entry.setName(names.remove()));
      case AlterConfigsRequestData data ->
          data.resources().forEach(entry -> entry.setResourceName(names.remove()));
      case IncrementalAlterConfigsRequestData data ->
          data.resources().forEach(entry -> entry.setResourceName(names.remove()));
      case ElectLeadersRequestData data ->
          data.topicPartitions().forEach(entry -> entry.setTopic(names.remove()));
      case DescribeLogDirsRequestData data ->
          data.topics().forEach(entry -> entry.setTopic(names.remove()));
      case DescribeProducersRequestData data ->
          data.topics().forEach(entry -> entry.setName(names.remove()));
      default -> throw new IllegalArgumentException(request.apiKey() + " has no temporary names");
    }
    return request;
  }

  /** Kafka's error response is a table of the same names. */
  private static final class LargeCreateTopicsRequest extends CreateTopicsRequest {
    LargeCreateTopicsRequest(CreateTopicsRequestData data, short version) {
      super(data, version);
    }

    @Override
    public AbstractResponse getErrorResponse(int throttleTimeMs, Throwable cause) {
      ApiError error = ApiError.fromThrowable(cause);
      var response = new CreateTopicsResponseData().setThrottleTimeMs(throttleTimeMs);
      KeyedResults.fillTable(
          response.topics(),
          data().topics().stream()
              .map(topic ->
                  new CreatableTopicResult()
                      .setName(topic.name())
                      .setErrorCode(error.error().code())
                      .setErrorMessage(error.message()))
              .toList(),
          CreatableTopicResult::name,
          CreatableTopicResult::setName);
      return new CreateTopicsResponse(response);
    }
  }
}
