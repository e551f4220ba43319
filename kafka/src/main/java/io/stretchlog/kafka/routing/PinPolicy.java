package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.Connection;

/** Exempts the producers without idempotence from the rules for a broker that was silent. */
public interface PinPolicy {
  /** Exempts no connection. */
  PinPolicy NONE =
      new PinPolicy() {
        @Override
        public long getLastAbsenceNanos(Connection connection, long brokerAbsenceNanos) {
          return brokerAbsenceNanos;
        }

        @Override
        public boolean keepsProducer(Connection connection) {
          return false;
        }
      };

  /**
   * Returns the end of the last absence in which the writes of {@code connection} can have been
   * repeated elsewhere. {@code brokerAbsenceNanos} is the end of the last one of any length.
   */
  long getLastAbsenceNanos(Connection connection, long brokerAbsenceNanos);

  /** Returns whether to execute the writes of {@code connection} although others are redirected. */
  boolean keepsProducer(Connection connection);
}
