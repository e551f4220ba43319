package io.stretchlog.bench.workload;

import java.util.Arrays;
import java.util.List;

/**
 * The rates of {@code rate.steps}, which divide the measured window equally. The warm-up has the
 * first rate. Times are microseconds since the start of the warm-up.
 */
public final class RateSteps {
  /** A step is measured from this second on, when the queues have adapted to its rate. */
  public static final int SETTLING_SECONDS = 2;

  private static final long MICROS_PER_SECOND = 1_000_000;

  private final List<Double> rates;
  private final double[] factors;
  private final long windowStartMicros;
  private final int stepSeconds;

  public RateSteps(Workload workload) {
    rates =
        workload.getString(Key.RATE_STEPS).isEmpty()
            ? List.of()
            : workload.getDoubles(Key.RATE_STEPS);
    factors = rates.stream().mapToDouble(rate -> rate / workload.getDouble(Key.RATE)).toArray();
    windowStartMicros = workload.getMicros(Key.WARMUP_S);
    int durationSeconds = workload.getInt(Key.DURATION_S);
    stepSeconds = durationSeconds / Math.max(1, rates.size());
    if (!rates.isEmpty()
        && (durationSeconds % rates.size() != 0 || stepSeconds <= SETTLING_SECONDS)) {
      throw new IllegalArgumentException(
          "duration.s=%d with %d rate.steps; expected the same whole number of seconds for each step, above %d"
              .formatted(durationSeconds, rates.size(), SETTLING_SECONDS));
    }
  }

  public List<Double> getRates() {
    return rates;
  }

  public int getStepSeconds() {
    return stepSeconds;
  }

  /** Returns the rate at {@code micros} as a multiple of {@code rate}. */
  public double getFactor(long micros) {
    long stepIndex = (micros - windowStartMicros) / (stepSeconds * MICROS_PER_SECOND);
    return factors.length == 0 ? 1 : factors[Math.clamp(stepIndex, 0, factors.length - 1)];
  }

  public double getPeakFactor() {
    return Arrays.stream(factors).max().orElse(1);
  }

  /** Returns the index of the step whose measured part contains {@code micros}, or -1. */
  public int findMeasuredStep(long micros) {
    long second = Math.floorDiv(micros - windowStartMicros, MICROS_PER_SECOND);
    boolean isMeasured =
        second >= 0
            && second / stepSeconds < rates.size()
            && second % stepSeconds >= SETTLING_SECONDS;
    return isMeasured ? (int) (second / stepSeconds) : -1;
  }
}
