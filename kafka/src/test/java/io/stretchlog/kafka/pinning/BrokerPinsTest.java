package io.stretchlog.kafka.pinning;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ClientSoftware.Library;
import io.stretchlog.kafka.pinning.proto.PinUpdate;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BrokerPinsTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BrokerPins pins = new BrokerPins(0);

  @Test
  void closedSessionReleasesLibrdkafkaOnlyIfItIsNotReopened() {
    pins.recordSessionClose(0);
    assertThat(pins.keepsPartitions(Library.JAVA, 0)).isFalse();
    assertThat(pins.keepsPartitions(Library.LIBRDKAFKA, SECOND_NANOS - 1)).isTrue();
    assertThat(pins.keepsPartitions(Library.LIBRDKAFKA, SECOND_NANOS)).isFalse();
  }

  @Test
  void closedSessionDoesNotCompleteADisconnection() {
    pins.applyUpdate(PinUpdate.newBuilder().setMode(PinUpdate.Mode.DISCONNECTING).build(), 0);
    pins.recordSessionClose(0);
    assertThat(pins.keepsPartitions(Library.JAVA, 0)).isFalse();
    assertThat(pins.keepsPartitions(Library.LIBRDKAFKA, 2 * SECOND_NANOS)).isTrue();
  }
}
