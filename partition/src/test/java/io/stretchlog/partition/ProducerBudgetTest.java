package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProducerBudgetTest {
  private final ProducerBudget budget = new ProducerBudget("producers", 1_000, 3);

  @Test
  void oneLoopMayUseTheWholeLimit() {
    assertThat(budget.updateCounts(1, new int[] {990, 10})).isEqualTo(ProducerBudget.UNLIMITED);
  }

  @Test
  void partitionsOfAllLoopsGetTheSameShare() {
    budget.updateCounts(0, new int[] {100});
    assertThat(budget.updateCounts(1, new int[] {600})).isEqualTo(ProducerBudget.UNLIMITED);

    assertThat(budget.updateCounts(2, new int[] {500})).isEqualTo(400);
    assertThat(budget.updateCounts(1, new int[] {600})).isEqualTo(400);
  }

  @Test
  void sweepReplacesTheCountsOfItsLoop() {
    budget.updateCounts(1, new int[] {900});
    budget.updateCounts(1, new int[] {400});

    assertThat(budget.updateCounts(2, new int[] {600})).isEqualTo(ProducerBudget.UNLIMITED);
  }
}
