package io.stretchlog.simulator.faults;

import io.stretchlog.simulator.clients.SimulatedClient;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** An application that reaches the brokers of its region through the Kafka protocol. */
abstract class ProtocolClient implements WorkloadClient {
  final FaultCluster cluster;
  final SimulatedClient client;

  ProtocolClient(FaultCluster cluster, SimulatedClient client) {
    this.cluster = cluster;
    this.client = client;
  }

  abstract void sendRequests();

  @Override
  public void start() {
    client.start(this::sendRequests);
  }

  @Override
  public final String getRegion() {
    return client.region;
  }

  /** Fails the run unless a stock client would retry after {@code error}. */
  final void prepareRetry(Errors error) {
    prepareRetry(client, this, error);
  }

  static void prepareRetry(SimulatedClient client, Object caller, Errors error) {
    Invariant.NO_FATAL_CLIENT_ERROR.check(
        error.exception() instanceof RetriableException, "%s got %s", caller, error);
    if (error.exception() instanceof InvalidMetadataException) {
      client.requestMetadataUpdate();
    }
  }

  @Override
  public String toString() {
    return "%s %s in region %s"
        .formatted(client.library, getClass().getSimpleName(), client.region);
  }
}
