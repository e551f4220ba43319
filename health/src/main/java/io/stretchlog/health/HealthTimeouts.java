package io.stretchlog.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stretchlog.metadata.Node;
import io.stretchlog.transport.SessionOptions;

/**
 * The times of health detection, in nanoseconds. All derive from the heartbeat settings, so that a
 * deployment that tolerates longer silences also tolerates longer delays. The values below are for
 * a broker with the default interval of 100 ms and timeout of 500 ms.
 *
 * @param activeTickNanos 50 ms: the period of sampling, and of probes to peers with active groups
 * @param idleTickNanos 250 ms: the period without active groups, and of probes inside a region
 * @param lateResponseNanos 30 ms: the least lag that makes a response late
 * @param interruptionNanos 125 ms: the lag that counts as an interruption of the path
 * @param impairmentNanos 450 ms: the delay that a node must have caused before it is impaired; less
 *     than the heartbeat timeout, so that a slow node is replaced as early as a dead one
 * @param unresponsiveNanos 650 ms: the lag at which one missing response suffices; longer than a
 *     retransmission timeout in each direction
 * @param maxQueueingNanos 900 ms: the longest lag that load excuses
 * @param silenceNanos 1.25 s: how long a session counts as heard; two slow heartbeats and a tick
 * @param flappingNanos 10 s: repeated disconnections or interruptions within this time are flapping
 * @param holdNanos 5 s: how long a judgement outlasts its evidence
 * @param regionFailureSkewNanos 500 ms: the time within which all brokers of a region learn of a
 *     fault of its links
 * @param regionRecoverySkewNanos 3 s: the same for the fault's end
 * @param leaderReturnNanos how long a node must be unimpaired before its leaderships return
 */
record HealthTimeouts(
    long activeTickNanos,
    long idleTickNanos,
    long lateResponseNanos,
    long interruptionNanos,
    long impairmentNanos,
    long unresponsiveNanos,
    long maxQueueingNanos,
    long silenceNanos,
    long flappingNanos,
    long holdNanos,
    long regionFailureSkewNanos,
    long regionRecoverySkewNanos,
    long leaderReturnNanos) {

  /** No write waits for a controller, and its leader's load would move with the leadership. */
  private static final int CONTROLLER_TOLERANCE_FACTOR = 10;

  static HealthTimeouts deriveFrom(
      Node.Role role, SessionOptions options, long leaderReturnDelayMillis) {
    long intervalNanos = MILLISECONDS.toNanos(options.heartbeatIntervalMillis());
    long timeoutNanos = MILLISECONDS.toNanos(options.heartbeatTimeoutMillis());
    long slowIntervalNanos = MILLISECONDS.toNanos(options.getSlowHeartbeatIntervalMillis());
    int factor = role == Node.Role.CONTROLLER ? CONTROLLER_TOLERANCE_FACTOR : 1;
    return new HealthTimeouts(
        /* activeTickNanos= */ timeoutNanos / 10,
        /* idleTickNanos= */ timeoutNanos / 2,
        /* lateResponseNanos= */ factor * timeoutNanos * 6 / 100,
        /* interruptionNanos= */ factor * timeoutNanos / 4,
        /* impairmentNanos= */ factor * timeoutNanos * 9 / 10,
        /* unresponsiveNanos= */ factor * timeoutNanos + intervalNanos * 3 / 2,
        /* maxQueueingNanos= */ factor * timeoutNanos * 9 / 5,
        /* silenceNanos= */ 2 * slowIntervalNanos + timeoutNanos / 2,
        /* flappingNanos= */ 20 * timeoutNanos,
        /* holdNanos= */ 10 * timeoutNanos,
        /* regionFailureSkewNanos= */ timeoutNanos,
        /* regionRecoverySkewNanos= */ 6 * timeoutNanos,
        MILLISECONDS.toNanos(leaderReturnDelayMillis));
  }
}
