package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.pinning.ConnectionPin.Kind;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.PinPolicy;
import io.stretchlog.transport.EventLoop;
import java.net.InetAddress;

/** Applies the broker's {@link LocalPins} to the connections of one loop. */
public final class ConnectionPins implements PinPolicy {
  private final ClusterView view;
  private final PinExchange exchange;
  private final LocalPins lease;
  private final SubstitutePins substitutePins;

  public ConnectionPins(EventLoop loop, ClusterView view, PinExchange exchange, LocalPins lease) {
    this.view = view;
    this.exchange = exchange;
    this.lease = lease;
    substitutePins = new SubstitutePins(loop, exchange);
  }

  /**
   * Pins {@code connection}, whose first write lacks idempotence and expects a response. That write
   * may start when {@code task} runs, which can be at once.
   */
  public void pinProducer(
      Connection connection, InetAddress address, String clientId, Runnable task) {
    ConnectionPin pin = ConnectionPin.of(connection);
    if (isClosedEarlyByProxy(connection)) {
      pin.kind = Kind.UNPINNED;
      task.run();
      return;
    }
    pin.kind = Kind.PINNED;
    // The output may have ended, so the client would resend this write.
    if (pin.isFenced) {
      connection.closeWhenIdle();
      return;
    }
    // Without an announcement, new metadata can have made the client resend this write. The Java
    // client needs a rebootstrap for that, which no broker starts for such a producer.
    if (view.mayBeAbandoned(connection) && !ClientSoftware.isJavaClient(connection)) {
      task.run();
      return;
    }
    long clientKey = ConnectionPin.computeClientKey(address, clientId);
    pin.withdrawal = () -> exchange.withdrawKey(clientKey);
    exchange.announceKey(clientKey, task);
  }

  /** Returns whether a proxy disconnects it from a silent broker before the lease expires. */
  private boolean isClosedEarlyByProxy(Connection connection) {
    return connection.isProxyFallback()
        || (connection.isProxied()
            && view.getAdvertisedPort(view.getSelf()) == view.getSelf().port());
  }

  @Override
  public long getLastAbsenceNanos(Connection connection, long brokerAbsenceNanos) {
    ConnectionPin pin = ConnectionPin.of(connection);
    boolean isPinned =
        pin.withdrawal != null
            || (pin.kind == Kind.UNKNOWN && ClientSoftware.isJavaClient(connection));
    return isPinned
            && exchange.isEnabled()
            && !isClosedEarlyByProxy(connection)
            && !connection.isClosedByPeer()
        ? lease.getLastLongAbsenceNanos()
        : brokerAbsenceNanos;
  }

  @Override
  public void recordSubstituteWrite(Connection connection, int nodeId) {
    substitutePins.recordSubstitution(connection, nodeId);
  }

  @Override
  public boolean avoidsBroker(Connection connection, int nodeId) {
    return substitutePins.mayUseSubstitutes(connection, nodeId);
  }

  @Override
  public boolean keepsProducer(Connection connection) {
    return lease.isServing()
        && exchange.isEnabled()
        && ConnectionPin.of(connection).withdrawal != null;
  }
}
