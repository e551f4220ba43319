package io.stretchlog.admin;

import java.util.List;

/**
 * The response of {@code GET /v1/traffic}: the clients' traffic during a short interval. Each list
 * has the busiest entries, ordered by written plus read bytes.
 *
 * @param unavailableBrokerIds the brokers that did not answer; their clients are missing
 */
public record TrafficInfo(
    long timeMillis,
    List<Integer> unavailableBrokerIds,
    Rates total,
    List<TopicTraffic> topics,
    List<PartitionTraffic> partitions,
    List<ClientTraffic> clients) {
  public static final String PATH = "/v1/traffic";

  public record Rates(
      long writtenRecordsPerSecond, long writtenBytesPerSecond, long readBytesPerSecond) {
    public static final Rates ZERO = new Rates(0, 0, 0);

    public Rates add(Rates other) {
      return new Rates(
          writtenRecordsPerSecond + other.writtenRecordsPerSecond,
          writtenBytesPerSecond + other.writtenBytesPerSecond,
          readBytesPerSecond + other.readBytesPerSecond);
    }
  }

  public record TopicTraffic(String topic, Rates rates) {}

  public record PartitionTraffic(String topic, int partition, Rates rates) {}

  public record ClientTraffic(String clientId, String principal, String address, Rates rates) {}
}
