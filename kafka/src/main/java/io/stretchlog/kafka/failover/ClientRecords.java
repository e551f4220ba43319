package io.stretchlog.kafka.failover;

/**
 * The state of failovers that spans a client's connections, which different loops may serve. One
 * per broker; thread-safe.
 */
public final class ClientRecords {
  private static final long PRODUCER_RETENTION_MILLIS = 30_000;

  /** A producer after the second step of {@link ProducerRebootstrap}. */
  record PendingProducer(int temporaryId, int correlationId) {}

  /** The Metadata request of a third step. */
  record Listing(int correlationId, long startNanos) {}

  /** One value for each connection whose first Produce request is recent. */
  final ExpiringEntries<Boolean> newProducers = new ExpiringEntries<>(PRODUCER_RETENTION_MILLIS);

  /** While a client has a value, its bootstrap connections stay open. */
  final ExpiringEntries<Boolean> reservations =
      new ExpiringEntries<>(ProducerRebootstrap.STEP_TIMEOUT_MILLIS);

  /** The producers that {@link MetadataRefreshTrigger} has recently disconnected. */
  final ExpiringEntries<Boolean> disconnections =
      new ExpiringEntries<>(ProducerRebootstrap.STEP_TIMEOUT_MILLIS);

  final ExpiringEntries<PendingProducer> pendingProducers =
      new ExpiringEntries<>(ProducerRebootstrap.STEP_TIMEOUT_MILLIS);

  final ExpiringEntries<Listing> listings =
      new ExpiringEntries<>(ProducerRebootstrap.STEP_TIMEOUT_MILLIS);
}
