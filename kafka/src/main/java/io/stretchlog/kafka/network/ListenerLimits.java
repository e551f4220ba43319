package io.stretchlog.kafka.network;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;

/** The limits of the Kafka listener. {@link Settings} describes each one. */
public record ListenerLimits(
    int maxConnections,
    int maxRequestBytes,
    int connectionBufferBytes,
    long requestBufferBytes,
    long produceWindowBytes,
    int idleTimeoutMillis,
    int stallTimeoutMillis) {

  /** Returns the rate that is admitted whatever the latency of replication. */
  double getMinProduceBytesPerSecond() {
    return 6 * (double) produceWindowBytes;
  }

  public static ListenerLimits readFrom(Tuning tuning) {
    return new ListenerLimits(
        DescriptorLimit.capConnectionCount(tuning.get(Settings.KAFKA_MAX_CONNECTIONS)),
        tuning.get(Settings.KAFKA_MAX_REQUEST_BYTES),
        tuning.get(Settings.KAFKA_CONNECTION_BUFFER_BYTES),
        tuning.get(Settings.KAFKA_REQUEST_BUFFER_BYTES),
        tuning.get(Settings.KAFKA_PRODUCE_WINDOW_BYTES),
        tuning.get(Settings.KAFKA_IDLE_TIMEOUT_MS),
        tuning.get(Settings.KAFKA_STALL_TIMEOUT_MS));
  }
}
