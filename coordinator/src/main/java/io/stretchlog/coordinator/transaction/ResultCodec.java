package io.stretchlog.coordinator.transaction;

import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;

/** Packs a result into 63 bits: status (4), listing (2), epoch (16) and number (41). */
final class ResultCodec {
  private static final int EPOCH_SHIFT = 41;
  private static final int LISTING_SHIFT = 57;
  private static final int STATUS_SHIFT = 59;

  private ResultCodec() {}

  static long encodeResult(CoordinatorResult result) {
    return (long) result.status().ordinal() << STATUS_SHIFT
        | (long) result.listing().ordinal() << LISTING_SHIFT
        | Short.toUnsignedLong(result.epoch()) << EPOCH_SHIFT
        | result.number();
  }

  static CoordinatorResult decodeResult(long bits) {
    return new CoordinatorResult(
        Status.values()[(int) (bits >>> STATUS_SHIFT)],
        Listing.values()[(int) (bits >>> LISTING_SHIFT) & 3],
        bits & ((1L << EPOCH_SHIFT) - 1),
        (short) (bits >>> EPOCH_SHIFT));
  }
}
