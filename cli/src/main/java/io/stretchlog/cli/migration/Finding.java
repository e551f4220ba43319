package io.stretchlog.cli.migration;

import java.util.List;

/**
 * One way in which Stretchlog would behave differently from a Kafka cluster.
 *
 * @param resourceType what {@code resourceNames} are, such as {@code topic} or {@code group}
 */
public record Finding(
    Severity severity, String message, String resourceType, List<String> resourceNames) {
  /** Most severe first. */
  public enum Severity {
    /** An application fails or records are lost, unless something is changed first. */
    BLOCKER,
    /** The source did not answer a query, which may hide a blocker. */
    UNCHECKED,
    DIFFERENCE
  }
}
