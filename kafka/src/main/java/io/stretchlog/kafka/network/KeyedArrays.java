package io.stretchlog.kafka.network;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Finds the arrays of a request that become hash tables, in the message specifications that
 * kafka-clients ships. Thread-safe.
 */
final class KeyedArrays {
  private static final List<String> NAME = List.of("name");
  private static final List<String> INDEX = List.of("partition_index");

  /** A string or an integer is its own key. */
  private static final List<String> SELF = List.of();

  /**
   * For each API with a table in its response, the request's arrays whose keys the table repeats.
   * The other tables have the cluster's own keys, or are filled by {@code KeyedResults}.
   */
  private static final Map<ApiKeys, Map<String, List<String>>> RESPONSE_SOURCES =
      Map.ofEntries(
          Map.entry(ApiKeys.PRODUCE, Map.of("topic_data", List.of("name", "topic_id"))),
          Map.entry(ApiKeys.CREATE_TOPICS, Map.of("topics", NAME)),
          Map.entry(ApiKeys.DELETE_RECORDS, Map.of("topics", NAME, "partitions", INDEX)),
          Map.entry(ApiKeys.DELETE_GROUPS, Map.of("groups_names", SELF)),
          Map.entry(ApiKeys.OFFSET_DELETE, Map.of("topics", NAME, "partitions", INDEX)),
          Map.entry(
              ApiKeys.ADD_PARTITIONS_TO_TXN,
              Map.of("v3_and_below_topics", NAME, "partitions", SELF)),
          Map.entry(ApiKeys.API_VERSIONS, Map.of()),
          Map.entry(ApiKeys.DELETE_TOPICS, Map.of()),
          Map.entry(ApiKeys.DESCRIBE_CLUSTER, Map.of()),
          Map.entry(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, Map.of()),
          Map.entry(ApiKeys.DESCRIBE_TRANSACTIONS, Map.of()),
          Map.entry(ApiKeys.FETCH, Map.of()),
          Map.entry(ApiKeys.METADATA, Map.of()));

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS).build();

  private static final Map<ApiKeys, Map<String, List<String>>> CACHE = new ConcurrentHashMap<>();

  private KeyedArrays() {}

  /**
   * Returns the key fields by array, both named as in the API's schemas.
   *
   * @throws IllegalStateException if {@link #RESPONSE_SOURCES} lacks the API's response table
   */
  static Map<String, List<String>> getKeyFieldsByArray(ApiKeys api) {
    return CACHE.computeIfAbsent(api, KeyedArrays::deriveKeyFields);
  }

  private static Map<String, List<String>> deriveKeyFields(ApiKeys api) {
    if (!RESPONSE_SOURCES.containsKey(api) && !readKeyFields(api.name + "Response").isEmpty()) {
      throw new IllegalStateException(
          "the response of " + api + " has a table that RESPONSE_SOURCES lacks");
    }
    Map<String, List<String>> keyFieldsByArray = readKeyFields(api.name + "Request");
    keyFieldsByArray.putAll(RESPONSE_SOURCES.getOrDefault(api, Map.of()));
    return keyFieldsByArray;
  }

  private static Map<String, List<String>> readKeyFields(String messageName) {
    try (InputStream input =
        ApiKeys.class.getResourceAsStream("/common/message/" + messageName + ".json")) {
      JsonNode message = JSON.readTree(input);
      Map<String, JsonNode> structsByArrayType = new HashMap<>();
      message
          .path("commonStructs")
          .forEach(struct -> structsByArrayType.put("[]" + struct.get("name").asText(), struct));
      Map<String, List<String>> keyFieldsByArray = new HashMap<>();
      collectKeyFields(message, structsByArrayType, keyFieldsByArray);
      return keyFieldsByArray;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void collectKeyFields(
      JsonNode struct,
      Map<String, JsonNode> structsByArrayType,
      Map<String, List<String>> keyFieldsByArray) {
    for (JsonNode field : struct.path("fields")) {
      JsonNode element = structsByArrayType.getOrDefault(field.get("type").asText(), field);
      List<String> keyFields =
          element
              .path("fields")
              .valueStream()
              .filter(nested -> nested.path("mapKey").asBoolean())
              .map(KeyedArrays::getSchemaName)
              .toList();
      if (!keyFields.isEmpty()) {
        keyFieldsByArray.put(getSchemaName(field), keyFields);
      }
      collectKeyFields(element, structsByArrayType, keyFieldsByArray);
    }
  }

  private static String getSchemaName(JsonNode field) {
    return field
        .get("name")
        .asText()
        .replaceAll("(?<=[^A-Z])[A-Z]", "_$0")
        .toLowerCase(Locale.ROOT);
  }
}
