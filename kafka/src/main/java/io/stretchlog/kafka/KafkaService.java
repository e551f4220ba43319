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
import io.stretchlog.kafka.failover.ClientRecords;
import io.stretchlog.kafka.fetch.FetchHandler;
import io.stretchlog.kafka.network.KafkaListener;
import io.stretchlog.kafka.network.ListenerLimits;
import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.kafka.network.OtherGateways;
import io.stretchlog.kafka.pinning.LocalPins;
import io.stretchlog.kafka.pinning.PinExchange;
import io.stretchlog.kafka.produce.ProduceHandler;
import io.stretchlog.kafka.produce.ProducerIdHandler;
import io.stretchlog.kafka.routing.BrokerAliases;
import io.stretchlog.kafka.routing.ClientAddresses;
import io.stretchlog.kafka.routing.ClusterView;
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
 * #getRegistry} before the listener is bound. Created and used on the core loop.
 */
public final class KafkaService {
  /** The parts of the broker that serve the requests, for the core loop. */
  public record Backend(
      EventLoop loop,
      MetadataSource metadata,
      ControllerClient controller,
      PartitionClient partitions,
      CongestionMonitor congestion,
      HealthView health,
      OtherGateways otherGateways,
      PinExchange pins) {}

  /** A loop that serves connections, and the parts of the broker for that loop. */
  public record LoopBackend(EventLoop loop, PartitionClient partitions) {}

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
  private final ProduceHandler.SharedLimits produceLimits;
  private final TopicAutoCreator autoCreator;
  private final List<ClientLoop> clientLoops;

  /**
   * Creates the service.
   *
   * @param loopBackends the loops that serve connections: the core loop alone, or others that have
   *     not run a task yet
   */
  public KafkaService(
      ClusterConfig config,
      int nodeId,
      Backend backend,
      List<LoopBackend> loopBackends,
      ClientSecurity security) {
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
            new ClientAddresses(config.getBrokers()),
            backend.metadata(),
            backend.health());

    MemoryBudget responseBudget =
        new MemoryBudget(tuning.get(Settings.KAFKA_RESPONSE_BUFFER_BYTES));
    listener =
        new KafkaListener(
            loop,
            ListenerLimits.readFrom(tuning),
            responseBudget,
            backend.congestion(),
            backend.otherGateways());
    autoCreator = new TopicAutoCreator(loop, backend.controller(), tuning);
    produceLimits = new ProduceHandler.SharedLimits(listener.getRequestBudget().getTotal());
    var shared =
        new SharedServices(
            config,
            tuning,
            backend,
            security,
            view,
            registry,
            listener,
            responseBudget,
            traffic,
            autoCreator,
            new LocalPins(loop, view, backend.health(), backend.pins()),
            new ClientRecords(),
            new BrokerAliases.Recipients(),
            produceLimits,
            new FetchHandler.SharedLimits(responseBudget, loopBackends.size()));
    registerCoreHandlers(config, tuning, backend, security);
    clientLoops = loopBackends.stream().map(each -> new ClientLoop(shared, each)).toList();
  }

  private void registerCoreHandlers(
      ClusterConfig config, Tuning tuning, Backend backend, ClientSecurity security) {
    ControllerClient controller = backend.controller();
    new ProducerIdHandler().registerHandlers(registry);
    new OffsetHandlers(view, backend.partitions()).registerHandlers(registry);
    new ProducerHandlers(view, backend.partitions()).registerHandlers(registry);
    new TopicHandlers(view, controller, tuning).registerHandlers(registry);
    new ConfigHandlers(view, controller, config::getTuning).registerHandlers(registry);
    new PlacementHandlers(view, controller).registerHandlers(registry);
    new BrokerHandlers(
            view, backend.partitions(), config.getBroker(view.getSelf().id()).dataDirectory())
        .registerHandlers(registry);
    new QuotaHandlers(view, controller, tuning).registerHandlers(registry);
    new AclHandlers(security, controller).registerHandlers(registry);
    new UserHandlers(view, security, controller).registerHandlers(registry);
    MetadataBarrier.decorateHandlers(registry, controller);
  }

  /** Returns the APIs whose handlers run on the core loop. The client loops relay them. */
  public ApiRegistry getRegistry() {
    return registry;
  }

  /** Returns all served APIs, once for each loop that serves connections. */
  List<ApiRegistry> listLoopRegistries() {
    return clientLoops.stream().map(ClientLoop::getRegistry).toList();
  }

  public TrafficSampler getTrafficSampler() {
    return traffic;
  }

  public ClusterView getView() {
    return view;
  }

  public ProduceHandler.SharedLimits getProduceLimits() {
    return produceLimits;
  }

  public KafkaListener getListener() {
    return listener;
  }

  /**
   * Calls {@code observer}, on any loop, with the duration of each successful Produce request, in
   * nanoseconds.
   */
  public void setProduceLatencyObserver(LongConsumer observer) {
    clientLoops.forEach(each -> each.setProduceLatencyObserver(observer));
  }

  /** Returns whether a draining broker can stop without harm to its producers. */
  public boolean isDrained() {
    return clientLoops.stream().allMatch(ClientLoop::isDrained);
  }

  public Stats getStats() {
    return new Stats(
        listener.getStats(),
        clientLoops.stream()
            .map(ClientLoop::getProduceStats)
            .reduce(ProduceHandler.Stats::add)
            .orElseThrow(),
        clientLoops.stream()
            .map(ClientLoop::getFetchStats)
            .reduce(FetchHandler.Stats::add)
            .orElseThrow(),
        autoCreator.getRefusalCount());
  }
}
