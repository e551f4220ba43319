package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Node 3, whose round trips are 30 and 40 ms, is not impaired for ever by an outdated baseline. */
class RoundTripBaselineTest {
  private final ListCluster list = new ListCluster(1, 3);

  @Test
  void slightlyLongerRouteBecomesUsualWithinAMinute() {
    list.runLoad(5_000, 1, 2, 3);
    addRoundTripMillis(40);
    list.runLoad(20_000, 1, 2, 3);
    assertThat(isImpaired()).isTrue();

    list.runLoad(50_000, 1, 2, 3);
    assertThat(isImpaired()).isFalse();
  }

  @Test
  void muchLongerRouteBecomesUsualAfterTenMinutes() {
    list.runLoad(5_000, 1, 2, 3);
    addRoundTripMillis(100);
    list.scheduler.runForMillis(590_000);
    assertThat(isImpaired()).isTrue();

    list.scheduler.runForMillis(60_000);
    assertThat(isImpaired()).isFalse();
  }

  private void addRoundTripMillis(int millis) {
    list.cluster.network.setRoundTripMillis("a", "c", 30 + millis);
    list.cluster.network.setRoundTripMillis("b", "c", 40 + millis);
  }

  private boolean isImpaired() {
    return list.getHost(1).getHealth().getStatus(3).isImpaired();
  }
}
