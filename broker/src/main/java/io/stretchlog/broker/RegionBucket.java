package io.stretchlog.broker;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.RemoteStorageConfig;
import io.stretchlog.partition.remote.RemoteStorage;
import io.stretchlog.s3.S3ObjectStore;
import io.stretchlog.storage.api.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client of a region's bucket, and the threads that encode and decode its objects. */
final class RegionBucket implements AutoCloseable {
  /** Two blocks fill a default fetch of 1 MiB, so it decodes no block that it cannot return. */
  private static final int BLOCK_BYTES = 480 << 10;

  private static final int RANGE_BYTES = 4 << 20;

  private final ClusterConfig config;
  private final RemoteStorageConfig bucket;
  private final S3ObjectStore store;
  private final ExecutorService codecExecutor =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8),
          Thread.ofPlatform().name("object-codec-", 0).daemon().factory());

  private RegionBucket(ClusterConfig config, String region, RemoteStorageConfig bucket) {
    this.config = config;
    this.bucket = bucket;
    store = new S3ObjectStore(bucket, bucket.formatKeyPrefix(config.getClusterId(), region));
  }

  /** Returns null if {@code region} has no bucket. Sends no request. */
  static @Nullable RegionBucket open(ClusterConfig config, String region) {
    RemoteStorageConfig bucket = config.getRegion(region).remoteStorage();
    return bucket == null ? null : new RegionBucket(config, region, bucket);
  }

  S3ObjectStore getStore() {
    return store;
  }

  RemoteStorage createStorage(Path dataDirectory, Supplier<MetadataImage> metadata)
      throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new RemoteStorage(
        store,
        codecExecutor,
        config.getIdentity().getInstanceId(),
        metadata,
        new RemoteStorage.Limits(
            (int) Math.min(bucket.resolveObjectBytes(), heapBytes / 32),
            BLOCK_BYTES,
            RANGE_BYTES,
            heapBytes / 16,
            Math.max(
                Files.getFileStore(dataDirectory).getTotalSpace() / 5,
                2 * StorageConfig.DEFAULT.minFreeBytes()),
            bucket.resolveAuditIntervalMillis()));
  }

  @Override
  public void close() {
    store.close();
    codecExecutor.shutdownNow();
  }
}
