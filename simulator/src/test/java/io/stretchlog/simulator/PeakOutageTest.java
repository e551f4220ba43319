package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Region a is cut off, and its load moves to the others, whose link is then 78% full. */
class PeakOutageTest {
  private static final long LINK_BYTES_PER_SECOND = 12_500_000;
  private static final double LOAD = 0.52;

  private final OverloadedCluster load = new OverloadedCluster(3, 3.0 * LINK_BYTES_PER_SECOND);

  /** The links to the returning region may carry less than live writes, as in a slow start. */
  @ParameterizedTest
  @ValueSource(doubles = {1, 0.6})
  void theReturnOfARegionDelaysNoSurvivorForLong(double returningLinkShare) {
    for (int index = 0; index < REGIONS.size(); index++) {
      load.cluster.network.setBytesPerSecond(
          REGIONS.get(index), REGIONS.get((index + 1) % REGIONS.size()), LINK_BYTES_PER_SECOND);
    }
    load.startProducers();
    load.offerLoad(LOAD);
    load.measureGoodput(1);
    load.cluster.network.isolateRegion("a");
    load.measureGoodput(2);
    load.offerLoad("a", 0);
    List.of("b", "c").forEach(region -> load.offerLoad(region, 1.5 * LOAD));
    load.measureGoodput(3);
    assertThat(load.pollLongestWaitMillis("a")).isLessThan(1_000);
    long electionCount = load.countElections();

    for (String region : List.of("b", "c")) {
      load.cluster.network.setBytesPerSecond(
          "a", region, (long) (returningLinkShare * LINK_BYTES_PER_SECOND));
    }
    load.cluster.network.heal();
    load.measureGoodput(6);
    assertThat(load.pollLongestWaitMillis("a")).isLessThan(500);
    assertThat(load.countElections()).isEqualTo(electionCount);
  }
}
