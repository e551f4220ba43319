package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.TransportConfigs;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.rollback.RollbackCheck;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.DirectoryOrigin;
import io.stretchlog.storage.NativeLibraries;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageThreads;
import io.stretchlog.storage.api.Compression;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.FileSystemDisk;
import io.stretchlog.transport.CompressionStats;
import io.stretchlog.transport.Transport;
import io.stretchlog.transport.netty.NettyEventLoop;
import io.stretchlog.transport.netty.NettyTransport;
import io.stretchlog.transport.tls.ReloadingSslContext.Expiry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real disk, threads and peer sockets of a broker or controller process, and its fatal error.
 * The blocking methods must not be called on the event loop.
 */
public final class NodeRuntime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  private static final long PROGRESS_INTERVAL_MILLIS = 100;

  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final StorageThreads storageThreads = new StorageThreads();
  private final ClusterConfig config;
  private final Disk disk;
  private final NettyEventLoop loop;
  private final OwnerLoops ownerLoops;
  private final Storage storage;
  private final RollbackCheck rollbackCheck;
  private final NettyTransport transport;

  private NodeRuntime(
      ClusterConfig config, int nodeId, int replicaLoopCount, List<Consumer<Path>> libraryLoaders)
      throws IOException {
    this.config = config;
    disk = new FileSystemDisk(config.getNode(nodeId).dataDirectory());
    SecureRandom random = new SecureRandom();
    DataDirectory.initialize(
        disk, config.getClusterId(), nodeId, config.getRegionOf(nodeId), random);
    Tuning tuning = config.getTuning(config.getRegionOf(nodeId));
    loop =
        NettyEventLoop.startPaced(
            "core-" + nodeId,
            tuning.get(Settings.TRANSPORT_POLL_INTERVAL_MICROS) * 1000L,
            tuning.get(Settings.TRANSPORT_DEFER_COMPLETIONS),
            this::fail);
    try {
      ownerLoops =
          OwnerLoops.startReplicaLoops(loop, BrokerAgent.createLoopTable(disk, replicaLoopCount));
      storage =
          Storage.open(
              disk,
              StorageConfig.createForHeap(Runtime.getRuntime().maxMemory()),
              storageThreads.getExecutors(loop).withWalFlush(loop::executeAfterGuests),
              ownerLoops.createStorageLoops(),
              System::nanoTime,
              random);
      boolean hasCodec =
          NativeLibraries.loadAll(
              Stream.<Consumer<Path>>concat(
                      Stream.of(Compression::loadLibrary), libraryLoaders.stream())
                  .toList(),
              Path.of(System.getProperty("java.io.tmpdir")),
              config.getNode(nodeId).dataDirectory(),
              storage);
      storage.setCompressionEnabled(
          hasCodec && !tuning.get(Settings.STORAGE_COMPRESSION).equals("none"));
      DirectoryOrigin origin = new DirectoryOrigin(config.getNode(nodeId).dataDirectory(), disk);
      rollbackCheck =
          new RollbackCheck(
              disk,
              storage.getIdentity().diskId(),
              storage.getRecovery().endPosition(),
              System.getenv());
      rollbackCheck.recordBoot(origin);
      if (origin.detectCopy()) {
        storage.markAsCopy(origin::recordAsOriginal);
      }
      transport =
          NettyTransport.bind(
              loop, TransportConfigs.create(config, nodeId, storage.getIdentity().diskId()));
    } catch (IOException | RuntimeException e) {
      stopThreads();
      throw e;
    }
  }

  /** Recovers the data directory, formatting it if it is empty, and binds the peer port. */
  public static NodeRuntime open(ClusterConfig config, int nodeId) throws IOException {
    return open(config, nodeId, 0, List.of());
  }

  /**
   * Also starts replica loops, whose state {@link #constructOnLoop} must create. Each of {@code
   * libraryLoaders} gets a directory to which it can extract a native library.
   */
  public static NodeRuntime open(
      ClusterConfig config, int nodeId, int replicaLoopCount, List<Consumer<Path>> libraryLoaders)
      throws IOException {
    return new NodeRuntime(config, nodeId, replicaLoopCount, libraryLoaders);
  }

  public OwnerLoops getOwnerLoops() {
    return ownerLoops;
  }

  public NettyEventLoop getLoop() {
    return loop;
  }

  public Transport getTransport() {
    return transport.getTransport();
  }

  /** Returns null without peer TLS. Thread-safe. */
  public @Nullable Expiry getCertificateExpiry() {
    return transport.getCertificateExpiry();
  }

  public Storage getStorage() {
    return storage;
  }

  /** Returns an executor for CPU-bound work that must stay off the loop. */
  public Executor getWorker() {
    return storageThreads.getExecutors(loop).read();
  }

  /**
   * Fails unless the directory, which holds {@code storedImage}, belongs to the configured cluster
   * instance. Call it before {@link #startTransport}.
   */
  public void bindDirectory(MetadataImage storedImage) throws IOException {
    ClusterBinding.bindDirectory(
        disk,
        storedImage.getNodes().stream().map(Node::peerAddress).toList(),
        config,
        storage.getIdentity().nodeId());
  }

  /** Starts dialing and accepting peers. Call it after every service has its handler. */
  public void startTransport() {
    transport.start();
    loop.execute(this::publishProgress);
  }

  public CompressionStats getCompressionStats() {
    return transport.getCompressionStats();
  }

  private void publishProgress() {
    rollbackCheck.updateWalPosition(storage.getWal().getDurablePosition());
    loop.scheduleAligned(PROGRESS_INTERVAL_MILLIS, this::publishProgress);
  }

  /** Adds the disk's progress, which the Kubernetes operator stores. Called on the loop. */
  public void extendReport(Wire.NodeReport.Builder report) {
    report.putAllCounters(rollbackCheck.getProgress().toCounters());
  }

  /** Runs {@code task} on the loop and returns its result. Its failure is fatal to the node. */
  public <T> T callOnLoop(Callable<T> task) throws IOException {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> {
      try {
        result.complete(task.call());
      } catch (Exception e) {
        loop.reportFatalError(e);
      }
    });
    return awaitResult(result);
  }

  /** Like {@link #callOnLoop}, before the replica loops run their first task. */
  public <T> T constructOnLoop(Callable<T> task) throws IOException {
    return callOnLoop(() -> loop.callBeforeChildLoops(task));
  }

  /** Runs {@code operation} on the loop, and waits until it has run its argument. */
  public void awaitOnLoop(Consumer<Runnable> operation) throws IOException {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.execute(() -> operation.accept(() -> result.complete(true)));
    awaitResult(result);
  }

  private <T> T awaitResult(CompletableFuture<T> result) throws IOException {
    try {
      CompletableFuture.anyOf(result, termination).join();
    } catch (CompletionException e) {
      throw convertFailure(e);
    }
    if (!result.isDone()) {
      throw new IOException("the node has stopped");
    }
    return result.join();
  }

  /** Records a fatal error, which ends {@link #awaitTermination}. May be called on any thread. */
  public void fail(Throwable error) {
    if (!termination.completeExceptionally(error)) {
      LOG.debug("Error after the node had stopped", error);
    } else if (loop.inEventLoop()) {
      loop.reportFatalError(error);
    } else {
      loop.execute(() -> loop.reportFatalError(error));
    }
  }

  /**
   * Waits for {@link #close}.
   *
   * @throws IOException as soon as the node has failed; the process must then exit
   */
  public void awaitTermination() throws IOException {
    try {
      termination.join();
    } catch (CompletionException e) {
      throw convertFailure(e);
    }
  }

  public boolean isTerminated() {
    return termination.isDone();
  }

  private static IOException convertFailure(CompletionException failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return cause instanceof IOException ioException ? ioException : new IOException(cause);
  }

  /** Releases the sockets and threads. Close the node's storage first, unless it has failed. */
  @Override
  public void close() {
    transport.close();
    stopThreads();
    termination.complete(null);
  }

  private void stopThreads() {
    loop.close();
    storageThreads.close();
  }
}
