package io.stretchlog.local.wan;

import java.util.List;

/**
 * The conditions on the emulated links.
 *
 * @param rttMs round-trip times of the links a-b, a-c and b-c
 * @param jitterMs the upper bound of a uniform random addition to each one-way delay
 * @param linkMbit the capacity of each link direction in Mbit/s; 0 means unlimited
 * @param lossPercent the probability that a TCP segment needs a retransmission
 */
public record WanSettings(
    List<Double> rttMs, double jitterMs, double linkMbit, double lossPercent) {
  public static final WanSettings DEFAULTS = new WanSettings(List.of(20.0, 30.0, 40.0), 0, 0, 0);

  public WanSettings {
    rttMs = List.copyOf(rttMs);
    if (rttMs.size() != 3) {
      throw new IllegalArgumentException(
          "--rtt-ms needs three values, for the links a-b, a-c and b-c; found " + rttMs);
    }
    rttMs.forEach(rtt -> checkRange("--rtt-ms", rtt, 10_000));
    checkRange("--jitter-ms", jitterMs, 10_000);
    checkRange("--link-mbit", linkMbit, 1_000_000);
    checkRange("--loss-percent", lossPercent, 50);
  }

  public WanSettings withRttMs(List<Double> rttMs) {
    return new WanSettings(rttMs, jitterMs, linkMbit, lossPercent);
  }

  public WanSettings withJitterMs(double jitterMs) {
    return new WanSettings(rttMs, jitterMs, linkMbit, lossPercent);
  }

  public WanSettings withLinkMbit(double linkMbit) {
    return new WanSettings(rttMs, jitterMs, linkMbit, lossPercent);
  }

  public WanSettings withLossPercent(double lossPercent) {
    return new WanSettings(rttMs, jitterMs, linkMbit, lossPercent);
  }

  private static void checkRange(String name, double value, int max) {
    if (!(value >= 0 && value <= max)) {
      throw new IllegalArgumentException(name + " is " + value + "; expected 0 to " + max);
    }
  }
}
