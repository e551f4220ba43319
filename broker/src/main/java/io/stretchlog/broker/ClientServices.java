package io.stretchlog.broker;

import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.coordinator.GroupService;
import io.stretchlog.coordinator.OffsetLookup;
import io.stretchlog.health.HealthView;
import io.stretchlog.kafka.KafkaService;
import io.stretchlog.kafka.audit.DataChangeAuditor;
import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.kafka.network.PeerGateways;
import io.stretchlog.kafka.pinning.PeerPinExchange;
import io.stretchlog.kafka.routing.StandbySessions;
import io.stretchlog.kafka.security.AuthorizerAdapter;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.replication.api.LoopGroupClient;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Transport;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The Kafka protocol and the consumer groups on top of a {@link BrokerNode}. It binds no socket, so
 * it also runs under simulation. Create it before the node starts, and use it on the loop.
 */
public final class ClientServices {
  private static final long DRAIN_POLL_MILLIS = 10;

  private final EventLoop loop;
  private final BrokerNode node;
  private final Tuning tuning;
  private final KafkaService kafka;
  private final GroupService groups;

  /** {@code groupWorker} runs the CPU-bound work of consumer groups off the loop. */
  public ClientServices(
      EventLoop loop,
      Executor groupWorker,
      Transport transport,
      BrokerNode node,
      ClusterConfig config,
      ClientSecurity security) {
    int nodeId = transport.getLocalNode().nodeId();
    this.loop = loop;
    this.node = node;
    tuning = config.getTuning(config.getRegionOf(nodeId));
    BrokerAgent agent = node.getAgent();
    HealthView health = node.getGroups().getHealth();
    health.addListener(new StandbySessions(transport, health, agent.getMetadata())::updateSessions);
    PartitionClient corePartitions = node.createPartitionClient(loop);
    kafka =
        new KafkaService(
            config,
            nodeId,
            new KafkaService.Backend(
                loop,
                agent.getMetadata(),
                agent.getControllerClient(),
                corePartitions,
                node.getGroups().getCongestionMonitor(),
                health,
                new PeerGateways(loop, transport),
                new PeerPinExchange(loop, transport, health::getLastAbsenceNanos)),
            ClientLoops.startLoops(node, nodeId, tuning, corePartitions),
            security);
    groups =
        new GroupService(
            loop,
            groupWorker,
            transport,
            node.getGroups(),
            new LoopGroupClient(loop, node.getReplication()),
            OffsetLookup.of(corePartitions),
            agent.getMetadata(),
            agent.getControllerClient()::refreshMetadata,
            kafka.getView(),
            tuning,
            security.isEnforcing() ? new AuthorizerAdapter(security) : null);
    groups.registerHandlers(kafka.getRegistry());
    new DataChangeAuditor(loop, kafka.getView(), agent.getControllerClient())
        .decorateHandlers(kafka.getRegistry());
    new InspectionHandler(node, groups, kafka.getTrafficSampler()).registerService(transport);
    node.setOffsetsHost(groups);
    node.getPartitionNode().setTransactionCoordinator(groups.getTransactionClient());
    agent.addDrainListener(() -> updateRedirection(agent));
    agent.setClientDrainCondition(kafka::isDrained);
  }

  public KafkaService getKafka() {
    return kafka;
  }

  public GroupService getGroups() {
    return groups;
  }

  /**
   * Hands leaders and clients to other brokers, answers the writes in flight, and closes the node.
   */
  public void shutDown(Runnable onClosed) {
    node.getAgent()
        .prepareToStop(() ->
            runWhen(
                verdict -> verdict.accept(kafka.isDrained()),
                () -> finishWrites(() -> closeServices(onClosed))));
  }

  /**
   * Keeps a draining broker's clients for half of the drain time, in which its leaders move and the
   * other brokers open their {@link StandbySessions}.
   */
  private void updateRedirection(BrokerAgent agent) {
    long delayMillis = agent.isDraining() ? tuning.get(Settings.CONTROLLER_CLIENT_DRAIN_MS) / 2 : 0;
    loop.scheduleMillis(delayMillis, () -> kafka.getView().setDraining(agent.isDraining()));
  }

  /** A producer without idempotence would repeat a write that was appended but not answered. */
  private void finishWrites(Runnable onFinished) {
    kafka.getListener().stopStartingRequests();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(tuning.get(Settings.KAFKA_DRAIN_TIMEOUT_MS));
    long deadlineNanos = loop.nanoTime() + timeoutNanos;
    runWhen(
        verdict ->
            kafka
                .getListener()
                .testAnyLoop(
                    connections ->
                        connections.mayReceiveWritesWithoutAcks()
                            || connections.hasWaitingWritesWithoutAcks(),
                    hasWritesWithoutAcks ->
                        verdict.accept(
                            (!hasWritesWithoutAcks
                                    && kafka.getStats().produce().pendingRequestCount() == 0)
                                || loop.nanoTime() - deadlineNanos >= 0)),
        onFinished);
  }

  /** Repeats {@code check} until it passes true, and then runs {@code task}. */
  private void runWhen(Consumer<Consumer<Boolean>> check, Runnable task) {
    check.accept(isMet -> {
      if (isMet) {
        task.run();
      } else {
        loop.scheduleMillis(DRAIN_POLL_MILLIS, () -> runWhen(check, task));
      }
    });
  }

  private void closeServices(Runnable onClosed) {
    kafka.getListener().close();
    runWhen(
        verdict ->
            kafka
                .getListener()
                .testAnyLoop(
                    ConnectionSet::hasLingeringProducers, hasAny -> verdict.accept(!hasAny)),
        () -> {
          groups.close();
          node.close(onClosed);
        });
  }
}
