package io.stretchlog.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChunkWindowTest {
  private final ChunkWindow window = new ChunkWindow();

  @Test
  void windowOpensAgainAfterThePathHasBecomeLonger() {
    long expectedBytes = runRoundTrips(8, 30);

    assertThat(runRoundTrips(10, 300)).isLessThan(expectedBytes / 4);
    assertThat(runRoundTrips(80, 300)).isGreaterThanOrEqualTo(expectedBytes);
  }

  /** Returns the bytes sent in the last round trip. */
  private long runRoundTrips(int roundCount, long roundTripMillis) {
    List<Integer> sizes = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      sizes.clear();
      while (window.hasCapacity()) {
        sizes.add(window.getChunkBytes());
        window.onSent(sizes.getLast());
      }
      sizes.forEach(
          size -> window.onAcknowledged(size, TimeUnit.MILLISECONDS.toNanos(roundTripMillis)));
    }
    return sizes.stream().mapToLong(Integer::longValue).sum();
  }
}
