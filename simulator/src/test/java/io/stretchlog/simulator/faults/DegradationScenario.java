package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One degraded broker, link or region in an otherwise healthy cluster with production limits, under
 * clients with default timeouts. Consecutive seeds take the {@link #FAULTS} in turn.
 */
final class DegradationScenario implements Scenario {
  private static final long NO_BOUND = Long.MAX_VALUE;

  /**
   * A producer without idempotence waits for the lease of 10 s if its broker is silent, or so slow
   * that stored batches stay unanswered.
   */
  private static final long MAX_PINNED_WAIT_MILLIS = 12_000;

  /**
   * A broker keeps such a producer through its first pause, and another can delay the responses
   * that end the handover.
   */
  private static final long MAX_HANDOVER_DELAY_MILLIS = 2 * FaultInjector.MAX_FLAP_PAUSE_MILLIS;

  /** {@code maxLocalWaitMillis} applies to the region of the node that has the fault. */
  record Fault(Kind kind, long maxLocalWaitMillis) {
    long getMaxLocalWriteMillis(boolean isIdempotent) {
      if (isIdempotent) {
        return maxLocalWaitMillis;
      }
      return switch (kind) {
        case ISOLATE_NODE, POWER_OFF -> MAX_PINNED_WAIT_MILLIS;
        case FLAP_PROCESS -> maxLocalWaitMillis + MAX_HANDOVER_DELAY_MILLIS;
        default -> maxLocalWaitMillis;
      };
    }
  }

  /** Local and remote refer to the region of the node that has the fault. */
  enum Bound {
    LOCAL_WRITE,
    /** Of a producer without idempotence; it is replaced by the wait of a pinned producer. */
    LOCAL_PINNED_WRITE,
    LOCAL_DELIVERY,
    REMOTE_WRITE,
    REMOTE_DELIVERY,
    REMOTE_P99
  }

  static final List<Fault> FAULTS =
      List.of(
          new Fault(Kind.SLOW_LOOP, 3_000),
          new Fault(Kind.FLAP_PROCESS, 3_000),
          new Fault(Kind.SLOW_DISK, 3_000),
          new Fault(Kind.FILL_DISK, 3_000),
          new Fault(Kind.DROP_PACKETS, 3_000),
          new Fault(Kind.ISOLATE_NODE, 3_000),
          new Fault(Kind.POWER_OFF, 3_000),
          new Fault(Kind.SLOW_REGION, NO_BOUND),
          new Fault(Kind.FLAP_REGION, NO_BOUND),
          new Fault(Kind.ISOLATE_REGION, NO_BOUND),
          new Fault(Kind.CUT_LINK, 1_000),
          new Fault(Kind.SLOW_LINK, 1_000));

  private static final long MAX_REMOTE_WAIT_MILLIS = 1_000;
  private static final long MAX_DELIVERY_DELAY_MILLIS = 5_000;
  private static final long MAX_AVAILABLE_WAIT_MILLIS = 15_000;
  private static final long DEFAULT_FAULT_MILLIS = 60_000;
  private static final long RECOVERY_MILLIS = 3_000;
  private static final long MAX_RECOVERED_P99_MILLIS = 100;
  private static final int PARTITION_COUNT = 9;
  private static final int MEAN_MESSAGE_INTERVAL_MILLIS = 50;

  private final FaultCluster cluster;
  private final Fault fault;
  private final long faultMillis;
  private final Set<Bound> failingBounds;
  private final ClusterNode faultyNode;

  /** The waits in the other regions, from {@link #RECOVERY_MILLIS} into the fault until its end. */
  private final List<Long> recoveredWaitMillis = new ArrayList<>();

  private long faultStartMillis = Long.MAX_VALUE;

  /** Reported at the end of the run, so that a missed bound hides no other invariant. */
  private Runnable worstWaitCheck = () -> {};

  private long worstExcessMillis;

  DegradationScenario(long seed, boolean isTracePrinted) {
    this(seed, isTracePrinted, DEFAULT_FAULT_MILLIS, Set.of());
  }

  /** Each of {@code failingBounds} is replaced by the 15 s of the availability guarantee. */
  DegradationScenario(
      long seed, boolean isTracePrinted, long faultMillis, Set<Bound> failingBounds) {
    this.failingBounds = failingBounds;
    this.faultMillis = faultMillis;
    cluster =
        new FaultCluster(
            seed,
            ClusterOptions.createProductionSized(new SplittableRandom(~seed)),
            isTracePrinted);
    fault = getFault(seed);
    faultyNode = cluster.chooseRandom(cluster.brokers);
  }

  static Fault getFault(long seed) {
    return FAULTS.get((int) (seed % FAULTS.size()));
  }

  @Override
  public FaultCluster getCluster() {
    return cluster;
  }

  @Override
  public void run() {
    CheckedCluster checked = new CheckedCluster(cluster, null);
    for (int i = 0; i < PARTITION_COUNT; i++) {
      checked.createPartition("topic" + i, Map.of("retention.ms", "-1"), List.of());
    }
    cluster.scheduler.runForMillis(10_000);
    List<OffsetCommitter> committers = new ArrayList<>();
    for (String region : REGIONS) {
      for (Library library : Library.values()) {
        checked.workload.addClient(
            createProducer(checked, library, library == Library.JAVA, region));
      }
      if (region.equals(faultyNode.region)) {
        checked.workload.addClient(createProducer(checked, Library.LIBRDKAFKA, true, region));
      }
      checked.workload.addClient(createConsumer(checked, region));
      checked.workload.addClient(
          new OffsetCommitter(checked, createClient(Library.JAVA, region), committers));
    }
    cluster.scheduler.runForMillis(cluster.random.nextInt(3_000, 4_000));
    faultStartMillis = cluster.scheduler.getNowMillis();
    checked.faults.injectFault(fault.kind(), faultyNode, faultMillis);
    cluster.scheduler.runForMillis(faultMillis + 15_000);
    checked.healAndVerify();
    worstWaitCheck.run();
    checkRecoveredLatency();
  }

  private ProtocolProducer createProducer(
      CheckedCluster checked, Library library, boolean isIdempotent, String region) {
    ProtocolProducer producer =
        new ProtocolProducer(
            checked, createClient(library, region), isIdempotent, MEAN_MESSAGE_INTERVAL_MILLIS);
    long localWaitMillis =
        !isIdempotent && failingBounds.contains(Bound.LOCAL_PINNED_WRITE)
            ? MAX_PINNED_WAIT_MILLIS
            : fault.getMaxLocalWriteMillis(isIdempotent);
    long maxWaitMillis =
        region.equals(faultyNode.region)
            ? getLimitMillis(Bound.LOCAL_WRITE, localWaitMillis)
            : getLimitMillis(Bound.REMOTE_WRITE, MAX_REMOTE_WAIT_MILLIS);
    producer.setAcknowledgementListener(sendMillis -> {
      checkWait(producer, sendMillis, maxWaitMillis);
      long faultAgeMillis = sendMillis - faultStartMillis;
      if (!region.equals(faultyNode.region)
          && faultAgeMillis >= RECOVERY_MILLIS
          && faultAgeMillis < faultMillis) {
        recoveredWaitMillis.add(cluster.scheduler.getNowMillis() - sendMillis);
      }
    });
    return producer;
  }

  private ProtocolConsumer createConsumer(CheckedCluster checked, String region) {
    Library library = cluster.chooseRandom(List.of(Library.values()));
    ProtocolConsumer consumer = new ProtocolConsumer(checked, createClient(library, region));
    if (!region.equals(faultyNode.region) || fault.maxLocalWaitMillis() != NO_BOUND) {
      Bound bound = region.equals(faultyNode.region) ? Bound.LOCAL_DELIVERY : Bound.REMOTE_DELIVERY;
      long maxDelayMillis = getLimitMillis(bound, MAX_DELIVERY_DELAY_MILLIS);
      consumer.setDeliveryListener(
          commitMillis -> checkWait(consumer, commitMillis, maxDelayMillis));
    }
    return consumer;
  }

  private SimulatedClient createClient(Library library, String region) {
    return cluster.createClient(library, region, library.requestTimeoutMillis);
  }

  private long getLimitMillis(Bound bound, long limitMillis) {
    return failingBounds.contains(bound) ? MAX_AVAILABLE_WAIT_MILLIS : limitMillis;
  }

  private void checkRecoveredLatency() {
    Collections.sort(recoveredWaitMillis);
    long p99Millis = recoveredWaitMillis.get(recoveredWaitMillis.size() * 99 / 100);
    Invariant.BOUNDED_WAIT.check(
        p99Millis < getLimitMillis(Bound.REMOTE_P99, MAX_RECOVERED_P99_MILLIS),
        "%s on %s: the other regions have a p99 of %d ms",
        fault.kind(),
        faultyNode,
        p99Millis);
  }

  private void checkWait(ProtocolClient client, long startMillis, long maxWaitMillis) {
    long waitMillis = cluster.scheduler.getNowMillis() - startMillis;
    if (waitMillis - maxWaitMillis <= worstExcessMillis) {
      return;
    }
    worstExcessMillis = waitMillis - maxWaitMillis;
    worstWaitCheck =
        () ->
            Invariant.BOUNDED_WAIT.check(
                waitMillis <= maxWaitMillis,
                "%s on %s: %s waited %d ms from %d; the bound is %d ms",
                fault.kind(),
                faultyNode,
                client,
                waitMillis,
                startMillis,
                maxWaitMillis);
  }
}
