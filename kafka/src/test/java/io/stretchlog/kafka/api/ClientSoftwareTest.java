package io.stretchlog.kafka.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ClientSoftware.Library;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientSoftwareTest {
  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.0.2, LIBRDKAFKA, false",
    "confluent-kafka-go, 2.10.1, LIBRDKAFKA, true",
    "confluent-kafka-javascript, 1.4.0-librdkafka-2.11.0, LIBRDKAFKA, true",
    "karafka, v2.4.0-rdkafka-ruby-v0.15.0-librdkafka-v2.3.0, LIBRDKAFKA, false",
    "karafka, v2.5.0.beta1-rdkafka-ruby-v0.21.0.beta1-librdkafka-v2.11.0, LIBRDKAFKA, true",
    "ClickHouse, v24.3.1.1-lts, OTHER, false",
    "apache-kafka-java, 4.4.0, JAVA, false"
  })
  void identifiesTheLibraryAndItsVersion(
      String name, String version, Library expectedLibrary, boolean isExpectedToDisconnect) {
    ClientSoftware software = new ClientSoftware();
    software.setIdentity(name, version);

    assertThat(software.getLibrary()).isEqualTo(expectedLibrary);
    assertThat(software.disconnectsFromUnlistedBrokers()).isEqualTo(isExpectedToDisconnect);
  }
}
