package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Four sockets that ignore loss share a link, which drops what it cannot carry. */
class PacingLimitTest {
  private static final double LINK_BYTES_PER_SECOND = 12.5e6;
  private static final double INTERVAL_SECONDS = PacingLimit.INTERVAL_MILLIS / 1e3;

  private final List<PacingLimit> limits = Stream.generate(PacingLimit::new).limit(4).toList();
  private final double[] unlimitedRates = {2e6, 3e6, 5e6, 8e6};
  private final double[] rates = unlimitedRates.clone();
  private final boolean[] areCatchingUp = new boolean[4];

  /** Returns the loss of the last interval. */
  private double runForSeconds(int seconds, double linkBytesPerSecond, double pathLoss) {
    double loss = 0;
    for (int interval = 0; interval < seconds / INTERVAL_SECONDS; interval++) {
      loss = pathLoss + Math.max(0, 1 - linkBytesPerSecond / Arrays.stream(rates).sum());
      for (int index = 0; index < rates.length; index++) {
        long sentBytes = (long) (rates[index] * INTERVAL_SECONDS);
        double limit =
            limits
                .get(index)
                .recordInterval(sentBytes, (long) (loss * sentBytes), areCatchingUp[index]);
        rates[index] = Math.min(unlimitedRates[index], limit);
      }
    }
    return loss;
  }

  @Test
  void aFullLinkStaysFullWithLittleLoss() {
    assertThat(runForSeconds(2, LINK_BYTES_PER_SECOND, 0)).isBetween(0.005, 0.05);
  }

  @Test
  void theSharesConverge() {
    runForSeconds(120, LINK_BYTES_PER_SECOND, 0);
    assertThat(rates[0]).isEqualTo(unlimitedRates[0]);
    assertThat(rates[3] / rates[2]).isBetween(1.0, 1.1);
  }

  @Test
  void aSocketThatStartsStarvedRecoversWithinSeconds() {
    rates[0] = 0.2e6;
    runForSeconds(5, LINK_BYTES_PER_SECOND, 0);
    assertThat(rates[0]).isGreaterThan(0.8e6);
  }

  @Test
  void theSocketOfAReturnedPeerYieldsToLiveOnes() {
    areCatchingUp[3] = true;
    runForSeconds(3, LINK_BYTES_PER_SECOND, 0);
    assertThat(rates[0] + rates[1] + rates[2]).isGreaterThan(9.5e6);
  }

  @Test
  void theSocketsOfAReturnedRegionUseMostOfTheLink() {
    Arrays.fill(areCatchingUp, true);
    double totalRate = 0;
    for (int second = 0; second < 20; second++) {
      runForSeconds(1, LINK_BYTES_PER_SECOND, 0);
      totalRate += Math.min(LINK_BYTES_PER_SECOND, Arrays.stream(rates).sum());
    }
    assertThat(totalRate / 20).isGreaterThan(0.9 * LINK_BYTES_PER_SECOND);
  }

  @Test
  void aLossyPathIsNotLimited() {
    runForSeconds(10, Double.MAX_VALUE, 0.03);
    assertThat(rates).isEqualTo(unlimitedRates);
  }

  @Test
  void theLimitEndsWhenTheLinkHasRoom() {
    runForSeconds(10, LINK_BYTES_PER_SECOND / 4, 0);
    runForSeconds(4, Double.MAX_VALUE, 0);
    assertThat(rates).isEqualTo(unlimitedRates);
  }
}
