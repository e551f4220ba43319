package io.stretchlog.replication.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopTableTest {
  private final LoopTable table = new LoopTable(3);

  @Test
  void coreLoopOwnsEveryGroupUntilTheOffsetsTopicIsKnown() {
    assertThat(LongStream.range(0, 100).map(table::getLoopIndex)).containsOnly(0L);
    table.limitCoreGroups(50);
    assertThat(LongStream.rangeClosed(0, 50).map(table::getLoopIndex)).containsOnly(0L);
    assertThat(LongStream.range(51, 100).map(table::getLoopIndex)).containsOnly(1L, 2L, 3L);
  }

  @Test
  void groupThatWasRecoveredWithoutMetadataStaysOnTheCoreLoop() {
    assertThat(table.assignStoredGroup(70)).isZero();
    table.limitCoreGroups(50);
    assertThat(table.getLoopIndex(70)).isZero();
    assertThat(table.getLoopIndex(71)).isPositive();
  }

  @Test
  void laterLimitMovesNoGroup() {
    table.limitCoreGroups(50);
    int loopIndex = table.assignStoredGroup(70);
    table.limitCoreGroups(80);
    assertThat(table.getLoopIndex(70)).isEqualTo(loopIndex).isPositive();
  }

  /** Consecutive partitions prefer the regions in turn, and a broker has every n-th of them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 9, 30})
  void idsWithAFixedDistanceAreSpreadEvenly(int distance) {
    table.limitCoreGroups(0);
    int[] counts = new int[table.getLoopCount()];
    LongStream.rangeClosed(1, 300).forEach(index -> counts[table.getLoopIndex(index * distance)]++);
    assertThat(Arrays.stream(counts).skip(1)).allMatch(count -> count >= 90 && count <= 110);
  }
}
