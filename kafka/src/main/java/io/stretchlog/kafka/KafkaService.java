package io.stretchlog.kafka;

import io.stretchlog.health.HealthView;
import io.stretchlog.kafka.admin.AclHandlers;
import io.stretchlog.kafka.admin.BrokerHandlers;
import io.stretchlog.kafka.admin.ConfigHandlers;
import io.stretchlog.kafka.admin.MetadataBarrier;
import io.stretchlog.kafka.admin.OffsetHandlers;
import io.stretchlog.kafka.admin.PlacementHandlers;
import io.stretchlog.kafka.admin.ProducerHandlers;
import io.stretchlog.kafka.admin.QuotaHandlers;
import io.stretchlog.kafka.admin.TopicHandlers;
import io.stretchlog.kafka.admin.UserHandlers;
import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.failover.ClientFailover;
import io.stretchlog.kafka.fetch.FetchHandler;
import io.stretchlog.kafka.network.KafkaListener;
import io.stretchlog.kafka.network.ListenerContext;
import io.stretchlog.kafka.network.ListenerLimits;
import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.kafka.network.OtherGateways;
import io.stretchlog.kafka.pinning.PinExchange;
import io.stretchlog.kafka.produce.ProduceHandler;
import io.stretchlog.kafka.produce.ProducerIdHandler;
import io.stretchlog.kafka.routing.BrokerAliases;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.LeaseBarrier;
import io.stretchlog.kafka.routing.MetadataHandlers;
import io.stretchlog.kafka.routing.TopicAutoCreator;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.transport.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;

/**
 * A broker's Kafka protocol, without consumer groups, which add their handlers to {@link
 * #getRegistry} before the listener is bound. Created and used on the node's event loop.
 */
public final class KafkaService {
  /** The parts of the broker that serve the requests. */
  public record Backend(
      EventLoop loop,
      MetadataSource metadata,
      ControllerClient controller,
      PartitionClient partitions,
      CongestionMonitor congestion,
      HealthView health,
      OtherGateways otherGateways,
      PinExchange pins) {}

  /** Counters and gauges of the listener and of the two data APIs. */
  public record Stats(
      KafkaListener.Stats listener,
      ProduceHandler.Stats produce,
      FetchHandler.Stats fetch,
      long refusedAutoCreationCount) {}

  private final ApiRegistry registry = new ApiRegistry();
  private final ClusterView view;
  private final TrafficSampler traffic;
  private final KafkaListener listener;
  private final ProduceHandler produceHandler;
  private final FetchHandler fetchHandler;
  private final TopicAutoCreator autoCreator;
  private List<Node> gateways = List.of();

  public KafkaService(ClusterConfig config, int nodeId, Backend backend, ClientSecurity security) {
    String region = config.getRegionOf(nodeId);
    Tuning tuning = config.getTuning(region);
    EventLoop loop = backend.loop();
    HostPort address = config.getBroker(nodeId).getClientAddress();
    Set<String> clientRegions =
        config.getRegionNames().stream()
            .filter(name -> name.equals(region) || !config.getRegion(name).clientCidrs().isEmpty())
            .collect(Collectors.toSet());
    traffic = new TrafficSampler(loop);
    security.followMetadata(backend.metadata());
    view =
        new ClusterView(
            new Node(nodeId, address.host(), address.port(), region),
            clientRegions,
            config.getBrokers().stream().map(broker -> broker.getClientAddress()).toList(),
            backend.metadata(),
            backend.health());

    ListenerLimits limits = ListenerLimits.readFrom(tuning);
    MemoryBudget responseBudget =
        new MemoryBudget(tuning.get(Settings.KAFKA_RESPONSE_BUFFER_BYTES));
    listener =
        new KafkaListener(
            new ListenerContext(
                loop,
                registry,
                limits,
                new MemoryBudget(limits.requestBufferBytes()),
                responseBudget,
                backend.congestion(),
                security,
                backend.otherGateways(),
                client -> config.findClientRegion(client).orElse(region)),
            config.getClusterId());

    view.addListener(this::checkGateways);
    view.addListener(() -> listener.setDraining(view.isDraining()));
    view.addListener(() ->
        listener.shutdownAbandonedProducers(
            backend.health().getLastAbsenceNanos(), view::mayHaveAbandonedWrites));
    ClientFailover failover = new ClientFailover(loop, view, backend.health(), backend.pins());
    listener.setProducerAnnouncer(failover.getLocalPins()::pinProducer);
    produceHandler =
        new ProduceHandler(
            loop,
            view,
            backend.partitions(),
            backend.controller(),
            failover.getRefreshTrigger(),
            traffic,
            tuning);
    produceHandler.registerHandlers(registry);
    new ProducerIdHandler().registerHandlers(registry);
    fetchHandler =
        new FetchHandler(loop, view, backend.partitions(), responseBudget, traffic, tuning);
    fetchHandler.registerHandlers(registry);
    ControllerClient controller = backend.controller();
    autoCreator = new TopicAutoCreator(loop, controller, tuning);
    BrokerAliases aliases = new BrokerAliases(loop, view);
    LeaseBarrier leaseBarrier = new LeaseBarrier(loop, view, security.isEnforcing());
    new MetadataHandlers(
            view,
            aliases,
            config.getClusterId(),
            autoCreator,
            leaseBarrier,
            failover::rewriteMetadata)
        .registerHandlers(registry);
    new OffsetHandlers(view, backend.partitions()).registerHandlers(registry);
    new ProducerHandlers(view, backend.partitions()).registerHandlers(registry);
    new TopicHandlers(view, controller).registerHandlers(registry);
    new ConfigHandlers(view, controller, config::getTuning).registerHandlers(registry);
    new PlacementHandlers(view, controller).registerHandlers(registry);
    new BrokerHandlers(view, backend.partitions(), config.getBroker(nodeId).dataDirectory())
        .registerHandlers(registry);
    new QuotaHandlers(view, controller, tuning).registerHandlers(registry);
    new AclHandlers(security, controller).registerHandlers(registry);
    new UserHandlers(view, security, controller).registerHandlers(registry);
    aliases.decorateHandlers(registry);
    MetadataBarrier.decorateHandlers(registry, controller);
    failover.decorateHandlers(registry);
    leaseBarrier.decorateHandlers(registry);
  }

  private void checkGateways() {
    List<Node> previousGateways = gateways;
    gateways = view.getAdvertisedBrokers(view.getSelf().rack());
    if (!gateways.equals(previousGateways)) {
      listener.resetWriteOrderBarriers();
    }
  }

  public ApiRegistry getRegistry() {
    return registry;
  }

  public TrafficSampler getTrafficSampler() {
    return traffic;
  }

  public ClusterView getView() {
    return view;
  }

  public KafkaListener getListener() {
    return listener;
  }

  /**
   * Calls {@code observer} with the duration of each successful Produce request, in nanoseconds.
   */
  public void setProduceLatencyObserver(LongConsumer observer) {
    produceHandler.setLatencyObserver(observer);
  }

  /** Returns whether a draining broker can stop without harm to its producers. */
  public boolean isDrained() {
    return produceHandler.isDrained();
  }

  public Stats getStats() {
    return new Stats(
        listener.getStats(),
        produceHandler.getStats(),
        fetchHandler.getStats(),
        autoCreator.getRefusalCount());
  }
}
