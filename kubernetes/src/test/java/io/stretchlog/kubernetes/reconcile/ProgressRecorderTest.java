package io.stretchlog.kubernetes.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.PersistentVolumeClaimBuilder;
import io.stretchlog.metadata.DiskProgress;
import io.stretchlog.metadata.ProgressHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressRecorderTest {
  private static final DiskProgress REPORTED = new DiskProgress(7, 3, 100);

  private Map<String, String> data = Map.of();

  @Test
  void progressOutlivesItsNodeAndExposesOnlyEarlierStates() {
    recordProgress("first", Map.of(101, REPORTED));

    DiskProgress stored = recordProgress("first", Map.of());

    assertThat(stored.isAfter(REPORTED.withWalPosition(99))).isTrue();
    assertThat(stored.isAfter(REPORTED)).isFalse();
  }

  @Test
  void newClaimExposesASnapshotThatIsNewerThanTheLastReport() {
    recordProgress("first", Map.of(101, REPORTED));

    DiskProgress stored = recordProgress("second", Map.of(101, REPORTED));

    assertThat(stored.isAfter(REPORTED.withWalPosition(200))).isTrue();
    for (DiskProgress later : List.of(new DiskProgress(7, 4, 90), new DiskProgress(8, 1, 1))) {
      assertThat(recordProgress("second", Map.of(101, later))).isEqualTo(later);
    }
  }

  @Test
  void emptyDiskKeepsTheProgressOfItsPredecessor() {
    recordProgress("first", Map.of(101, REPORTED));
    recordProgress("second", Map.of(101, new DiskProgress(8, 1, 1)));

    assertThat(getHistory().findLater(REPORTED)).isPresent();
  }

  private ProgressHistory getHistory() {
    return ProgressHistory.parseLines(data.get("101"));
  }

  /** Returns the stored progress of the newest disk. */
  private DiskProgress recordProgress(String claimUid, Map<Integer, DiskProgress> reported) {
    var claim =
        new PersistentVolumeClaimBuilder()
            .withNewMetadata()
            .withName("data-stretchlog-broker-101")
            .withUid(claimUid)
            .endMetadata()
            .build();
    data = ProgressRecorder.computeData(data, List.of(claim), reported);
    return getHistory().disks().getLast();
  }
}
