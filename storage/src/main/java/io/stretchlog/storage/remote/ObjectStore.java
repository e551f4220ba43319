package io.stretchlog.storage.remote;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One region's objects. Keys are relative to the region's prefix in its bucket. Methods are
 * thread-safe and never block. Each callback runs once, within a bounded time, on any thread. The
 * caller bounds the number of its outstanding requests.
 */
public interface ObjectStore {
  /** An object in a listing. */
  record ListedObject(String key, long sizeBytes) {}

  /** A whole object, and the token for {@link #replaceObject}. */
  record VersionedObject(byte[] content, String version) {}

  /** Passes fewer than {@code length} bytes only if the object ends before that. */
  void readRange(String key, long position, int length, Consumer<StoreResult<byte[]>> callback);

  /** Reads a small object. It does not queue behind the requests for large ones. */
  void readObject(String key, Consumer<StoreResult<VersionedObject>> callback);

  /** Atomically stores the concatenation of {@code parts}, and passes the object's version. */
  void writeObject(String key, List<byte[]> parts, Consumer<StoreResult<String>> callback);

  /**
   * As {@link #writeObject} for a small object, if it has {@code expectedVersion}. Null expects no
   * object.
   */
  void replaceObject(
      String key,
      byte[] content,
      @Nullable String expectedVersion,
      Consumer<StoreResult<String>> callback);

  /**
   * Passes every object under {@code prefix} that exists throughout the call, but may stop once it
   * has {@code maxCount}.
   */
  void listObjects(String prefix, int maxCount, Consumer<StoreResult<List<ListedObject>>> callback);

  /** Passes the distinct prefixes of all keys up to and including their first {@code /}. */
  void listPrefixes(Consumer<StoreResult<List<String>>> callback);

  /** Deletes the objects that exist, and passes the number of keys. */
  void deleteObjects(List<String> keys, Consumer<StoreResult<Integer>> callback);
}
