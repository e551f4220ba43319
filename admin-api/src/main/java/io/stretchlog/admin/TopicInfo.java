package io.stretchlog.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A topic.
 *
 * @param configs the settings that differ from the defaults
 * @param partitions empty in a list of topics
 */
public record TopicInfo(
    String name,
    UUID id,
    int partitionCount,
    Map<String, String> configs,
    List<PartitionInfo> partitions) {

  /** One partition; {@code leaderId} is -1 if no broker reports that it leads. */
  public record PartitionInfo(
      int partition,
      long groupId,
      int leaderId,
      int preferredLeaderId,
      List<Integer> replicaIds,
      List<Integer> inSyncReplicaIds) {}

  /** The body of {@code POST /v1/topics}; {@code partitionCount} is -1 for the default. */
  public record CreateRequest(String name, int partitionCount, Map<String, String> configs) {
    public CreateRequest {
      name = Objects.requireNonNullElse(name, "");
      configs = copyWithoutNulls(configs);
    }
  }

  /**
   * The body of {@code POST /v1/topics/NAME}.
   *
   * @param partitionCount the new total, or 0 to keep it
   */
  public record AlterRequest(
      int partitionCount, Map<String, String> setConfigs, List<String> resetConfigs) {
    public AlterRequest {
      setConfigs = copyWithoutNulls(setConfigs);
      resetConfigs = List.copyOf(Objects.requireNonNullElse(resetConfigs, List.of()));
    }
  }

  private static Map<String, String> copyWithoutNulls(@Nullable Map<String, String> configs) {
    Map<String, String> copy = new TreeMap<>(Objects.requireNonNullElse(configs, Map.of()));
    copy.forEach(
        (name, value) -> Objects.requireNonNull(value, "topic setting " + name + " is null"));
    return copy;
  }

  /**
   * The body of {@code DELETE /v1/topics/NAME}.
   *
   * @param topicId if set, only the topic with this id is deleted
   */
  public record DeleteRequest(@Nullable UUID topicId) {}
}
