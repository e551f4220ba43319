package io.stretchlog.supervisor;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.supervisor.process.JavaLauncher;
import io.stretchlog.supervisor.process.LogFiles;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One region's scheduler. It runs the region's nodes on its own machine and knows nothing of the
 * other regions' schedulers. Nodes keep running when it ends, and its successor adopts them.
 */
public final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration PROCESS_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration BUSY_PERMIT_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_PERMIT_POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration LOG_ROTATION_INTERVAL = Duration.ofSeconds(10);

  private interface Step {
    void run() throws IOException;
  }

  private final FileChannel lock;
  private final StateStore store;
  private final AdminClient controller;
  private final List<Thread> threads;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** {@code nodeMainClass} receives {@code run broker|controller --config FILE --id ID}. */
  Supervisor(Path configFile, String region, String nodeMainClass) throws IOException {
    ClusterConfig config = ConfigFile.read(configFile);
    SupervisorFiles files = SupervisorFiles.open(config, region);
    lock = StateFiles.lock(files.getLockFile(), "another supervisor uses " + files.directory());
    Files.deleteIfExists(files.getClusterStopFile());
    store = new StateStore(files, configFile);
    controller = AdminClient.createForScheduler(config, region);
    NodeProcesses processes = new NodeProcesses(files, store, controller, nodeMainClass);
    RequestInbox inbox = new RequestInbox(files, store);
    TaskRunner tasks = new TaskRunner(region, store, processes, controller);
    threads =
        List.of(
            startLoop(
                "supervisor-processes",
                () -> PROCESS_POLL_INTERVAL,
                List.of(
                    () -> checkDirectoryExists(files),
                    store::reloadConfig,
                    inbox::applyPendingRequests,
                    () -> reconcileProcesses(files, processes))),
            startLoop(
                "supervisor-permits", this::getPermitPollInterval, List.of(tasks::advanceTasks)),
            startLoop(
                "supervisor-logs",
                () -> LOG_ROTATION_INTERVAL,
                List.of(() -> LogFiles.rotateDirectory(files.getLogDirectory()))));
  }

  public static Supervisor start(Path configFile, String region) throws IOException {
    return new Supervisor(configFile, region, JavaLauncher.CLI_MAIN_CLASS);
  }

  /** Blocks until {@link #close} or a stop of the cluster, or throws the supervisor's failure. */
  public void awaitTermination() throws ExecutionException, InterruptedException {
    termination.get();
  }

  /** Stops supervising. The nodes keep running. */
  @Override
  public void close() throws IOException {
    termination.complete(null);
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    controller.close();
    lock.close();
    LOG.info("The supervisor has stopped; running nodes are unaffected");
  }

  private void reconcileProcesses(SupervisorFiles files, NodeProcesses processes) {
    if (!Files.exists(files.getClusterStopFile())) {
      processes.reconcile();
    } else if (processes.stopAllNodes()) {
      LOG.info("The supervisor exits, because an operator has stopped the whole cluster");
      termination.complete(null);
    }
  }

  /** Without its state, a supervisor would start removed brokers and forget its open permits. */
  private static void checkDirectoryExists(SupervisorFiles files) {
    if (Files.notExists(files.getLockFile())) {
      throw new IllegalStateException("the data directory " + files.directory() + " was deleted");
    }
  }

  private Duration getPermitPollInterval() {
    return store.getState().getOpenTasks().isEmpty()
        ? IDLE_PERMIT_POLL_INTERVAL
        : BUSY_PERMIT_POLL_INTERVAL;
  }

  private Thread startLoop(String name, Supplier<Duration> interval, List<Step> steps) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((thread, error) -> termination.completeExceptionally(error))
        .start(() -> {
          try {
            while (!termination.isDone()) {
              steps.forEach(this::runStep);
              Thread.sleep(interval.get());
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** A full disk, for example, must not keep crashed nodes from being restarted. */
  private void runStep(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      if (!termination.isDone()) {
        LOG.error("Will retry after {}", e.toString());
      }
    }
  }
}
