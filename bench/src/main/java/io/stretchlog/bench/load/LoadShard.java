package io.stretchlog.bench.load;

import io.stretchlog.bench.check.AckDigest;
import io.stretchlog.bench.check.DeliveredRange;
import io.stretchlog.bench.check.Findings;
import io.stretchlog.bench.check.GroupProgress;
import io.stretchlog.bench.check.LogChecker;
import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.light.ClientLoop;
import io.stretchlog.bench.light.LightProducer;
import io.stretchlog.bench.workload.Fault;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.ProducerPlan;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one shard. Call {@link #createClients}, {@link #generateLoad}, {@link #verifyRun}
 * and {@link #close}, in that order and never concurrently. An interrupt ends a wait early.
 */
public final class LoadShard implements AutoCloseable {
  private static final long JOIN_MARGIN_MICROS = 5_000_000;

  /** {@code acks} is by partition index, and {@code unknownSequences} by producer. */
  record Produced(Map<Integer, AckDigest> acks, Map<Integer, byte[]> unknownSequences) {}

  record Consumed(List<DeliveredRange> ranges) {}

  private final ShardContext context;
  private final RunClock clock;
  private final List<ProducerTask> producers = new ArrayList<>();
  private final List<MemberTask> consumers = new ArrayList<>();
  private final List<ClientLoop> lightLoops = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<String> incompleteReasons = new CopyOnWriteArrayList<>();

  private @Nullable Thread commitMonitor;

  /** The shards of one JVM should share {@code groupProgress}, which makes its checks stricter. */
  public LoadShard(
      Workload workload,
      ShardId id,
      Supplier<String> bootstrapServers,
      RunClock clock,
      GroupProgress groupProgress) {
    this.clock = clock;
    context =
        new ShardContext(
            id,
            workload,
            new Topology(workload),
            new Clients(workload, id.region(), bootstrapServers),
            clock,
            new Metrics(clock),
            Findings.createEmpty(),
            groupProgress,
            new ConcurrentHashMap<>());
  }

  /** Creates the clients, which can take many seconds on a busy machine. It sends no load. */
  public void createClients() {
    lightLoops.addAll(context.clients().createLightLoops());
    lightLoops.forEach(loop -> threads.add(createThread("light-clients", loop)));
    createConsumers();
    createProducers();
  }

  /**
   * Returns once the measured window has ended and the producers have finished. The output is
   * marked incomplete; it preserves the measurements in case the verification never ends.
   */
  public ShardOutput generateLoad() throws InterruptedException {
    List<Integer> groups = consumers.stream().map(MemberTask::getGroup).distinct().toList();
    commitMonitor = createThread("commit-monitor", new CommitMonitor(context, groups));
    commitMonitor.start();
    startThreads();
    recordGateways();
    if (clock.getMicros() > clock.getWindowStartMicros()) {
      addIncompleteReason("started after the end of the warm-up: increase warmup.s");
    }
    clock.sleepUntil(clock.getWindowEndMicros());
    for (ProducerTask task : producers) {
      task.awaitCompletion(
          clock.getTimeUntil(context.getSendDeadlineMicros() + JOIN_MARGIN_MICROS));
    }
    return context
        .metrics()
        .createOutput(
            context.id(),
            context.findings(),
            List.of(context.id().formatName() + " exited before the verification finished"));
  }

  /** Drains the consumers, exchanges digests with the other shards, and checks the log. */
  public ShardOutput verifyRun() throws InterruptedException {
    List<DeliveredRange> ranges = List.of();
    try (ControlChannel channel = new ControlChannel(context)) {
      Map<Integer, AckDigest> acks = new HashMap<>();
      Map<Integer, BitSet> unknownSequences = new HashMap<>();
      for (Produced produced :
          channel.exchangeMessages("produced", sealProducers(), Produced.class)) {
        produced
            .acks()
            .forEach((partition, digest) -> acks.merge(partition, digest, AckDigest::plus));
        produced
            .unknownSequences()
            .forEach((producer, bytes) -> unknownSequences.put(producer, BitSet.valueOf(bytes)));
      }
      drainConsumers(acks);
      channel.exchangeMessages("drained", context.id().formatName(), String.class);
      ranges =
          channel.exchangeMessages("consumed", stopConsumers(), Consumed.class).stream()
              .flatMap(consumed -> consumed.ranges().stream())
              .toList();
      LongPredicate hasUnknownOutcome =
          id -> {
            BitSet sequences = unknownSequences.get(Payload.getProducer(id));
            return sequences != null && sequences.get(Payload.getSequence(id));
          };
      ReadBack.checkPartitions(
          context, new LogChecker(hasUnknownOutcome, context.findings()), acks, ranges);
    } catch (TimeoutException | IOException | KafkaException e) {
      addIncompleteReason(e.toString());
    }
    Map<Integer, List<DeliveredRange>> rangesByGroup =
        ranges.stream().collect(Collectors.groupingBy(DeliveredRange::group));
    for (MemberTask task : consumers) {
      task.recordLateFirstDeliveries(rangesByGroup.getOrDefault(task.getGroup(), List.of()));
    }
    return context.metrics().createOutput(context.id(), context.findings(), incompleteReasons);
  }

  /** Any thread may call this. */
  public Metrics.ProgressSample takeProgressSample() {
    return context.metrics().takeProgressSample();
  }

  @Override
  public void close() {
    requestConsumerStop();
    producers.forEach(ProducerTask::abort);
    // Only its own thread may close a consumer.
    startThreads();
  }

  /** A silent broker excuses retries only in its own partitions, so the report must know them. */
  private void recordGateways() throws InterruptedException {
    if (context.id().index() == 0
        && context.workload().getFaults().stream()
            .anyMatch(fault -> fault.action() == Fault.Action.SILENCE_BROKER)) {
      try (TopicAdmin admin = new TopicAdmin(context.clients())) {
        context.metrics().recordGatewayIndexes(admin.readGatewayIndexes());
      } catch (ExecutionException e) {
        addIncompleteReason("could not read the partitions' leaders: " + e.getCause());
      }
    }
  }

  private void createConsumers() {
    int memberCount = 0;
    for (int group = 0; group < context.topology().getGroupCount(); group++) {
      for (int member = 0; member < context.workload().getInt(Key.MEMBERS_PER_GROUP); member++) {
        if (Topology.getMemberRegion(group, member) == context.id().getRegionIndex()
            && memberCount++ % context.id().shardsPerRegion() == context.id().index()) {
          addConsumer(group, member);
        }
      }
    }
  }

  private void createProducers() {
    Workload workload = context.workload();
    double[][] ratesByRegion = new double[Workload.REGIONS.size()][];
    Arrays.setAll(ratesByRegion, context.topology()::computeProducerRates);
    WeightedSampler keySampler =
        WeightedSampler.createZipf(workload.getInt(Key.KEYS), workload.getDouble(Key.KEY_ZIPF));
    ValueGenerator values = ValueGenerator.create(workload);
    for (ProducerPlan plan : ProducerPlan.listPlans(workload)) {
      if (context.id().ownsIndex(plan.id())) {
        double[] topicRates = ratesByRegion[Topology.getProducerRegion(plan.role())];
        addProducer(
            new MessageSource(workload, clock, plan, topicRates, keySampler, values),
            isLight(plan.role(), workload.getInt(Key.PRODUCERS)));
      }
    }
  }

  /** The first producers and groups are Java's; consecutive ones cover the topics evenly. */
  private boolean isLight(int index, int count) {
    return !lightLoops.isEmpty()
        && index * 100L >= count * context.workload().getLong(Key.LIGHT_JAVA_PERCENT);
  }

  private void addConsumer(int group, int member) {
    if (!isLight(group, context.topology().getGroupCount())) {
      consumers.add(new ConsumerTask(context, group));
      threads.add(createThread("consumer-" + group + "-" + member, consumers.getLast()));
    } else {
      ClientLoop loop = lightLoops.get(consumers.size() % lightLoops.size());
      consumers.add(new LightConsumerTask(context, group, member, loop));
      loop.addClient(consumers.getLast());
    }
  }

  private void addProducer(MessageSource source, boolean isLight) {
    if (!isLight) {
      producers.add(new ProducerTask(context, source, context.clients().createLoadProducer()));
      threads.add(
          createThread("producer-" + source.getProducerId(), producers.getLast()::runOnThread));
    } else {
      ClientLoop loop = lightLoops.get(producers.size() % lightLoops.size());
      LightProducer producer =
          new LightProducer(loop, () -> context.metrics().recordBatchAck(clock.getMicros()));
      producers.add(new ProducerTask(context, source, producer));
      loop.addClient(producers.getLast().createLoopStep(producer));
    }
  }

  private Produced sealProducers() {
    Map<Integer, byte[]> unknownSequences = new TreeMap<>();
    producers.forEach(
        task -> unknownSequences.put(task.getProducerId(), task.sealUnknownSequences()));
    return new Produced(context.acks(), unknownSequences);
  }

  private void drainConsumers(Map<Integer, AckDigest> acks) throws InterruptedException {
    consumers.forEach(task -> task.setFinalAcks(acks));
    long deadlineMicros = clock.getMicros() + context.workload().getMicros(Key.DRAIN_TIMEOUT_S);
    while (!consumers.stream().allMatch(MemberTask::isCaughtUp)) {
      if (clock.getMicros() > deadlineMicros) {
        addIncompleteReason("consumers did not reach the final offsets within drain.timeout.s");
        return;
      }
      Thread.sleep(100);
    }
  }

  private Consumed stopConsumers() throws InterruptedException {
    requestConsumerStop();
    joinThreads(clock.getMicros() + JOIN_MARGIN_MICROS);
    return new Consumed(consumers.stream().flatMap(task -> task.listRanges().stream()).toList());
  }

  private void requestConsumerStop() {
    if (commitMonitor != null) {
      commitMonitor.interrupt();
    }
    consumers.forEach(MemberTask::requestStop);
    lightLoops.forEach(ClientLoop::requestStop);
  }

  private Thread createThread(String name, Runnable task) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .uncaughtExceptionHandler(
            (thread, error) -> addIncompleteReason("thread=" + name + " " + error))
        .unstarted(task);
  }

  private void startThreads() {
    threads.stream().filter(thread -> thread.getState() == Thread.State.NEW).forEach(Thread::start);
  }

  private void joinThreads(long deadlineMicros) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join(clock.getTimeUntil(deadlineMicros));
    }
  }

  private void addIncompleteReason(String reason) {
    incompleteReasons.add(context.id().formatName() + " " + reason);
  }
}
