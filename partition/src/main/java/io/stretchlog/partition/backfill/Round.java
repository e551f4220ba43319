package io.stretchlog.partition.backfill;

/**
 * One round trip of a {@link TransferWindow}, as its fastest slice saw it.
 *
 * @param departure the state in which that slice was requested
 * @param standingRttNanos the smaller of {@code rttNanos} and that of the previous round
 * @param pathRttNanos the smallest RTT of the last one to two minutes
 * @param usedBytes the most that was in flight, plus one slice
 */
record Round(
    long endNanos,
    TransferWindow.Departure departure,
    long rttNanos,
    long standingRttNanos,
    long pathRttNanos,
    double usedBytes,
    boolean hasProbeSample) {}
