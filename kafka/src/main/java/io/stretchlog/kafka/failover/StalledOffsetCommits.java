package io.stretchlog.kafka.failover;

import io.stretchlog.health.HealthView;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.transport.EventLoop;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;

/**
 * Ends the wait of librdkafka from 2.10 for a group coordinator that Metadata has omitted. The
 * client destroys that broker, keeps it in its cache of coordinators, and looks for another only
 * when one of its connections changes state. So this closes the transaction's connection if nothing
 * follows AddOffsetsToTxn. Confined to one loop. See
 * journal/bugs/librdkafka-offsets-hang-after-failover.md.
 */
final class StalledOffsetCommits {
  /** The client looks for another coordinator only once it has waited for 1 s. */
  private static final long STALL_MILLIS = 1_500;

  /** The client drops a cached coordinator that it has not used for 15 minutes. */
  private static final long CACHE_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(16);

  /** Longer than a consumer's default heartbeat interval. */
  private static final long RECONNECTION_STALL_MILLIS = 5_000;

  /** Limits the reconnections of an idle transactional producer. */
  private static final long FAILOVER_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A client also sends these while it waits for the group's coordinator. */
  private static final Set<ApiKeys> NEUTRAL_APIS =
      EnumSet.of(ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE, ApiKeys.ADD_PARTITIONS_TO_TXN);

  private static final int MAX_HANDLED_COUNT = 100_000;

  private static final class State implements Connection.Attachment {
    long progressCount;
  }

  private final EventLoop loop;
  private final ClusterView view;
  private final HealthView health;

  /** Hashes of transactional and group ids. A slow application is disconnected only once. */
  private final Set<Long> handledKeys = new HashSet<>();

  private List<Integer> gatewayIds = List.of();
  private long omissionNanos;

  StalledOffsetCommits(EventLoop loop, ClusterView view, HealthView health) {
    this.loop = loop;
    this.view = view;
    this.health = health;
    // The other brokers have omitted this one until its start.
    omissionNanos = loop.nanoTime();
    view.addListener(this::detectOmission);
  }

  private void detectOmission() {
    List<Integer> previousIds = gatewayIds;
    gatewayIds = view.getGatewayIds(view.getSelf().rack());
    // A client can refresh at any time until the omitted broker returns.
    if (!gatewayIds.equals(previousIds) || health.getLastAbsenceNanos() - omissionNanos > 0) {
      omissionNanos = loop.nanoTime();
      handledKeys.clear();
    }
  }

  /** Call it for every request, before its handler starts. */
  void observeRequest(KafkaRequest request) {
    Connection connection = request.getConnection();
    if (!ClientSoftware.of(connection).disconnectsFromUnlistedBrokers()) {
      return;
    }
    State state = connection.getAttachment(State.class, State::new);
    if (!NEUTRAL_APIS.contains(request.getHeader().apiKey())) {
      state.progressCount++;
    }
    if (request.getBody() instanceof AddOffsetsToTxnRequest body) {
      long key =
          (long) body.data().transactionalId().hashCode() << Integer.SIZE
              | Integer.toUnsignedLong(body.data().groupId().hashCode());
      BooleanSupplier isDue =
          () ->
              loop.nanoTime() - omissionNanos < CACHE_LIFETIME_NANOS
                  && (handledKeys.size() >= MAX_HANDLED_COUNT || handledKeys.add(key));
      request.runWhenSent(() -> scheduleClose(connection, STALL_MILLIS, isDue));
    }
  }

  /**
   * Call it for every request, after its handler has started. A transaction's new connection can
   * replace one that has carried AddOffsetsToTxn.
   */
  void observeReconnection(KafkaRequest request) {
    Connection connection = request.getConnection();
    ClientSoftware software = ClientSoftware.of(connection);
    if (request.getHeader().apiKey() == ApiKeys.API_VERSIONS
        && software.disconnectsFromUnlistedBrokers()
        && software.isLibrdkafkaReconnection()) {
      scheduleClose(
          connection,
          RECONNECTION_STALL_MILLIS,
          () -> loop.nanoTime() - omissionNanos < FAILOVER_NANOS);
    }
  }

  /** Closes {@code connection} after {@code stallMillis} without progress, if it then is due. */
  private void scheduleClose(Connection connection, long stallMillis, BooleanSupplier isDue) {
    State state = connection.getAttachment(State.class, State::new);
    long progressCount = state.progressCount;
    loop.scheduleMillis(
        stallMillis,
        () -> {
          if (state.progressCount == progressCount && isDue.getAsBoolean()) {
            connection.closeWhenIdle();
          }
        });
  }
}
