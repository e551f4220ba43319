package io.stretchlog.admin;

import java.util.List;

/**
 * The response of {@code GET /v1/groups}.
 *
 * @param timeMillis when the figures were collected
 * @param unavailableShardCount the offsets shards whose coordinator did not answer; their groups
 *     are missing
 * @param omittedGroupCount the groups that are missing because of the listing's size limits
 * @param groups ordered by lag in time, the largest first
 */
public record GroupList(
    long timeMillis, int unavailableShardCount, int omittedGroupCount, List<Summary> groups) {
  public static final String PATH = "/v1/groups";

  /**
   * One consumer group.
   *
   * @param lagRecords the offsets after the committed ones, over all partitions
   * @param lagMillis the age of the oldest batch that follows a committed offset
   * @param unknownPartitionCount the partitions whose lag could not be measured completely; unless
   *     it is 0, both lags are lower bounds
   */
  public record Summary(
      String name,
      String state,
      int memberCount,
      List<String> topics,
      long lagRecords,
      long lagMillis,
      int unknownPartitionCount) {}
}
