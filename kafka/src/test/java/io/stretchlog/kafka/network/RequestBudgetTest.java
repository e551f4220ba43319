package io.stretchlog.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RequestBudgetTest {
  private static final int MIB = 1 << 20;

  private final RequestBudget budget = new RequestBudget(128 * MIB);

  @Test
  void smallPipelinedFramesNeedNoTurn() {
    budget.createAccount().charge(200 * MIB);
    RequestBudget.Account account = budget.createAccount();
    account.charge(1000);

    assertThat(account.canAdmit(1000)).isTrue();
    assertThat(account.canAdmit(20_000)).isFalse();
  }

  @Test
  void reserveIsSharedEquallyAndBounded() {
    List<RequestBudget.Account> accounts = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      RequestBudget.Account account = budget.createAccount();
      accounts.add(account);
      while (account.getChargedBytes() < 16 * MIB && account.canAdmit(100_000)) {
        account.charge(100_000);
      }
    }
    assertThat(accounts.get(9).getChargedBytes()).isBetween(1L * MIB, 2L * MIB);
    assertThat(budget.getTotal().getUsedBytes()).isLessThan(144 * MIB + 100_000);

    accounts.forEach(account -> account.release(account.getChargedBytes()));
    assertThat(budget.getTotal().getUsedBytes()).isZero();
    budget.createAccount().charge(128 * MIB);
    assertThat(budget.createAccount().canAdmit(8 * MIB)).isTrue();
  }

  @Test
  void turnsGiveEqualByteRatesToDifferentFrameSizes() {
    int[] frameBytes = {MIB, MIB, MIB, MIB / 16};
    long[] grantedBytes = new long[frameBytes.length];
    Queue<Integer> grantedIndexes = new ArrayDeque<>();
    RequestBudget.Account blocker = budget.createAccount();
    blocker.charge(128 * MIB);
    for (int index = 0; index < frameBytes.length; index++) {
      int waiterIndex = index;
      budget.awaitTurn(frameBytes[index], () -> grantedIndexes.add(waiterIndex));
    }
    blocker.release(1);

    for (int turn = 0; turn < 1900; turn++) {
      int index = grantedIndexes.remove();
      grantedBytes[index] += frameBytes[index];
      budget.awaitTurn(frameBytes[index], () -> grantedIndexes.add(index));
      budget.endTurn(frameBytes[index]);
    }

    assertThat(grantedBytes).containsOnly(100L * MIB);
  }
}
