package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.StorageConfig;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionSettingsTest {
  @Test
  void fileOfACompactedTopicFitsIntoTheReserveThatARewriteMayUse() {
    PartitionSettings settings =
        PartitionSettings.parseTopicConfig(
            Map.of("cleanup.policy", "compact", "segment.bytes", "1073741824"));

    assertThat((long) settings.getSegmentFileBytes())
        .isLessThan(StorageConfig.DEFAULT.minFreeBytes() / 2);
    assertThat(settings.segmentBytes()).isEqualTo(1 << 30);
  }
}
