package io.stretchlog.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedLimitTest {
  private final SharedLimit limit = new SharedLimit(800, 4);
  private final SharedLimit.Share first = limit.getShare(0);
  private final SharedLimit.Share second = limit.getShare(3);

  @Test
  void oneLoopMayUseTheWholeLimit() {
    first.addBytes(800);
    assertThat(first.isExceeded()).isFalse();
    first.addBytes(1);
    assertThat(first.isExceeded()).isTrue();
  }

  @Test
  void busyLoopLeavesAnotherHalfOfItsEqualShare() {
    first.addBytes(800);
    second.addBytes(100);
    assertThat(first.isExceeded()).isTrue();
    assertThat(second.isExceeded()).isFalse();
    second.addBytes(1);
    assertThat(second.isExceeded()).isTrue();
    first.addBytes(-101);
    assertThat(second.isExceeded()).isFalse();
  }
}
