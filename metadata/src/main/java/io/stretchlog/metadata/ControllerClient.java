package io.stretchlog.metadata;

import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.wire.Wire;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * A broker's requests to the controller leader, wherever it is. Methods and callbacks run on the
 * core loop. A callback runs exactly once, within about 15 s. On success, the broker's own {@link
 * MetadataSource} already shows the change.
 */
public interface ControllerClient {
  /** Returns a client whose changes the audit trail attributes to {@code actor}. */
  ControllerClient onBehalfOf(Actor actor);

  /**
   * Logs a change that this broker has executed, and adds it to the audit trail once a controller
   * leader is reachable. It sets the event's time.
   */
  void recordEvent(Wire.AuditEvent.Builder event);

  /**
   * Runs {@code task} once the recorded events would survive this broker's crash; below feature
   * level 3, at once. It needs no controller.
   */
  void awaitDurableEvents(Runnable task);

  /**
   * Succeeds once the broker's image has every change that was committed before this call.
   *
   * @param timeoutMillis how long to wait for the controller leader
   */
  void refreshMetadata(long timeoutMillis, Consumer<ControllerResult> callback);

  void createTopic(NewTopic topic, boolean validateOnly, Consumer<ControllerResult> callback);

  void deleteTopic(UUID topicId, Consumer<ControllerResult> callback);

  /**
   * Grows a topic to {@code totalCount} partitions.
   *
   * @param assignments empty for automatic placement; otherwise the broker ids of each new
   *     partition
   */
  void createPartitions(
      String topic,
      int totalCount,
      List<List<Integer>> assignments,
      boolean validateOnly,
      Consumer<ControllerResult> callback);

  /**
   * Sets {@code updates} and resets {@code removals} to their defaults.
   *
   * @param expectedValues settings from which {@code updates} were computed; if one has another
   *     value by now, the result is {@link ControllerError#CONFLICT}
   * @param replaceAll whether to reset every setting that is not in {@code updates}
   */
  void alterTopicConfig(
      String topic,
      Map<String, String> updates,
      List<String> removals,
      Map<String, String> expectedValues,
      boolean replaceAll,
      boolean validateOnly,
      Consumer<ControllerResult> callback);

  /** Atomically puts {@code updates} into, and removes {@code removals} from, the settings map. */
  void updateSettings(
      Map<String, String> updates, List<String> removals, Consumer<ControllerResult> callback);

  /**
   * Records a gated move; {@link Partition#move} shows its progress. At most one replica may differ
   * from the current ones.
   *
   * @param brokerIds one broker per region, preferred leader first; empty to cancel the move
   */
  void reassignPartition(
      String topic,
      int partitionIndex,
      List<Integer> brokerIds,
      Consumer<ControllerResult> callback);

  /** Transfers leadership to the preferred replica, if it is in sync and not about to stop. */
  void electPreferredLeader(String topic, int partitionIndex, Consumer<ControllerResult> callback);
}
