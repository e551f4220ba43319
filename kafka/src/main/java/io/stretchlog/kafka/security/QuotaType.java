package io.stretchlog.kafka.security;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The kinds of Kafka's quotas that are supported. */
public enum QuotaType {
  PRODUCER_BYTE_RATE,
  CONSUMER_BYTE_RATE;

  public static Optional<QuotaType> findByName(String kafkaName) {
    return Stream.of(values()).filter(type -> type.getKafkaName().equals(kafkaName)).findAny();
  }

  public String getKafkaName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the rate of the clients that match no replicated quota; 0 is unlimited. */
  public long getConfiguredRate(Tuning tuning) {
    return tuning.get(
        this == PRODUCER_BYTE_RATE
            ? Settings.KAFKA_PRODUCE_QUOTA_BYTES_PER_SECOND
            : Settings.KAFKA_FETCH_QUOTA_BYTES_PER_SECOND);
  }

  String getKeyPrefix() {
    return "quota/" + getKafkaName() + "/";
  }
}
