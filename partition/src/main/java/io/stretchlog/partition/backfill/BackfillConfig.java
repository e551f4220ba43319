package io.stretchlog.partition.backfill;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;

/**
 * One broker's settings for backfill and scrubbing.
 *
 * @param targetDelayMillis the queueing delay that transfers may add to a link, or 0 to turn
 *     delay-based pacing off. That gains about 5% of throughput but delays live traffic, so use it
 *     only with a {@code maxBytesPerSecond} below a known spare capacity; see
 *     journal/backfill-pacing.md.
 * @param maxBytesPerSecond the operator's cap on what this broker receives, or 0 for none
 * @param scrubBytesPerSecond the least rate at which stored records are verified, or 0 for never
 * @param scrubIntervalMillis the least time between the starts of two passes over all records
 * @param acceptsCompression whether to request compressed transfers; fixed at startup
 */
public record BackfillConfig(
    double targetDelayMillis,
    long maxBytesPerSecond,
    long scrubBytesPerSecond,
    long scrubIntervalMillis,
    boolean acceptsCompression) {

  public static final BackfillConfig DEFAULT = new BackfillConfig(2, 0, 4 << 20, 3_600_000, true);

  public BackfillConfig {
    if (!(targetDelayMillis >= 0) || maxBytesPerSecond < 0 || scrubBytesPerSecond < 0) {
      throw new IllegalArgumentException(
          "targetDelayMillis (%s), maxBytesPerSecond (%d) and scrubBytesPerSecond (%d) must be >= 0"
              .formatted(targetDelayMillis, maxBytesPerSecond, scrubBytesPerSecond));
    }
  }

  /** Reads the {@code backfill} and {@code scrub} settings. */
  public static BackfillConfig readTuning(Tuning tuning) {
    return new BackfillConfig(
        tuning.get(Settings.BACKFILL_TARGET_DELAY_MS),
        tuning.get(Settings.BACKFILL_MAX_BYTES_PER_SECOND),
        tuning.get(Settings.SCRUB_BYTES_PER_SECOND),
        tuning.get(Settings.SCRUB_INTERVAL_MS),
        !tuning.get(Settings.TRANSPORT_COMPRESSION).equals("off"));
  }
}
