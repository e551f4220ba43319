package io.stretchlog.bench;

import io.stretchlog.bench.check.AppliedFault;
import io.stretchlog.bench.check.GroupProgress;
import io.stretchlog.bench.load.Clients;
import io.stretchlog.bench.load.LoadShard;
import io.stretchlog.bench.load.RunClock;
import io.stretchlog.bench.load.ShardId;
import io.stretchlog.bench.load.ShardOutput;
import io.stretchlog.bench.load.TopicAdmin;
import io.stretchlog.bench.load.ValueGenerator;
import io.stretchlog.bench.report.Report;
import io.stretchlog.bench.report.RunRecord;
import io.stretchlog.bench.workload.Fault;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Runs a workload against a target, with the clients of all three regions in this JVM. An interrupt
 * stops the clients and ends the run.
 *
 * <pre>{@code
 * Report report = new Benchmark(Workload.parseText(text), new LocalTarget(cluster)).runWorkload();
 * assertThat(report.hasPassed()).as("%s", report.formatLines()).isTrue();
 * }</pre>
 */
public final class Benchmark {
  /** Lets the clients fetch metadata before their first message is due. */
  private static final long START_DELAY_MILLIS = 1000;

  private final Workload workload;
  private final Target target;
  private final List<Future<?>> tasks = new ArrayList<>();

  private Consumer<String> progressOutput = line -> {};
  private boolean keepsTopics;

  /** Unless the workload sets {@code name.prefix}, the topics and groups get unique names. */
  public Benchmark(Workload workload, Target target) {
    this.workload =
        workload.isSet(Key.NAME_PREFIX)
            ? workload
            : workload.withValues(
                Map.of(
                    Key.NAME_PREFIX.toString(),
                    "load-" + Long.toString(System.currentTimeMillis(), 36)));
    this.target = target;
    // Refuses an unusable values.file before any topic is created.
    ValueGenerator.create(workload);
  }

  /** {@code output} receives lines of text from several threads. */
  public Benchmark setProgressOutput(Consumer<String> output) {
    progressOutput = output;
    return this;
  }

  /** By default, a run that passes deletes its topics. */
  public Benchmark setKeepTopics(boolean keepsTopics) {
    this.keepsTopics = keepsTopics;
    return this;
  }

  public Report runWorkload() throws IOException, InterruptedException {
    target.prepareRun(workload);
    String region = Workload.REGIONS.getFirst();
    Clients clients = new Clients(workload, region, () -> getBootstrapServers(region));
    progressOutput.accept(
        "Creating "
            + new Topology(workload).getPartitionCount()
            + " partitions in topics "
            + workload.getString(Key.NAME_PREFIX)
            + "-*...");
    try (TopicAdmin admin = new TopicAdmin(clients)) {
      admin.createTopics();
    }
    Report report;
    try {
      report = measureAndVerify();
    } finally {
      tasks.forEach(task -> task.cancel(true));
    }
    if (report.hasPassed() && !keepsTopics) {
      try (TopicAdmin admin = new TopicAdmin(clients)) {
        admin.deleteTopics();
      } catch (IOException e) {
        progressOutput.accept("warning: " + e.getMessage());
      }
    }
    return report;
  }

  private Report measureAndVerify() throws IOException, InterruptedException {
    RunClock clock = new RunClock(workload, System.currentTimeMillis());
    List<LoadShard> shards = createShards(clock);
    clock.setStartEpochMs(System.currentTimeMillis() + START_DELAY_MILLIS);
    List<Future<ShardOutput>> shardTasks =
        shards.stream().map(shard -> startTask("shard", () -> runShard(shard))).toList();
    ProgressPrinter printer = new ProgressPrinter(clock, progressOutput);
    startTask(
        "progress",
        () -> {
          printer.printRows(shards);
          return true;
        });
    WindowObserver observer = new WindowObserver(target, clock);
    Future<WindowObserver.Usage> usageTask = startTask("usage", observer::measureUsage);
    Future<Map<String, Long>> counterTask = startTask("counters", observer::measureServerCounters);
    List<AppliedFault> faults;
    WindowObserver.Usage usage;
    try {
      faults = applyFaults(clock, printer, shardTasks);
      usage = awaitResult(usageTask);
    } finally {
      target.removeFaults();
    }
    printer.printEvent("Draining the consumers and reading the log back...");
    List<ShardOutput> outputs = new ArrayList<>();
    for (Future<ShardOutput> task : shardTasks) {
      outputs.add(awaitResult(task));
    }
    ResourceSampler resources = usage.resources();
    return Report.buildReport(
        workload,
        outputs,
        new RunRecord(
            target.getSystemName(),
            target.describeRun(),
            faults,
            resources.computeCores(),
            resources.getPeakRssGib(),
            resources.computeMachineLoad(),
            usage.wanBytes(),
            awaitResult(counterTask)));
  }

  private String getBootstrapServers(String region) {
    try {
      return target.getBootstrapServers(region);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<LoadShard> createShards(RunClock clock) {
    GroupProgress groupProgress = new GroupProgress(workload);
    List<LoadShard> shards = new ArrayList<>();
    for (String region : Workload.REGIONS) {
      shards.add(
          new LoadShard(
              workload,
              new ShardId(region, 0, 1),
              () -> getBootstrapServers(region),
              clock,
              groupProgress));
    }
    try {
      shards.forEach(LoadShard::createClients);
    } catch (RuntimeException e) {
      shards.forEach(LoadShard::close);
      throw e;
    }
    return shards;
  }

  /** Returns at the end of the measured window. */
  private List<AppliedFault> applyFaults(
      RunClock clock, ProgressPrinter printer, List<Future<ShardOutput>> shardTasks)
      throws IOException, InterruptedException {
    List<AppliedFault> applied = new ArrayList<>();
    for (Fault fault : workload.getFaults()) {
      waitUntil(clock, clock.getWindowStartMicros() + Math.round(fault.second() * 1e6), shardTasks);
      printer.printEvent(">>> " + fault.formatAction());
      long startEpochMs = clock.toEpochMs(clock.getMicros());
      target.applyFault(fault);
      applied.add(
          new AppliedFault(
              fault.action(),
              fault.arguments(),
              startEpochMs,
              clock.toEpochMs(clock.getMicros()) + 1));
    }
    waitUntil(clock, clock.getWindowEndMicros(), shardTasks);
    return applied;
  }

  /** Sleeps until {@code micros}, and throws as soon as a shard has failed. */
  private static void waitUntil(RunClock clock, long micros, List<Future<ShardOutput>> shardTasks)
      throws IOException, InterruptedException {
    while (clock.getMicros() < micros) {
      clock.sleepUntil(Math.min(micros, clock.getMicros() + 500_000));
      for (Future<ShardOutput> task : shardTasks) {
        if (task.isDone()) {
          awaitResult(task);
        }
      }
    }
  }

  private static ShardOutput runShard(LoadShard shard) throws InterruptedException {
    try (shard) {
      shard.generateLoad();
      return shard.verifyRun();
    }
  }

  private <T> Future<T> startTask(String name, Callable<T> callable) {
    FutureTask<T> task = new FutureTask<>(callable);
    tasks.add(task);
    Thread.ofPlatform().daemon().name("bench-" + name).start(task);
    return task;
  }

  private static <T> T awaitResult(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(
          "the run failed: "
              + cause
              + (cause.getCause() == null ? "" : ": " + cause.getCause().getMessage()),
          e);
    }
  }
}
