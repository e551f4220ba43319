package io.stretchlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.TestBatches;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class TailCacheTest {
  private static final int MAX_BYTES = 64 << 10;
  private static final int LOG_COUNT = 8;
  private static final int BATCH_RECORD_COUNT = 3;
  private static final byte[] BATCH = TestBatches.create(BATCH_RECORD_COUNT, 1, 100, 1);

  private record PublishedTail(TailCache.Chunk chunk, long endOffset) {}

  @Test
  void servesRecentBatchesOfBusyAndQuietLogsWithinItsLimit() {
    TailCache cache = new TailCache(MAX_BYTES, new SegmentTotals(1, 0, 0, 0), 0);
    Random random = new Random(1);
    TailCache.Chunk[] tails = new TailCache.Chunk[LOG_COUNT];
    long[] endOffsets = new long[LOG_COUNT];
    List<Integer> logIndexes = new ArrayList<>();
    List<StoredBatch> batches = new ArrayList<>();
    int recentCount = MAX_BYTES / 2 / (BATCH.length + 64);
    for (int step = 0; step < 5000; step++) {
      int logIndex = Math.min(LOG_COUNT - 1, Integer.numberOfTrailingZeros(random.nextInt()));
      batches.add(new StoredBatch(endOffsets[logIndex], BATCH));
      logIndexes.add(logIndex);
      tails[logIndex] = cache.add(tails[logIndex], batches.getLast());
      endOffsets[logIndex] += BATCH_RECORD_COUNT;
      assertThat(cache.getByteCount()).isLessThanOrEqualTo(MAX_BYTES);

      int readStep = Math.max(0, step - random.nextInt(recentCount));
      int readLogIndex = logIndexes.get(readStep);
      long baseOffset = batches.get(readStep).baseOffset();
      long offset = baseOffset + random.nextInt(BATCH_RECORD_COUNT);
      ReadResult result =
          Objects.requireNonNull(
              tails[readLogIndex].read(offset, Long.MAX_VALUE, 20 * BATCH.length));
      long nextOffset = baseOffset;
      for (StoredBatch batch : result.batches()) {
        assertThat(batch.baseOffset()).isEqualTo(nextOffset);
        nextOffset = batch.getEndOffset();
      }
      assertThat(result.nextOffset())
          .isEqualTo(nextOffset)
          .isEqualTo(Math.min(endOffsets[readLogIndex], baseOffset + 20 * BATCH_RECORD_COUNT));
    }
    assertThat(tails[0].read(0, Long.MAX_VALUE, MAX_BYTES)).isNull();
  }

  /** On real threads, because Lincheck cannot model the byte array views of a batch's header. */
  @Test
  void readOnAnotherThreadSkipsNoBatchDuringAnEviction() {
    TailCache cache = new TailCache(MAX_BYTES, new SegmentTotals(1, 0, 0, 0), 0);
    AtomicReference<PublishedTail> published = new AtomicReference<>(new PublishedTail(null, 0));
    AtomicBoolean isStopping = new AtomicBoolean();
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          while (!isStopping.get()) {
            PublishedTail last = published.get();
            StoredBatch batch = new StoredBatch(last.endOffset(), BATCH);
            published.set(new PublishedTail(cache.add(last.chunk(), batch), batch.getEndOffset()));
          }
        });
    int cachedCount = MAX_BYTES / (BATCH.length + 64);
    try {
      for (int hitCount = 0; hitCount < 100_000; ) {
        PublishedTail tail = published.get();
        long offset = tail.endOffset() - (long) (cachedCount - 16) * BATCH_RECORD_COUNT;
        ReadResult result =
            offset < 0 ? null : tail.chunk().read(offset, tail.endOffset(), MAX_BYTES);
        if (result != null) {
          hitCount++;
          assertThat(result.nextOffset() - offset)
              .isEqualTo((long) result.batches().size() * BATCH_RECORD_COUNT);
        }
      }
    } finally {
      isStopping.set(true);
    }
  }

  @Test
  void missesOffsetsBeforeAGap() {
    TailCache cache = new TailCache(MAX_BYTES, new SegmentTotals(1, 0, 0, 0), 0);
    TailCache.Chunk tail = cache.add(null, new StoredBatch(0, BATCH));
    tail = cache.add(tail, new StoredBatch(10, BATCH));

    assertThat(tail.read(0, 13, MAX_BYTES)).isNull();
    assertThat(tail.read(5, 13, MAX_BYTES)).isNull();
    assertThat(Objects.requireNonNull(tail.read(10, 13, MAX_BYTES)).nextOffset()).isEqualTo(13);
  }
}
