package io.stretchlog.bench.report;

import io.stretchlog.bench.check.IsolationWindow;
import io.stretchlog.bench.load.Metrics;
import io.stretchlog.bench.load.RunClock;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The writes that a region schedules from 15 s after its return, without those that its next
 * isolation can have delayed.
 *
 * @param timelines see {@link Report#timelines}
 */
record ReturnedRegions(
    Map<String, List<List<Number>>> timelines, List<IsolationWindow> windows, RunClock clock) {
  private static final long RECOVERY_MILLIS = 15_000;
  private static final long ROW_MILLIS = 1_000;

  /** Covers the time that a fault takes to apply, before its window starts. */
  private static final long FAULT_LEAD_MILLIS = 5_000;

  /** Returns the longest wait for an acknowledgement, or 0 if there are no such writes. */
  double findMaxAckMs() {
    return streamValues(Metrics.ACK, "max_ms").mapToDouble(Number::doubleValue).max().orElse(0);
  }

  long countFailedSends() {
    return streamValues(Metrics.SEND_FAILURE, "count").mapToLong(Number::longValue).sum();
  }

  private Stream<Number> streamValues(String seriesName, String columnName) {
    return windows.stream()
        .map(IsolationWindow::region)
        .distinct()
        .flatMap(region ->
            timelines.getOrDefault(region + "." + seriesName, List.of()).stream()
                .filter(row -> hasRecovered(region, row.getFirst().longValue())))
        .map(row -> row.get(Report.TIMELINE_COLUMNS.indexOf(columnName)));
  }

  private boolean hasRecovered(String region, long second) {
    long epochMs = clock.toEpochMs(clock.getWindowStartMicros()) + ROW_MILLIS * second;
    List<IsolationWindow> startedWindows =
        windows.stream()
            .filter(window -> window.region().equals(region))
            .filter(window -> window.startEpochMs() < epochMs + ROW_MILLIS + FAULT_LEAD_MILLIS)
            .toList();
    return !startedWindows.isEmpty()
        && epochMs >= startedWindows.getLast().endEpochMs() + RECOVERY_MILLIS;
  }
}
