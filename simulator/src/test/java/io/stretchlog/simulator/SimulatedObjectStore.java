package io.stretchlog.simulator;

import io.stretchlog.partition.remote.BucketOwner;
import io.stretchlog.storage.remote.ObjectStore;
import io.stretchlog.storage.remote.StoreResult;
import io.stretchlog.storage.remote.StoreResult.Status;
import io.stretchlog.transport.SimulatedScheduler;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A bucket on the simulated clock. A request takes effect between its start and its response. */
final class SimulatedObjectStore implements ObjectStore {
  static final long TIMEOUT_MILLIS = 5_000;

  /** What happens to a request. */
  enum Fault {
    NONE,
    /** It fails at once, without an effect. */
    REFUSAL,
    /** It times out, without an effect. */
    TIMEOUT,
    /** It times out, and takes effect at {@link #releaseDelayedRequests}. */
    DELAY
  }

  /** By key. Tests may change it. */
  final TreeMap<String, byte[]> objects = new TreeMap<>();

  /** Receives a request as {@code GET key}, or with PUT, LIST or DELETE. */
  Function<String, Fault> faults = _ -> Fault.NONE;

  /** Delays each response further. */
  long latencyMillis;

  /** Changes the content of a range in transit. */
  UnaryOperator<byte[]> rangeFilter = UnaryOperator.identity();

  /** Every request so far, as {@link #faults} has received it. */
  final List<String> requests = new ArrayList<>();

  private final SimulatedScheduler scheduler;
  private final List<Runnable> delayedRequests = new ArrayList<>();

  SimulatedObjectStore(SimulatedScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** As {@code stretchlog remote-storage claim --replace-owner}. */
  void claimBucket(String instanceId) {
    objects.put(
        BucketOwner.KEY,
        BucketOwner.createClaim(scheduler.getRandom().nextLong(), instanceId).encode());
  }

  /** As {@code stretchlog remote-storage release-deletions}. */
  void releaseDeletions() {
    BucketOwner owner = BucketOwner.parse(objects.get(BucketOwner.KEY));
    objects.put(BucketOwner.KEY, owner.releaseDeletions(scheduler.getRandom().nextLong()).encode());
  }

  /** Returns the keys of the objects with records. */
  List<String> listDataKeys() {
    return objects.keySet().stream().filter(key -> key.endsWith(".v1")).toList();
  }

  void releaseDelayedRequests() {
    delayedRequests.forEach(Runnable::run);
    delayedRequests.clear();
  }

  @Override
  public void readRange(
      String key, long position, int length, Consumer<StoreResult<byte[]>> callback) {
    if (length <= 0) {
      throw new IllegalArgumentException("length=" + length + "; HTTP has no empty range");
    }
    submitRead(
        key,
        content ->
            rangeFilter.apply(
                Arrays.copyOfRange(
                    content,
                    (int) Math.min(position, content.length),
                    (int) Math.min(position + length, content.length))),
        callback);
  }

  @Override
  public void readObject(String key, Consumer<StoreResult<VersionedObject>> callback) {
    submitRead(key, content -> new VersionedObject(content, computeVersion(content)), callback);
  }

  private <T> void submitRead(
      String key, Function<byte[], T> read, Consumer<StoreResult<T>> callback) {
    submitRequest(
        "GET " + key,
        () ->
            objects.containsKey(key)
                ? StoreResult.createSuccess(read.apply(objects.get(key)))
                : StoreResult.createFailure(Status.MISSING_KEY, "NoSuchKey"),
        callback);
  }

  @Override
  public void writeObject(String key, List<byte[]> parts, Consumer<StoreResult<String>> callback) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    parts.forEach(content::writeBytes);
    submitRequest("PUT " + key, () -> putObject(key, content.toByteArray()), callback);
  }

  @Override
  public void replaceObject(
      String key, byte[] content, String expectedVersion, Consumer<StoreResult<String>> callback) {
    submitRequest(
        "PUT " + key,
        () ->
            Objects.equals(expectedVersion, computeVersion(objects.get(key)))
                ? putObject(key, content)
                : StoreResult.createFailure(Status.CONFLICT, "PreconditionFailed"),
        callback);
  }

  private StoreResult<String> putObject(String key, byte[] content) {
    objects.put(key, content);
    return StoreResult.createSuccess(computeVersion(content));
  }

  @Override
  public void listObjects(
      String prefix, int maxCount, Consumer<StoreResult<List<ListedObject>>> callback) {
    submitRequest(
        "LIST " + prefix,
        () ->
            StoreResult.createSuccess(
                objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
                    .limit(maxCount)
                    .map(object -> new ListedObject(object.getKey(), object.getValue().length))
                    .toList()),
        callback);
  }

  @Override
  public void listPrefixes(Consumer<StoreResult<List<String>>> callback) {
    submitRequest(
        "LIST /",
        () ->
            StoreResult.createSuccess(
                objects.keySet().stream()
                    .filter(key -> key.contains("/"))
                    .map(key -> key.substring(0, key.indexOf('/') + 1))
                    .distinct()
                    .toList()),
        callback);
  }

  @Override
  public void deleteObjects(List<String> keys, Consumer<StoreResult<Integer>> callback) {
    submitRequest(
        "DELETE " + keys.getFirst(),
        () -> {
          keys.forEach(objects::remove);
          return StoreResult.createSuccess(keys.size());
        },
        callback);
  }

  private <T> void submitRequest(
      String description, Supplier<StoreResult<T>> request, Consumer<StoreResult<T>> callback) {
    requests.add(description);
    Fault fault = faults.apply(description);
    if (fault == Fault.NONE) {
      scheduler.scheduleMillis(
          drawDelayMillis(),
          () -> {
            StoreResult<T> result = request.get();
            scheduler.scheduleMillis(
                latencyMillis + drawDelayMillis(), () -> callback.accept(result));
          });
      return;
    }
    if (fault == Fault.DELAY) {
      delayedRequests.add(request::get);
    }
    scheduler.scheduleMillis(
        fault == Fault.REFUSAL ? drawDelayMillis() : TIMEOUT_MILLIS,
        () -> callback.accept(StoreResult.createFailure(Status.UNAVAILABLE, fault.name())));
  }

  private long drawDelayMillis() {
    return scheduler.getRandom().nextLong(1, 20);
  }

  /** As an ETag, it depends only on the content. */
  private static String computeVersion(byte[] content) {
    return content == null ? null : Integer.toString(Arrays.hashCode(content));
  }
}
