package io.stretchlog.kafka;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.failover.ClientFailover;
import io.stretchlog.kafka.fetch.FetchHandler;
import io.stretchlog.kafka.loop.ClusterMirror;
import io.stretchlog.kafka.loop.ClusterState;
import io.stretchlog.kafka.loop.CoreLink;
import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.kafka.network.ListenerContext;
import io.stretchlog.kafka.network.ListenerLimits;
import io.stretchlog.kafka.network.RequestRelay;
import io.stretchlog.kafka.pinning.ConnectionPins;
import io.stretchlog.kafka.pinning.PinExchange;
import io.stretchlog.kafka.pinning.ProducerFence;
import io.stretchlog.kafka.pinning.RelayedPinExchange;
import io.stretchlog.kafka.produce.ProduceHandler;
import io.stretchlog.kafka.routing.BrokerAliases;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.LeaseBarrier;
import io.stretchlog.kafka.routing.MetadataHandlers;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.transport.EventLoop;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The part of the Kafka protocol that runs on the loop of a connection: the handshake, Metadata,
 * Produce, Fetch and the failover of clients. It relays every other API to the core loop, which
 * also creates it. See docs/threading.md.
 */
final class ClientLoop {
  private final SharedServices shared;
  private final EventLoop loop;
  private final CoreLink link;
  private final ClusterState cluster;
  private final ClusterView view;
  private final ApiRegistry registry = new ApiRegistry();
  private final ConnectionSet connections;
  private final ProduceHandler produceHandler;
  private final FetchHandler fetchHandler;
  private List<Node> gateways = List.of();

  /** Counts the changes of the draining state. Confined to the core loop, as is the next field. */
  private long drainChangeCount;

  private boolean isDraining;
  private volatile long appliedDrainChangeCount;

  ClientLoop(SharedServices shared, KafkaService.LoopBackend loopBackend) {
    this.shared = shared;
    KafkaService.Backend backend = shared.backend();
    loop = loopBackend.loop();
    link = new CoreLink(backend.loop(), loop);
    ClusterView coreView = shared.coreView();
    if (link.isDirect()) {
      cluster = new ClusterState.Direct(backend.metadata(), backend.health());
      view = coreView;
    } else {
      cluster =
          new ClusterMirror(loop, coreView.getSelf().id(), backend.metadata(), backend.health());
      view = coreView.createSibling(cluster.getMetadata(), cluster.getHealth());
      coreView.addListener(this::relayDrainState);
    }
    PinExchange pinExchange = new RelayedPinExchange(link, backend.pins());
    ConnectionPins pins = new ConnectionPins(loop, view, pinExchange, shared.localPins());
    view.setPinPolicy(pins);
    connections = createConnectionSet(pins);
    ClientFailover failover =
        new ClientFailover(loop, view, cluster.getHealth(), pinExchange, shared.clientRecords());
    produceHandler =
        new ProduceHandler(
            loop,
            view,
            loopBackend.partitions(),
            this::refreshMetadata,
            failover.getRefreshTrigger(),
            shared.traffic(),
            shared.produceLimits(),
            shared.tuning());
    fetchHandler =
        new FetchHandler(
            loop,
            view,
            loopBackend.partitions(),
            cluster,
            shared.fetchLimits(),
            shared.traffic(),
            shared.tuning());
    registerHandlers(failover);
  }

  private ConnectionSet createConnectionSet(ConnectionPins pins) {
    ClusterConfig config = shared.config();
    String region = view.getSelf().rack();
    var context =
        new ListenerContext(
            link,
            cluster,
            registry,
            ListenerLimits.readFrom(shared.tuning()),
            shared.listener().getRequestBudget(),
            shared.responseBudget(),
            shared.security(),
            pins::pinProducer,
            client -> config.findClientRegion(client).orElse(region));
    ConnectionSet created = shared.listener().addLoop(context, config.getClusterId());
    view.addListener(this::checkGateways);
    view.addListener(() -> created.setDraining(view.isDraining()));
    view.addListener(() ->
        created.shutdownAbandonedProducers(
            cluster.getHealth().getLastAbsenceNanos(), view::mayHaveAbandonedWrites));
    return created;
  }

  private void registerHandlers(ClientFailover failover) {
    produceHandler.registerHandlers(registry);
    fetchHandler.registerHandlers(registry);
    BrokerAliases aliases = new BrokerAliases(loop, view, shared.aliasRecipients());
    LeaseBarrier leaseBarrier = new LeaseBarrier(loop, view, shared.security().isEnforcing());
    new MetadataHandlers(
            view,
            aliases,
            shared.config().getClusterId(),
            shared.autoCreator(),
            leaseBarrier,
            failover::rewriteMetadata)
        .registerHandlers(registry);
    registry.registerRelay(
        shared.coreRegistry(),
        new RequestRelay(
            link,
            shared.coreRegistry(),
            request -> ClientFailover.mayHaveBeenRepeated(shared.coreView(), request)));
    aliases.decorateHandlers(registry);
    installProducerFence();
    failover.decorateHandlers(registry);
    leaseBarrier.decorateHandlers(registry);
  }

  private void installProducerFence() {
    var fence = new ProducerFence(view.getSelf().rack(), shared.localPins()::isFenced);
    registry.decorateHandler(
        ApiKeys.API_VERSIONS, handler -> request -> fence.handleApiVersions(request, handler));
    shared
        .localPins()
        .addDisconnector(onDone ->
            link.runOnClientLoop(() -> fence.disconnectProducers(() -> link.runOnCore(onDone))));
  }

  /** The mirror's task for a new image precedes the callback in this loop's queue. */
  private void refreshMetadata(long timeoutMillis, Runnable callback) {
    link.callOnCore(
        onDone -> shared.backend().controller().refreshMetadata(timeoutMillis, _ -> onDone.run()),
        callback);
  }

  private void checkGateways() {
    List<Node> previousGateways = gateways;
    gateways = view.getAdvertisedBrokers(view.getSelf().rack());
    if (!gateways.equals(previousGateways)) {
      connections.resetWriteOrderBarriers();
    }
    if (!previousGateways.containsAll(gateways)) {
      connections.closeProxyFallbacks();
    }
  }

  private void relayDrainState() {
    boolean draining = shared.coreView().isDraining();
    if (draining != isDraining) {
      isDraining = draining;
      long changeCount = ++drainChangeCount;
      cluster.applyChange(() -> {
        view.setDraining(draining);
        appliedDrainChangeCount = changeCount;
      });
    }
  }

  // The remaining methods are called on the core loop.

  /** An answer from before the last change of the draining state does not count. */
  boolean isDrained() {
    return appliedDrainChangeCount == drainChangeCount && produceHandler.isDrained();
  }

  void setProduceLatencyObserver(LongConsumer observer) {
    link.runOnClientLoop(() -> produceHandler.setLatencyObserver(observer));
  }

  ApiRegistry getRegistry() {
    return registry;
  }

  ProduceHandler.Stats getProduceStats() {
    return produceHandler.getStats();
  }

  FetchHandler.Stats getFetchStats() {
    return fetchHandler.getStats();
  }
}
