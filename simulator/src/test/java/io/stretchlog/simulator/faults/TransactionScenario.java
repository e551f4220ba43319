package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Topic;
import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.simulator.faults.TransactionalCopier.Job;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Transactional copy jobs under random faults, whose instances fence each other. Then every
 * instance crashes as a region fails, and the other regions' consumers must pass the open
 * transactions. After a heal the jobs resume, and new consumers read everything again.
 */
final class TransactionScenario implements Scenario {
  private static final long FAULT_PERIOD_MILLIS = 16_000;
  private static final long MAX_STALL_MILLIS =
      TransactionalCopier.TRANSACTION_TIMEOUT_MILLIS + 15_000;
  private static final int RECOVERY_JOB_COUNT = 12;
  private static final List<String> TOPICS = List.of("first", "second", "compacted");

  /** Every key is distinct, so compaction removes only aborted batches and markers. */
  private static final Map<String, String> COMPACTED_CONFIG =
      Map.of(
          "cleanup.policy",
          "compact",
          "segment.ms",
          "1",
          "delete.retention.ms",
          "1000",
          "min.cleanable.dirty.ratio",
          "0.1");

  private final FaultCluster cluster;
  private final RandomGenerator random;
  private final TransactionChecker checker = new TransactionChecker();
  private final Map<String, Long> groupIdsByTopic = new LinkedHashMap<>();
  private final List<Job> jobs = new ArrayList<>();
  private final List<TransactionalCopier> instances = new ArrayList<>();
  private final List<CommittedConsumer> consumers = new ArrayList<>();
  private CheckedCluster checked;
  private boolean replacesInstances = true;
  private boolean hasRecovery;

  TransactionScenario(long seed, boolean isTracePrinted) {
    cluster =
        new FaultCluster(
            seed, ClusterOptions.createRandom(new SplittableRandom(~seed)), isTracePrinted);
    random = cluster.random;
  }

  /** Has a single-copy recovery of a coordinator, a partition or both instead of the faults. */
  static TransactionScenario createWithRecovery(long seed, boolean isTracePrinted) {
    TransactionScenario scenario = new TransactionScenario(seed, isTracePrinted);
    scenario.hasRecovery = true;
    return scenario;
  }

  @Override
  public FaultCluster getCluster() {
    return cluster;
  }

  @Override
  public void run() {
    checked =
        new CheckedCluster(cluster, random.nextBoolean() ? null : cluster.chooseRandom(REGIONS));
    createTopic(TransactionalCopier.INPUT_TOPIC, Map.of());
    for (String topic : TOPICS) {
      groupIdsByTopic.put(
          topic,
          createTopic(
              topic, topic.equals("compacted") ? COMPACTED_CONFIG : Map.of("retention.ms", "-1")));
    }
    if (hasRecovery) {
      checkRecovery();
      return;
    }
    startClients();
    new FaultSchedule(checked).runForMillis(FAULT_PERIOD_MILLIS);
    replacesInstances = false;
    checkRegionLoss();
    checked.faults.endAllFaults();
    resumeAndFinishJobs();
    checked.convergence.waitUntilInSync(() -> null);
    checkFinalState();
  }

  private long createTopic(String name, Map<String, String> config) {
    return cluster.createTopic(new NewTopic(name, 1, -1, List.of(), config)).getFirst();
  }

  private void startClients() {
    for (String region : REGIONS) {
      startJob("job-" + region, List.of(region, cluster.chooseRandom(REGIONS)));
      startConsumer(region);
    }
    replaceInstance();
  }

  private void startJob(String name, List<String> instanceRegions) {
    Job job = new Job(name);
    jobs.add(job);
    for (String region : instanceRegions) {
      TransactionalLibrary library = cluster.chooseRandom(List.of(TransactionalLibrary.values()));
      SimulatedClient client = library.createClient(cluster, region, chooseTimeoutMillis());
      instances.add(new TransactionalCopier(cluster, client, library, checker, job, TOPICS));
    }
    instances.getLast().activate();
  }

  /** One group loses two replicas while its third lags, as do the others on those brokers. */
  private void checkRecovery() {
    checked.supervisors.forEach(supervisor -> supervisor.setSuspended(true));
    SingleCopyPhase recovery = new SingleCopyPhase(checked);
    List<String> lostRegions =
        REGIONS.stream().filter(region -> !region.equals(recovery.survivorRegion)).toList();
    for (int index = 0; index < RECOVERY_JOB_COUNT; index++) {
      startJob("job-" + index, List.of(cluster.chooseRandom(lostRegions)));
    }
    cluster.scheduler.runForMillis(random.nextInt(1_000, 2_500));
    long groupId =
        cluster
            .getImage()
            .findTopic(random.nextInt(3) == 0 ? Topic.CONSUMER_OFFSETS : TOPICS.getFirst())
            .groupIds()
            .getFirst();
    ClusterNode survivor = cluster.getReplicaNode(groupId, recovery.survivorRegion);
    checked.faults.injectFault(FaultInjector.Kind.KILL, survivor, Integer.MAX_VALUE);
    cluster.scheduler.runForMillis(random.nextInt(3_000));
    cluster.removeListeners();
    for (String region : lostRegions) {
      ClusterNode node = cluster.getReplicaNode(groupId, region);
      checked.faults.injectFault(FaultInjector.Kind.WIPE_DISK, node, Integer.MAX_VALUE);
    }
    cluster.scheduler.runForMillis(random.nextInt(1_000));
    instances.forEach(TransactionalCopier::crash);
    checked.faults.endAllFaults();
    recovery.recoverPartitions();
    checker.recordRecovery();
    resumeAndFinishJobs();
    REGIONS.forEach(this::startConsumer);
    waitForConsumers(consumers);
    checker.checkTransactionsSinceRecovery();
  }

  private void startConsumer(String region) {
    Library library = cluster.chooseRandom(List.of(Library.values()));
    SimulatedClient client = cluster.createClient(library, region, chooseTimeoutMillis());
    consumers.add(new CommittedConsumer(cluster, client, checker, TOPICS));
  }

  /** It is short, so that requests arrive after their retries and their transactions. */
  private int chooseTimeoutMillis() {
    return random.nextInt(700, 3_000);
  }

  private void replaceInstance() {
    if (replacesInstances) {
      cluster.chooseRandom(instances).activate();
      cluster.scheduler.scheduleMillis(random.nextInt(4_000), this::replaceInstance);
    }
  }

  private void checkRegionLoss() {
    checked.supervisors.forEach(supervisor -> supervisor.setSuspended(true));
    checked.faults.endAllFaults();
    waitForCommits();
    checked.convergence.waitUntilInSync(() -> null);
    String region = cluster.chooseRandom(REGIONS);
    checked.faults.injectFault(
        cluster.chooseRandom(
            List.of(FaultInjector.Kind.ISOLATE_REGION, FaultInjector.Kind.POWER_OFF_REGION)),
        cluster.chooseRandom(cluster.listNodes(region)),
        Integer.MAX_VALUE);
    instances.forEach(TransactionalCopier::crash);
    waitForConsumers(
        consumers.stream().filter(consumer -> !consumer.getRegion().equals(region)).toList());
    checked.supervisors.forEach(supervisor -> supervisor.setSuspended(false));
  }

  private void waitForCommits() {
    for (Job job : jobs) {
      int commitCount = job.commitCount;
      cluster.waitUntil(job.name + " commits", 60_000, () -> job.commitCount > commitCount);
    }
  }

  private void resumeAndFinishJobs() {
    jobs.forEach(job -> job.activeInstance.activate());
    waitForCommits();
    instances.forEach(TransactionalCopier::crash);
    for (Job job : jobs) {
      job.isFinishing = true;
      job.activeInstance.activate();
    }
    cluster.waitUntil(
        "the jobs finish", 60_000, () -> jobs.stream().allMatch(job -> job.finalOffset != null));
  }

  private void checkFinalState() {
    REGIONS.forEach(this::startConsumer);
    waitForConsumers(consumers);
    for (CommittedConsumer consumer : consumers) {
      for (String topic : TOPICS) {
        Invariant.REGIONS_DISAGREE.check(
            consumer.getDeliveryCount(topic) == checker.getDeliveryCount(topic),
            "%s lacks the last records of %s",
            consumer,
            topic);
      }
    }
    jobs.forEach(job -> checker.checkFinalState(job.name, job.finalOffset));
  }

  private void waitForConsumers(List<CommittedConsumer> awaited) {
    cluster.waitUntilResolved(
        Invariant.HANGING_TRANSACTION, MAX_STALL_MILLIS, () -> findStalledConsumer(awaited));
  }

  private String findStalledConsumer(List<CommittedConsumer> awaited) {
    for (CommittedConsumer consumer : awaited) {
      for (String topic : TOPICS) {
        long groupId = groupIdsByTopic.get(topic);
        ClusterNode leader = cluster.findLeader(groupId);
        long endOffset =
            leader == null
                ? Long.MAX_VALUE
                : leader.getProcess().getPartitions(groupId).getEndOffset(groupId);
        if (consumer.getPosition(topic) < endOffset) {
          return "%s is at %d of %d in %s"
              .formatted(consumer, consumer.getPosition(topic), endOffset, topic);
        }
      }
    }
    return null;
  }
}
