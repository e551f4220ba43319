package io.stretchlog.partition.remote;

import io.stretchlog.storage.remote.StoreResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads ranges of objects, merges concurrent reads of one, and keeps the recently used ones. */
final class RangeCache {
  /** The memory of an entry apart from its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  /** The {@code length} bytes from {@code position} of the object with {@code key}. */
  record Range(String key, int position, int length) {
    int getEndPosition() {
      return position + length;
    }
  }

  private final Bucket bucket;
  private final long maxBytes;
  private final SequencedMap<Range, byte[]> contents = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Range, List<Consumer<StoreResult<byte[]>>>> runningReads = new HashMap<>();

  /** The keys of both maps. */
  private final NavigableSet<Range> ranges =
      new TreeSet<>(
          Comparator.comparing(Range::key)
              .thenComparingInt(Range::position)
              .thenComparingInt(Range::length));

  private long sizeBytes;
  private long readBytes;

  RangeCache(Bucket bucket, long maxBytes) {
    this.bucket = bucket;
    this.maxBytes = maxBytes;
  }

  /** May run {@code callback} inside the call. */
  void readRange(Range range, Consumer<StoreResult<byte[]>> callback) {
    byte[] content = contents.get(range);
    if (content != null) {
      callback.accept(StoreResult.createSuccess(content));
      return;
    }
    List<Consumer<StoreResult<byte[]>>> callbacks =
        runningReads.computeIfAbsent(range, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      ranges.add(range);
      readUncached(
          range,
          result -> {
            runningReads.remove(range);
            if (result.isSuccess()) {
              addRange(range, result.getValue());
            } else {
              ranges.remove(range);
            }
            callbacks.forEach(waiting -> waiting.accept(result));
          });
    }
  }

  /** Reads from the bucket, by a request that starts in this call. */
  void readUncached(Range range, Consumer<StoreResult<byte[]>> callback) {
    removeRange(range);
    bucket.<byte[]>sendRequest(
        Bucket.Operation.READ,
        (store, onResult) ->
            store.readRange(range.key(), range.position(), range.length(), onResult),
        result -> {
          readBytes += result.isSuccess() ? result.getValue().length : 0;
          callback.accept(result);
        });
  }

  /** Returns a range that is cached or being read, and has the byte at {@code position}. */
  @Nullable Range findRange(String key, int position) {
    Range range = ranges.floor(new Range(key, position, Integer.MAX_VALUE));
    return range != null && range.key().equals(key) && position < range.getEndPosition()
        ? range
        : null;
  }

  int getRunningCount() {
    return runningReads.size();
  }

  long getReadBytes() {
    return readBytes;
  }

  private void addRange(Range range, byte[] content) {
    contents.put(range, content);
    sizeBytes += content.length + ENTRY_OVERHEAD_BYTES;
    while (sizeBytes > maxBytes) {
      removeRange(contents.firstEntry().getKey());
    }
  }

  private void removeRange(Range range) {
    byte[] content = contents.remove(range);
    if (content != null) {
      ranges.remove(range);
      sizeBytes -= content.length + ENTRY_OVERHEAD_BYTES;
    }
  }
}
