package io.stretchlog.replication.partition;

import static io.stretchlog.replication.partition.TestBatches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.transport.FeatureLevel;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class LogAppendTimeTest {
  private final PartitionCluster fixture = new PartitionCluster(1, 1);

  @Test
  void timeNeverDecreasesAcrossGatewaysSnapshotsAndLeaders() {
    fixture.start();
    assertThat(appendAt(4, 0, 500)).isEqualTo(500);
    assertThat(appendAt(2, 1, 400)).isEqualTo(500);
    fixture.cluster.kill(3);
    assertThat(appendAt(1, 2, 700)).isEqualTo(700);
    assertThat(appendAt(4, 3, 600)).isEqualTo(700);
    fixture.appendBatches(1, 100);
    fixture.scheduler.runForMillis(10_000);
    fixture.cluster.start(3);
    fixture.assertReplicasEqual(1, 2, 3);
    assertThat(fixture.getBackfillStats(3).copiedBytes()).isPositive();
    fixture.cluster.kill(1);

    assertThat(appendAt(3, 4, 650)).isEqualTo(700);
    fixture.cluster.start(1);
    fixture.assertReplicasEqual(3, 2, 1);
  }

  @Test
  void retryFindsTheTimeOfTheFirstAttempt() {
    fixture.start();
    appendAt(1, 0, 500);

    assertThat(appendAt(2, 0, 900)).isEqualTo(500);
    assertThat(appendAt(4, 0, 900)).isEqualTo(500);
    assertThat(appendAt(1, 1, 600)).isEqualTo(600);
  }

  @Test
  void initialLevelStoresWhatThePreviousReleaseStores() {
    fixture.cluster.network.setFeatureLevel(FeatureLevel.INITIAL);
    fixture.start();
    appendAt(1, 0, 500);

    assertThat(appendAt(2, 1, 400)).isEqualTo(400);
  }

  /** Returns the stored time. */
  private long appendAt(int nodeId, int sequence, long timeMillis) {
    byte[] batch = createIdempotentBatch(1, 0, sequence, 1);
    MemoryRecords.readableRecords(ByteBuffer.wrap(batch))
        .batchIterator()
        .next()
        .setMaxTimestamp(TimestampType.LOG_APPEND_TIME, timeMillis);
    long offset = fixture.append(nodeId, 1, batch).baseOffset();
    long storedMillis =
        fixture.<Long>awaitResult(
            callback -> fixture.getHost(nodeId).findAppendTime(1, offset, callback::accept));
    byte[] stored = fixture.read(nodeId, 1, offset, 1_000).batches().getFirst().bytes();
    MemoryRecords.readableRecords(ByteBuffer.wrap(stored)).batchIterator().next().ensureValid();
    return storedMillis;
  }
}
