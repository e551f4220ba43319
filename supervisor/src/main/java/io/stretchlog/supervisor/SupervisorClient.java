package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.supervisor.process.ProcessTag;
import io.stretchlog.supervisor.process.Processes;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Observes and controls a supervisor on this machine through its data directory, so the directory's
 * permissions decide who may do so.
 */
public final class SupervisorClient {
  /** The request id of the tasks that churn creates. */
  public static final String CHURN_REQUEST = "churn";

  private static final Duration ACCEPT_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterConfig config;
  private final SupervisorFiles files;

  public SupervisorClient(ClusterConfig config, String region) throws IOException {
    this.config = config;
    files = SupervisorFiles.open(config, region);
  }

  /** Returns whether a supervisor holds the directory's lock. */
  public boolean isRunning() throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            files.getLockFile(),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (OverlappingFileLockException e) {
      return true;
    }
  }

  /** Makes a running supervisor stop its remaining nodes and exit. The next one is unaffected. */
  public void announceClusterStop() throws IOException {
    Files.write(files.getClusterStopFile(), new byte[0]);
  }

  public SupervisorState readState() throws IOException {
    return files.readState();
  }

  /** Returns the region with the brokers that the supervisor has added, moved or removed. */
  public RegionConfig readRegion() throws IOException {
    return readState().applyTo(config, files.region()).getRegion(files.region());
  }

  public ProcessTag getNodeTag(int nodeId) {
    return files.getNodeTag(nodeId);
  }

  /** Returns the node's process, unless it may still be starting and so may only seem to hang. */
  public Optional<ProcessHandle> findStartedProcess(int nodeId) {
    Instant latestStart = Instant.now().minusNanos(NodeProcesses.START_TIMEOUT_NS);
    return Optional.ofNullable(ProcessTag.findAll().get(getNodeTag(nodeId)))
        .filter(process ->
            Processes.isPaused(process)
                || process.info().startInstant().filter(latestStart::isAfter).isPresent());
  }

  public boolean isNodeTag(ProcessTag tag) {
    return tag.scope().equals(files.scope());
  }

  public Path getLogFile(NodeConfig node) {
    return files.getLogFile(node);
  }

  public Path getLogDirectory() {
    return files.getLogDirectory();
  }

  /** Returns the tasks that the request {@code requestId} created. */
  public List<Task> readTasks(String requestId) throws IOException {
    return readState().getTasks().stream()
        .filter(task -> task.requestId().equals(requestId))
        .toList();
  }

  /** Returns the request's id once the supervisor has persisted it, or throws its refusal. */
  public String send(Request request) throws IOException, InterruptedException {
    String requestId =
        System.currentTimeMillis()
            + "-"
            + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    Path file = files.getRequestDirectory().resolve(requestId + ".json");
    StateFiles.writeJson(file, request);
    try {
      long deadlineNs = System.nanoTime() + ACCEPT_TIMEOUT.toNanos();
      while (System.nanoTime() - deadlineNs < 0) {
        String error = readState().requestResults.get(requestId);
        if (error != null && !error.isEmpty()) {
          throw new IOException(error);
        } else if (error != null) {
          return requestId;
        }
        Thread.sleep(20);
      }
      throw new IOException(
          "the supervisor of region "
              + files.region()
              + " did not answer within "
              + ACCEPT_TIMEOUT.toSeconds()
              + " s: check that it runs, with data_directory "
              + files.directory());
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
