package io.stretchlog.admin;

import java.util.List;

/**
 * The response of {@code GET /v1/brokers/usage}.
 *
 * @param unavailableBrokerIds the brokers whose clients are missing from the rates
 * @param unknownPartitionCount the partitions whose leader did not report a size
 */
public record BrokerUsage(
    List<Integer> unavailableBrokerIds, int unknownPartitionCount, List<Entry> brokers) {
  public static final String PATH = "/v1/brokers/usage";

  /**
   * One broker.
   *
   * @param storedBytes the disk space that the leaders use for its partitions
   * @param writtenBytesPerSecond to its partitions, by the clients of all regions
   * @param readBytesPerSecond by its own clients
   */
  public record Entry(
      int id, long storedBytes, long writtenBytesPerSecond, long readBytesPerSecond) {}
}
