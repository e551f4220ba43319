package io.stretchlog.partition.remote;

import io.stretchlog.partition.remote.RangeCache.Range;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.remote.ObjectIndex;
import io.stretchlog.storage.remote.ObjectIndex.Block;
import io.stretchlog.storage.remote.RemoteObject;
import io.stretchlog.storage.remote.StoreResult;
import io.stretchlog.storage.segment.BlockCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads batches from objects, for one loop, and decides when an object is lost. Callbacks may run
 * inside the call.
 */
final class ObjectReader {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectReader.class);

  private static final int MAX_WAITING_READ_COUNT = 16_384;

  /** An object of at most this fraction of the cache is small: it is requested whole. */
  private static final int SMALL_OBJECT_DIVISOR = 512;

  /** Why a read has no result. */
  enum Failure {
    /** Says nothing about the object. */
    UNAVAILABLE,
    /** The bucket has an owner record, but not the object. */
    MISSING,
    /** The bucket has an intact owner record, but the object has failed a checksum twice. */
    CORRUPT,
    /** The bucket has an owner record, but the requests for the object keep failing. */
    UNREADABLE
  }

  /**
   * An object, and the prefix of its partition's keys.
   *
   * @param onRequestFailure receives each range of it that the bucket was asked for in vain
   */
  record Location(String prefix, RemoteObject object, Consumer<Range> onRequestFailure) {
    String getKey() {
      return prefix + object.formatName();
    }
  }

  /** Verifies and decodes the bytes of a range. Runs off the loop. */
  private interface Decoder<T> {
    T decodeBytes(byte[] bytes) throws IOException;
  }

  private final Bucket bucket;
  private final RangeCache cache;
  private final RangePlanner planner;
  private final JobQueue reads;
  private final int maxRunningCount;
  private final long maxSmallObjectBytes;

  /** Each running read holds one range and its result. */
  ObjectReader(Bucket bucket, long cacheBytes, int maxRunningCount) {
    this.bucket = bucket;
    this.maxRunningCount = maxRunningCount;
    maxSmallObjectBytes =
        Math.min(bucket.getStorage().limits().blockBytes(), cacheBytes / SMALL_OBJECT_DIVISOR);
    cache = new RangeCache(bucket, cacheBytes);
    planner =
        new RangePlanner(
            cache,
            cacheBytes,
            bucket.getStorage().limits().rangeBytes(),
            bucket.getLoop()::nanoTime);
    reads = new JobQueue(maxRunningCount);
  }

  boolean isAvailable() {
    return bucket.isAvailable(Bucket.Operation.READ);
  }

  long getReadBytes() {
    return cache.getReadBytes();
  }

  /** Requests a small object unless it is cached. Returns false if it is large, or must wait. */
  boolean prefetchObject(Location location) {
    int storedBytes = location.object().storedBytes();
    if (storedBytes > maxSmallObjectBytes || cache.getRunningCount() >= maxRunningCount) {
      return false;
    }
    Range range = new Range(location.getKey(), 0, storedBytes);
    if (cache.findRange(range.key(), 0) == null) {
      cache.readRange(
          range,
          result -> {
            if (result.status() == StoreResult.Status.UNAVAILABLE) {
              location.onRequestFailure().accept(range);
            }
          });
    }
    return true;
  }

  /** Runs {@code onIntact} if the bucket now has the object, with an intact index. */
  void verifyObject(Location location, Runnable onIntact, Consumer<Failure> onFailure) {
    readIndex(location, /* usesCache= */ false, _ -> onIntact.run(), onFailure);
  }

  /**
   * Reads as {@link io.stretchlog.storage.api.PartitionLog#read} does, from an offset in the
   * object. It first skips the blocks whose timestamps are all below {@code minTimestamp}.
   */
  void readBatches(
      Location location,
      OffsetRange offsets,
      long minTimestamp,
      int maxBytes,
      Consumer<ReadResult> callback,
      Consumer<Failure> onFailure) {
    if (reads.getWaitingCount() >= MAX_WAITING_READ_COUNT) {
      onFailure.accept(Failure.UNAVAILABLE);
      return;
    }
    reads.submitJob(onComplete -> {
      Consumer<ReadResult> finish = callback.andThen(_ -> onComplete.run());
      Consumer<Failure> fail = onFailure.andThen(_ -> onComplete.run());
      readIndex(
          location,
          /* usesCache= */ true,
          index -> readBlocks(location, index, offsets, minTimestamp, maxBytes, finish, fail),
          fail);
    });
  }

  private void readIndex(
      Location location,
      boolean usesCache,
      Consumer<ObjectIndex> callback,
      Consumer<Failure> onFailure) {
    RemoteObject object = location.object();
    int indexPosition = object.storedBytes() - object.getIndexBytes();
    // The read of the blocks then finds them in the cache.
    int position = usesCache && object.storedBytes() <= maxSmallObjectBytes ? 0 : indexPosition;
    readVerified(
        location,
        new Range(location.getKey(), position, object.storedBytes() - position),
        usesCache,
        bytes ->
            ObjectIndex.parse(
                object,
                Arrays.copyOfRange(
                    bytes, Math.min(indexPosition - position, bytes.length), bytes.length)),
        callback,
        onFailure);
  }

  private void readBlocks(
      Location location,
      ObjectIndex index,
      OffsetRange offsets,
      long minTimestamp,
      int maxBytes,
      Consumer<ReadResult> callback,
      Consumer<Failure> onFailure) {
    List<Block> blocks = index.blocks();
    int firstIndex = index.findBlockIndex(offsets.fromOffset());
    // Compaction can leave a block without batches, and a bucket refuses a range of 0 bytes.
    Predicate<Block> isSkipped =
        block -> block.maxTimestamp() < minTimestamp || block.storedBytes() == 0;
    if (isSkipped.test(blocks.get(firstIndex))) {
      long nextOffset =
          blocks.stream().skip(firstIndex).takeWhile(isSkipped).toList().getLast().toOffset();
      callback.accept(new ReadResult(List.of(), Math.min(nextOffset, offsets.toOffset())));
      return;
    }
    String key = location.getKey();
    int position = blocks.get(firstIndex).position();
    boolean isSequential = minTimestamp == Long.MIN_VALUE && planner.isSequential(key, position);
    Range range = planner.selectRange(key, blocks, position, isSequential, maxBytes);
    List<Block> readableBlocks =
        blocks.stream()
            .skip(firstIndex)
            .takeWhile(block -> block.getEndPosition() <= range.getEndPosition())
            .toList();
    readVerified(
        location,
        range,
        /* usesCache= */ true,
        bytes -> decodeBlocks(readableBlocks, bytes, range.position(), offsets, maxBytes),
        callback,
        onFailure);
    if (isSequential) {
      planner.listRangesAhead(range, blocks).forEach(this::readAhead);
    }
  }

  private void readAhead(Range range) {
    if (isAvailable() && cache.getRunningCount() < maxRunningCount) {
      cache.readRange(range, _ -> {});
    }
  }

  /** Ends at a block near {@code maxBytes}, so that the next read does not decode it again. */
  private static ReadResult decodeBlocks(
      List<Block> blocks, byte[] bytes, int startPosition, OffsetRange offsets, int maxBytes)
      throws IOException {
    List<StoredBatch> batches = new ArrayList<>();
    long limitOffset = offsets.fromOffset();
    long byteCount = 0;
    for (Block block : blocks) {
      batches.addAll(block.decodeBatches(bytes, startPosition));
      limitOffset = Math.min(block.toOffset(), offsets.toOffset());
      byteCount += block.logicalBytes();
      if (limitOffset == offsets.toOffset() || byteCount >= maxBytes - maxBytes / 4) {
        break;
      }
    }
    return BlockCodec.selectBatches(batches, offsets.fromOffset(), limitOffset, maxBytes);
  }

  /** Repeats a read that fails a checksum, because the damage may have happened in transit. */
  private <T> void readVerified(
      Location location,
      Range range,
      boolean usesCache,
      Decoder<T> decoder,
      Consumer<T> callback,
      Consumer<Failure> onFailure) {
    Runnable readAgain =
        () ->
            readOnce(
                location,
                range,
                /* usesCache= */ false,
                decoder,
                callback,
                onFailure,
                () -> confirmLoss(range, Failure.CORRUPT, onFailure));
    readOnce(location, range, usesCache, decoder, callback, onFailure, readAgain);
  }

  private <T> void readOnce(
      Location location,
      Range range,
      boolean usesCache,
      Decoder<T> decoder,
      Consumer<T> callback,
      Consumer<Failure> onFailure,
      Runnable onDamage) {
    Consumer<StoreResult<byte[]>> onResult =
        result -> {
          if (result.isSuccess()) {
            bucket.<Optional<T>>runCodec(
                () -> tryDecode(range, decoder, result.getValue()),
                decoded -> decoded.ifPresentOrElse(callback, onDamage));
          } else if (result.status() == StoreResult.Status.MISSING_KEY) {
            confirmLoss(range, Failure.MISSING, onFailure);
          } else {
            location.onRequestFailure().accept(range);
            onFailure.accept(Failure.UNAVAILABLE);
          }
        };
    if (!isAvailable()) {
      onFailure.accept(Failure.UNAVAILABLE);
    } else if (usesCache) {
      cache.readRange(range, onResult);
    } else {
      cache.readUncached(range, onResult);
    }
  }

  private static <T> Optional<T> tryDecode(Range range, Decoder<T> decoder, byte[] bytes) {
    try {
      return Optional.of(decoder.decodeBytes(bytes));
    } catch (IOException e) {
      LOG.warn("Object {} is damaged: {}", range.key(), e.getMessage());
      return Optional.empty();
    }
  }

  /** A wrong bucket, or a proxy that answers in its place, lacks the owner record too. */
  private void confirmLoss(Range range, Failure failure, Consumer<Failure> onFailure) {
    bucket.checkOwner(() -> {
      if (bucket.isClaimed()) {
        onFailure.accept(failure);
      } else {
        bucket.recordFailure(Bucket.Operation.READ, "object " + range.key() + " is " + failure);
        onFailure.accept(Failure.UNAVAILABLE);
      }
    });
  }
}
