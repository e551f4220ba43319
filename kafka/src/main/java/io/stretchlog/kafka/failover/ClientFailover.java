package io.stretchlog.kafka.failover;

import io.stretchlog.health.HealthView;
import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.pinning.PinExchange;
import io.stretchlog.kafka.pinning.PinnedRouting;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.transport.EventLoop;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Moves this broker's clients away from a silent or degraded broker of its region, and discards
 * what clients sent here before they were moved away from this one. Confined to one event loop. See
 * journal/silent-brokers.md.
 */
public final class ClientFailover {
  /** Late execution of these is harmless, and a client needs them to find another broker. */
  private static final Set<ApiKeys> DISCOVERY_APIS =
      EnumSet.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.SASL_HANDSHAKE,
          ApiKeys.SASL_AUTHENTICATE,
          ApiKeys.METADATA,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.FETCH);

  private final ClusterView view;
  private final PinnedRouting pinnedRouting;
  private final FailedBrokers failedBrokers;
  private final BootstrapConnections bootstrapConnections;
  private final WrongNodeConnections wrongNodeConnections;
  private final StalledOffsetCommits stalledOffsetCommits;
  private final ProducerRebootstrap rebootstrap;
  private final MetadataRefreshTrigger refreshTrigger;

  public ClientFailover(
      EventLoop loop,
      ClusterView view,
      HealthView health,
      PinExchange pins,
      ClientRecords records) {
    this.view = view;
    pinnedRouting = new PinnedRouting(loop, view, health, pins);
    failedBrokers = new FailedBrokers(loop, view, health, pinnedRouting);
    bootstrapConnections = new BootstrapConnections(loop, records);
    wrongNodeConnections = new WrongNodeConnections(view);
    stalledOffsetCommits = new StalledOffsetCommits(loop, view, health);
    rebootstrap =
        new ProducerRebootstrap(
            loop, failedBrokers, bootstrapConnections, records, view.getSelf().id());
    refreshTrigger =
        new MetadataRefreshTrigger(loop, failedBrokers, rebootstrap, wrongNodeConnections);
  }

  /** Call it after ApiVersions and Fetch have been registered. */
  public void decorateHandlers(ApiRegistry registry) {
    registry.decorateHandler(
        ApiKeys.API_VERSIONS,
        handler -> request -> rebootstrap.handleApiVersions(request, handler));
    registry.decorateHandler(
        ApiKeys.API_VERSIONS,
        handler -> request -> WrongNodeConnections.handleApiVersions(request, handler));
    registry.decorateHandler(
        ApiKeys.FETCH, handler -> request -> refreshTrigger.handleFetch(request, handler));
    registry.decorateAllHandlers(handler -> request -> handleRequest(request, handler));
  }

  public MetadataRefreshTrigger getRefreshTrigger() {
    return refreshTrigger;
  }

  private void handleRequest(KafkaRequest request, RequestHandler handler) {
    pinnedRouting.observeRequest(request);
    if (mayHaveBeenRepeated(view, request)) {
      request.getConnection().closeWhenIdle();
      request.completeWithoutResponse();
    } else {
      stalledOffsetCommits.observeRequest(request);
      handler.handle(request);
      bootstrapConnections.observeRequest(request);
      wrongNodeConnections.observeRequest(request);
      stalledOffsetCommits.observeReconnection(request);
    }
  }

  /** Returns whether {@code request} must not run, because it may have been sent elsewhere too. */
  public static boolean mayHaveBeenRepeated(ClusterView view, KafkaRequest request) {
    return request.getBody() instanceof ProduceRequest produce
        ? produce.acks() != 0 && view.mayHaveAbandonedWrites(request.getConnection())
        : !DISCOVERY_APIS.contains(request.getHeader().apiKey())
            && view.mayBeAbandoned(request.getConnection());
  }

  /** Adapts a complete Metadata response to the client that gets it. */
  public void rewriteMetadata(KafkaRequest request, MetadataResponseData response) {
    refreshTrigger.recordRefresh(request.getConnection());
    // A Java client has no writes in flight when it bootstraps.
    if (!BootstrapConnections.isBootstrapOnly(request.getConnection())) {
      pinnedRouting.rewriteMetadata(request, response);
    }
    rebootstrap.rewriteMetadata(request, response);
    ClientSoftware software = ClientSoftware.of(request.getConnection());
    // Since 2.10 it disconnects from a broker that is not listed; before, only from one that moves.
    if (software.getLibrary() == ClientSoftware.Library.LIBRDKAFKA
        && !software.disconnectsFromUnlistedBrokers()
        && failedBrokers.hasFailedSince(request.getConnection().getOpenNanos())) {
      var listed = List.copyOf(response.brokers()).getFirst();
      failedBrokers.getNodeIds().stream()
          .filter(nodeId -> response.brokers().find(nodeId) == null)
          .forEach(nodeId ->
              response
                  .brokers()
                  .add(listed.duplicate().setNodeId(nodeId).setHost(respellHost(listed.host()))));
    }
  }

  /** A client that sees an unknown id at a known address would renumber that broker. */
  private static String respellHost(String host) {
    String upperCaseHost = host.toUpperCase(Locale.ROOT);
    return upperCaseHost.equals(host) ? "[" + host + "]" : upperCaseHost;
  }
}
