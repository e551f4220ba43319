package io.stretchlog.bench.workload;

import java.util.Locale;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;

/** The workload keys that pass a setting on to clients, topics or servers. */
public enum OverrideScope {
  /** Every client, the checker's included; meant for TLS and SASL settings. */
  CLIENT,
  PRODUCER,
  CONSUMER,
  TOPIC,
  SERVER;

  String getPrefix() {
    return name().toLowerCase(Locale.ROOT) + ".config.";
  }

  /** Rejects what the Kafka client would ignore or refuse later. Servers check their own keys. */
  void validateSetting(String key, String value) {
    if (this == TOPIC || this == SERVER) {
      return;
    }
    ConfigDef definition =
        switch (this) {
          case PRODUCER -> ProducerConfig.configDef();
          case CONSUMER -> ConsumerConfig.configDef();
          default -> AdminClientConfig.configDef();
        };
    String name = key.substring(getPrefix().length());
    ConfigDef.ConfigKey setting = definition.configKeys().get(name);
    if (setting == null) {
      throw new IllegalArgumentException(
          "unknown workload key " + key + ": the Kafka client has no setting '" + name + "'");
    }
    try {
      Object parsed = ConfigDef.parseType(name, value, setting.type);
      if (setting.validator != null) {
        setting.validator.ensureValid(name, parsed);
      }
    } catch (KafkaException e) {
      throw new IllegalArgumentException("workload key " + key + ": " + e.getMessage(), e);
    }
  }
}
