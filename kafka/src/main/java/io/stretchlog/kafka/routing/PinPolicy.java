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
        public void recordSubstituteWrite(Connection connection, int nodeId) {}

        @Override
        public boolean avoidsBroker(Connection connection, int nodeId) {
          return false;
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

  /**
   * Records a write on {@code connection} to a partition of broker {@code nodeId}, which is
   * degraded or avoided.
   */
  void recordSubstituteWrite(Connection connection, int nodeId);

  /**
   * Returns whether the client of {@code connection} stays at the substitutes of {@code nodeId}.
   */
  boolean avoidsBroker(Connection connection, int nodeId);

  /** Returns whether to execute the writes of {@code connection} although others are redirected. */
  boolean keepsProducer(Connection connection);
}
