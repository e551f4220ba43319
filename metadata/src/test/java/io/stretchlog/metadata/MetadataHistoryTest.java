package io.stretchlog.metadata;

import static io.stretchlog.metadata.MetadataHistory.VERSIONS_PER_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.MetadataHistory.Relation;
import org.junit.jupiter.api.Test;

class MetadataHistoryTest {
  private final MetadataImage previousRelease = change(change(MetadataImage.EMPTY));
  private final MetadataImage backup = change(startBranch(previousRelease, 1));

  @Test
  void earlierImagesAreAncestorsAndLaterOnesAreAhead() {
    MetadataImage latest = change(startBranch(change(backup), 2));
    for (MetadataImage copy : new MetadataImage[] {previousRelease, backup, change(backup)}) {
      assertThat(compare(latest, copy)).isEqualTo(Relation.ANCESTOR);
      assertThat(compare(copy, latest)).isEqualTo(Relation.AHEAD);
    }
    assertThat(compare(latest, latest)).isEqualTo(Relation.ANCESTOR);
    assertThat(compare(latest, MetadataImage.EMPTY)).isEqualTo(Relation.ANCESTOR);
    assertThat(compare(MetadataImage.EMPTY, latest)).isEqualTo(Relation.AHEAD);
  }

  @Test
  void copyThatARestoreMissedHasDiverged() {
    MetadataImage restored = change(change(startBranch(backup, 3)));
    assertThat(compare(restored, change(backup))).isEqualTo(Relation.DIVERGED);
    assertThat(compare(restored, startBranch(backup, 2))).isEqualTo(Relation.DIVERGED);
  }

  @Test
  void copyFromBeforeASecondInitHasDiverged() {
    MetadataImage reinitialized = startBranch(MetadataImage.EMPTY, 2);
    assertThat(compare(reinitialized, backup)).isEqualTo(Relation.DIVERGED);
    assertThat(compare(reinitialized, previousRelease)).isEqualTo(Relation.DIVERGED);
  }

  @Test
  void recoverySupersedesNewerCopiesOfItsHistoryOnly() {
    MetadataImage newer = startBranch(backup, 2);
    assertThat(compare(recover(backup), newer)).isEqualTo(Relation.SUPERSEDED);
    assertThat(compare(recover(previousRelease), newer)).isEqualTo(Relation.SUPERSEDED);
    assertThat(compare(recover(backup), startBranch(MetadataImage.EMPTY, 4)))
        .isEqualTo(Relation.DIVERGED);
  }

  @Test
  void copiesOfPrunedBranchesStayAncestors() {
    MetadataImage latest = backup;
    for (int branchId = 2; branchId < 1000; branchId++) {
      latest = startBranch(latest, branchId);
    }
    assertThat(latest.getSettings().get(MetadataHistory.BRANCHES_KEY).split(",")).hasSize(128);
    assertThat(latest.getHistoryId()).isEqualTo(1);
    MetadataImage copy = backup;
    for (int branchId = 2; branchId < 1000; branchId++) {
      assertThat(compare(latest, copy)).isEqualTo(Relation.ANCESTOR);
      copy = startBranch(copy, branchId);
    }
  }

  private static Relation compare(MetadataImage image, MetadataImage copy) {
    return image.compareCopy(copy.encodePosition());
  }

  private static MetadataImage change(MetadataImage base) {
    return base.apply(new MetadataDelta.Builder(base).build());
  }

  private static MetadataImage startBranch(MetadataImage base, long branchId) {
    MetadataDelta.Builder delta = new MetadataDelta.Builder(base);
    delta.startBranch(branchId);
    return base.apply(delta.build());
  }

  private static MetadataImage recover(MetadataImage source) {
    MetadataDelta.Builder delta = new MetadataDelta.Builder(MetadataImage.EMPTY);
    delta.advanceCounters(VERSIONS_PER_EPOCH, 1);
    delta.recordRecovery(source);
    delta.startBranch(9);
    return MetadataImage.EMPTY.apply(delta.build());
  }
}
