package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.backfill.BackfillStats;
import org.junit.jupiter.api.Test;

/** A returned region's backlog leaves it, while the records of its gaps enter it. */
class BacklogGapTest {
  private static final long LINK_BYTES_PER_SECOND = 3_000_000;
  private static final int MEASURED_SECONDS = 4;

  private final OverloadedCluster load = new OverloadedCluster(1, 3.0 * LINK_BYTES_PER_SECOND);

  /** Consumers at gaps read through the same windows as backfill. */
  @Test
  void ownBacklogDoesNotPauseTheTransfersOfGaps() {
    for (int index = 0; index < REGIONS.size(); index++) {
      load.cluster.network.setBytesPerSecond(
          REGIONS.get(index), REGIONS.get((index + 1) % REGIONS.size()), LINK_BYTES_PER_SECOND);
    }
    load.startProducers();
    load.cluster.network.isolateRegion("c");
    load.offerLoad("c", 3);
    load.measureGoodput(10);
    load.offerLoad(0.05);
    load.cluster.network.heal();
    load.measureGoodput(3);
    long startBytes = getBackfillStats().copiedBytes();

    load.measureGoodput(MEASURED_SECONDS);

    assertThat(load.getBacklogSeconds()).isGreaterThan(1);
    assertThat((getBackfillStats().copiedBytes() - startBytes) / MEASURED_SECONDS)
        .isGreaterThan(LINK_BYTES_PER_SECOND / 2);
  }

  private BackfillStats getBackfillStats() {
    return load.cluster.getProcess(3).getPartitionStats().backfill();
  }
}
