package io.stretchlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.partition.remote.BucketOwner;
import io.stretchlog.storage.remote.ObjectStore;
import io.stretchlog.storage.remote.ObjectStore.VersionedObject;
import io.stretchlog.storage.remote.StoreResult;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Tests a region's bucket, and makes a cluster its owner. Blocks. */
public final class BucketClaim {
  private static final byte[] PROBE_CONTENT = "0123456789".getBytes(UTF_8);

  /** Brokers advance the owner record concurrently. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final ObjectStore store;
  private final RandomGenerator random = new SecureRandom();

  private BucketClaim(ObjectStore store) {
    this.store = store;
  }

  /**
   * Returns false, and changes nothing, if the bucket has an owner and {@code replacesOwner} is
   * false.
   *
   * @throws IOException if the bucket has an owner with another instance id, refuses a request, or
   *     lacks a feature that brokers need
   */
  public static boolean claimBucket(ClusterConfig config, String region, boolean replacesOwner)
      throws IOException {
    try (RegionBucket bucket = openBucket(config, region)) {
      return new BucketClaim(bucket.getStore())
          .writeOwner(config.getIdentity().getInstanceId(), replacesOwner);
    }
  }

  /**
   * Lets the current owner delete objects from before its start. Returns false, and changes
   * nothing, unless the bucket holds this cluster's deletions.
   */
  public static boolean releaseDeletions(ClusterConfig config, String region) throws IOException {
    try (RegionBucket bucket = openBucket(config, region)) {
      return new BucketClaim(bucket.getStore()).removeHold(config.getIdentity().getInstanceId());
    }
  }

  /** Creates the bucket of a test server, unless it exists. */
  public static void createBucket(ClusterConfig config, String region) throws IOException {
    try (RegionBucket bucket = openBucket(config, region)) {
      new BucketClaim(bucket.getStore()).awaitValue(bucket.getStore()::createBucket);
    }
  }

  private static RegionBucket openBucket(ClusterConfig config, String region) {
    RegionBucket bucket = RegionBucket.open(config, region);
    if (bucket == null) {
      throw new ConfigException("regions." + region + " has no remote_storage section");
    }
    return bucket;
  }

  private boolean writeOwner(String instanceId, boolean replacesOwner) throws IOException {
    StoreResult<VersionedObject> owner =
        awaitResult(done -> store.readObject(BucketOwner.KEY, done));
    boolean hasOwner = owner.status() != StoreResult.Status.MISSING_KEY;
    if (hasOwner) {
      BucketOwner current = BucketOwner.parse(getValue(owner).content());
      if (current != null && !current.instanceId().equals(instanceId)) {
        throw new IOException(
            "%s belongs to the cluster with instance id '%s', and this one has '%s'. A copy needs its own bucket or prefix. If that cluster is gone for good, delete the object '%s' there, and claim again"
                .formatted(store, current.instanceId(), instanceId, BucketOwner.KEY));
      }
      if (!replacesOwner) {
        return false;
      }
    }
    testFeatures();
    byte[] content = BucketOwner.createClaim(random.nextLong(), instanceId).encode();
    // A previous owner's brokers write only conditionally, so they cannot undo a replacement.
    this.<String>awaitValue(done -> {
      if (hasOwner) {
        store.writeObject(BucketOwner.KEY, List.of(content), done);
      } else {
        store.replaceObject(BucketOwner.KEY, content, null, done);
      }
    });
    return true;
  }

  private boolean removeHold(String instanceId) throws IOException {
    StoreResult<String> result;
    int attemptCount = 0;
    do {
      VersionedObject record = awaitValue(done -> store.readObject(BucketOwner.KEY, done));
      BucketOwner owner = BucketOwner.parse(record.content());
      if (owner == null || !owner.holdsDeletions() || !owner.instanceId().equals(instanceId)) {
        return false;
      }
      byte[] content = owner.releaseDeletions(random.nextLong()).encode();
      result =
          awaitResult(
              done -> store.replaceObject(BucketOwner.KEY, content, record.version(), done));
    } while (result.status() == StoreResult.Status.CONFLICT && ++attemptCount < MAX_ATTEMPT_COUNT);
    getValue(result);
    return true;
  }

  private void testFeatures() throws IOException {
    String key = "probe-" + Long.toHexString(random.nextLong());
    String version = awaitValue(done -> store.replaceObject(key, new byte[1], null, done));
    try {
      this.<String>awaitValue(done -> store.replaceObject(key, PROBE_CONTENT, version, done));
      requireFeature("If-None-Match", isConflict(key, null));
      requireFeature("If-Match", isConflict(key, version));
      byte[] range = awaitValue(done -> store.readRange(key, 2, 3, done));
      requireFeature("range reads", Arrays.equals(range, Arrays.copyOfRange(PROBE_CONTENT, 2, 5)));
      List<ObjectStore.ListedObject> listing = awaitValue(done -> store.listObjects(key, 1, done));
      requireFeature("consistent listings", listing.size() == 1);
    } finally {
      this.<Integer>awaitValue(done -> store.deleteObjects(List.of(key), done));
    }
  }

  private boolean isConflict(String key, @Nullable String version) throws IOException {
    StoreResult<String> result =
        awaitResult(done -> store.replaceObject(key, PROBE_CONTENT, version, done));
    if (result.status() != StoreResult.Status.CONFLICT) {
      getValue(result);
    }
    return !result.isSuccess();
  }

  private void requireFeature(String name, boolean isSupported) throws IOException {
    if (!isSupported) {
      throw new IOException(store + " does not support " + name);
    }
  }

  private <T> T awaitValue(Consumer<Consumer<StoreResult<T>>> request) throws IOException {
    return getValue(awaitResult(request));
  }

  private <T> T getValue(StoreResult<T> result) throws IOException {
    if (!result.isSuccess()) {
      throw new IOException(store + ": " + result.message());
    }
    return result.getValue();
  }

  private static <T> StoreResult<T> awaitResult(Consumer<Consumer<StoreResult<T>>> request) {
    CompletableFuture<StoreResult<T>> result = new CompletableFuture<>();
    request.accept(result::complete);
    return result.join();
  }
}
