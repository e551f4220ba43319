package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Closes the bootstrap connections of Java clients of release 4.4 or later. The client keeps them
 * open and finds them by id, so if this broker went silent, {@link ProducerRebootstrap} would lead
 * the client back to it. See journal/bugs/k13-open-bootstrap-connection.md.
 */
final class BootstrapConnections {
  static final int FIRST_NODE_CHECK_VERSION = 5;

  private static final long LIFETIME_MILLIS = 1_000;
  private static final String DEFAULT_PRODUCER_ID_PREFIX = "producer-";

  /**
   * The connection outlasts the steps that another broker starts for the same failure. If it closed
   * during their second one, the client would pick any bootstrap address.
   */
  private static final long RELEASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A client numbers all its requests in one sequence, and can open two bootstrap connections. */
  private static final int MAX_FIRST_ATTEMPT_CORRELATION_ID = 5;

  private static final class State implements Connection.Attachment {
    boolean isBootstrapOnly;
    boolean hasProduced;
    @Nullable Long rebootstrapEndNanos;

    /**
     * A consumer works only inside {@code poll}. If each of its connections were closed before its
     * first Metadata request, one that polls rarely would never start.
     */
    boolean mayBeSlowConsumer;

    @Override
    public void onClose() {
      isBootstrapOnly = false;
    }
  }

  private final EventLoop loop;
  private final ClientRecords records;

  BootstrapConnections(EventLoop loop, ClientRecords records) {
    this.loop = loop;
    this.records = records;
  }

  private static State getState(Connection connection) {
    return connection.getAttachment(State.class, State::new);
  }

  static boolean hasProduced(Connection connection) {
    return getState(connection).hasProduced;
  }

  static boolean isBootstrapOnly(Connection connection) {
    return getState(connection).isBootstrapOnly;
  }

  /** Keeps the sender's present and future bootstrap connections open for its steps. */
  void reserveConnections(KafkaRequest request) {
    getState(request.getConnection()).rebootstrapEndNanos = null;
    records.reservations.addValue(loop, ClientKey.of(request), true);
  }

  /** Exempts {@code connection} from reservations, which other producers of its key can renew. */
  void releaseConnection(Connection connection) {
    getState(connection).rebootstrapEndNanos = loop.nanoTime();
  }

  private boolean isReserved(State state, ClientKey client) {
    Long endNanos = state.rebootstrapEndNanos;
    return endNanos == null
        ? records.reservations.hasValues(client)
        : loop.nanoTime() - endNanos < RELEASE_DELAY_NANOS;
  }

  /** Call it for every request, after its handler has started. */
  void observeRequest(KafkaRequest request) {
    Connection connection = request.getConnection();
    if (!ClientSoftware.isJavaClient(connection)) {
      return;
    }
    State state = getState(connection);
    ApiKeys api = request.getHeader().apiKey();
    if (request.getBody() instanceof ApiVersionsRequest body) {
      if (!state.isBootstrapOnly
          && request.getVersion() >= FIRST_NODE_CHECK_VERSION
          && body.data().clusterId() == null) {
        state.isBootstrapOnly = true;
        state.mayBeSlowConsumer =
            request.getHeader().correlationId() > MAX_FIRST_ATTEMPT_CORRELATION_ID
                && !request.getHeader().clientId().startsWith(DEFAULT_PRODUCER_ID_PREFIX);
        scheduleClose(connection, ClientKey.of(request));
      }
    } else if (api == ApiKeys.METADATA || api == ApiKeys.INIT_PRODUCER_ID) {
      state.mayBeSlowConsumer = false;
    } else {
      state.isBootstrapOnly = false;
      if (api == ApiKeys.PRODUCE && !state.hasProduced) {
        state.hasProduced = true;
        records.newProducers.addValue(loop, ClientKey.of(request), true);
      }
    }
  }

  private void scheduleClose(Connection connection, ClientKey client) {
    State state = getState(connection);
    loop.scheduleMillis(
        LIFETIME_MILLIS,
        () -> {
          if (!state.isBootstrapOnly) {
            return;
          }
          if (isReserved(state, client)
              || (state.mayBeSlowConsumer && !records.newProducers.hasValues(client))) {
            scheduleClose(connection, client);
          } else {
            connection.closeWhenIdle();
          }
        });
  }
}
