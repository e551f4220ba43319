package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.BatchRange;
import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.remote.ObjectCatalog;
import io.stretchlog.storage.remote.RemoteObject;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Segments leave the disk without a change of the log start, and the catalog outlives them. */
class EvictionTest {
  private static final List<StoredBatch> BATCHES =
      LongStream.range(0, 30)
          .mapToObj(i -> new StoredBatch(i, TestBatches.create(1, 10 * i, 1024 - 65, i)))
          .toList();

  private final TestNode node = new TestNode(1);
  private LocalLog log;

  @BeforeEach
  void fillThreeSegments() throws IOException {
    node.open();
    log = node.openLog(1);
    log.setSegmentBytes(10 * 1024);
    node.awaitCompletion(done -> log.backfill(0, 30, BATCHES, done));
  }

  @Test
  void evictsOnlyWholeSegmentsAndAcceptsTheirOffsetsAgain() throws IOException {
    log.evictSegments(new OffsetRange(5, 25));
    restart();

    assertThat(log.listSegments()).containsExactly(new OffsetRange(0, 10), new OffsetRange(20, 30));
    assertThat(node.disk.getPaths("segments/")).hasSize(2);
    assertThat(log.listBlocks()).hasSize(20).contains(new BatchRange(20, 21, 200, 1024));
    node.awaitCompletion(done -> log.backfill(10, 20, BATCHES.subList(10, 20), done));
    node.assertContent(log, BATCHES);
  }

  @Test
  void partlyEvictableSegmentStopsGrowing() {
    log.setSegmentBytes(1 << 20);
    log.evictSegments(new OffsetRange(20, 25));
    log.append(30, BATCHES.getFirst().bytes());

    assertThat(log.listSegments()).endsWith(new OffsetRange(20, 30), new OffsetRange(30, 31));
  }

  @Test
  void catalogIsDurableAndIsDeletedWithTheLog() throws IOException {
    RemoteObject first = createObject(0, 10);
    RemoteObject distant = createObject(5_000_000, 6_000_000);
    ObjectCatalog catalog = new ObjectCatalog(log);
    catalog.addObjects(List.of(first, createObject(10, 20), distant));
    catalog.removeObjects(List.of(createObject(10, 20)));
    restart();
    assertThat(new ObjectCatalog(log).getObjects()).containsExactly(first, distant);

    log.delete();
    restart();
    assertThat(log.getCatalogPages()).isEmpty();
  }

  @Test
  void catalogKeepsOverlappingObjectsButNoneThatAnotherContains() throws IOException {
    ObjectCatalog catalog = new ObjectCatalog(log);
    catalog.addObjects(List.of(createObject(2, 4), createObject(4, 8), createObject(6, 12)));
    assertThat(catalog.addObjects(List.of(createObject(7, 12)))).isFalse();
    assertThat(catalog.addObjects(List.of(createObject(2, 9)))).isTrue();
    restart();

    catalog = new ObjectCatalog(log);
    assertThat(catalog.getObjects()).containsExactly(createObject(2, 9), createObject(6, 12));
    assertThat(catalog.getCoveredRanges()).containsExactly(new OffsetRange(2, 12));
    assertThat(catalog.findObject(7)).isEqualTo(createObject(6, 12));
    assertThat(catalog.findObject(12)).isNull();
  }

  private void restart() throws IOException {
    node.runUntilIdle();
    node.restartAfterPowerLoss();
    log = node.openLog(1);
  }

  private static RemoteObject createObject(long fromOffset, long toOffset) {
    return new RemoteObject(fromOffset, toOffset, -1, 1_000, 500, 1, -7, 9);
  }
}
