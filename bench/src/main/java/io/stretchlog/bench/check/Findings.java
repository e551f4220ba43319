package io.stretchlog.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Accumulates the checker's results. The methods are thread-safe; read the components only after
 * the writers have finished, or from a copy.
 *
 * @param storedUnknownIds ids in the log whose send had an unknown outcome
 * @param anomalies the messages behind the violations of order and uniqueness, up to a limit
 */
public record Findings(
    Map<Violation, Long> violations,
    Map<String, Long> totals,
    List<String> examples,
    List<Long> storedUnknownIds,
    List<Anomaly> anomalies) {
  /**
   * One extra copy of message {@code id}, or its position behind a later message.
   *
   * @param newestId the newest message that overtook it, or {@code id} for a copy
   */
  public record Anomaly(Violation type, String partition, long id, long newestId) {}

  /** Per shard. Further anomalies still count as violations, and cannot be excused. */
  private static final int MAX_ANOMALY_COUNT = 1_000_000;

  private static final int MAX_EXAMPLE_COUNT = 10;

  public static Findings createEmpty() {
    return new Findings(
        new TreeMap<>(), new TreeMap<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  /** Does nothing unless {@code count} is positive. */
  public synchronized void addViolation(Violation type, long count, String detail) {
    if (count <= 0) {
      return;
    }
    if (!violations.containsKey(type) || examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(type + ": " + detail);
    }
    violations.merge(type, count, Long::sum);
  }

  public synchronized void addTotal(String name, long count) {
    totals.merge(name, count, Long::sum);
  }

  public synchronized long getTotal(String name) {
    return totals.getOrDefault(name, 0L);
  }

  public synchronized void addAll(Findings other) {
    other.violations.forEach((type, count) -> violations.merge(type, count, Long::sum));
    other.totals.forEach(this::addTotal);
    examples.addAll(other.examples);
    storedUnknownIds.addAll(other.storedUnknownIds);
    anomalies.addAll(other.anomalies);
  }

  public synchronized Findings createCopy() {
    Findings copy = createEmpty();
    copy.addAll(this);
    return copy;
  }

  synchronized void addAnomaly(Anomaly anomaly, String detail) {
    int producer = Payload.getProducer(anomaly.id());
    addViolation(
        anomaly.type(),
        1,
        detail
            + " region="
            + AnomalyAttribution.getRegion(producer)
            + " producer="
            + producer
            + " sequence="
            + Payload.getSequence(anomaly.id()));
    if (anomalies.size() < MAX_ANOMALY_COUNT) {
      anomalies.add(anomaly);
    }
  }

  /** Removes one violation of {@code type}, and with the last one its examples. */
  synchronized void removeViolation(Violation type) {
    if (violations.computeIfPresent(type, (_, count) -> count > 1 ? count - 1 : null) == null) {
      examples.removeIf(example -> example.startsWith(type + ": "));
    }
  }

  synchronized void addStoredUnknownId(long id) {
    storedUnknownIds.add(id);
  }
}
