package io.stretchlog.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorLimitTest {
  @ParameterizedTest
  @CsvSource({"4096, 2048", "20000, 15904", "524288, 20000", "-1, 20000"})
  void clientsLeaveDescriptorsForStorageAndPeers(long descriptorCount, int expectedCount) {
    assertThat(DescriptorLimit.capConnectionCount(20_000, descriptorCount))
        .isEqualTo(expectedCount);
  }
}
