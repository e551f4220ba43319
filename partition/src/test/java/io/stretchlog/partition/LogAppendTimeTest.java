package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.transport.FeatureLevel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogAppendTimeTest {
  private static final long MAX_TEST_MILLIS = 60_000;

  private final PartitionCluster fixture = new PartitionCluster(1, 1);
  private final long startMillis = fixture.scheduler.getWallClockMillis();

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
    setAllClocksToStart();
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

  @ParameterizedTest
  @CsvSource({"-30, 1", "30, 1", "-30, 0"})
  void batchThatAnIsolatedBrokerStampedByItsWrongClockGetsTheAgreedTime(int errorDays, int level) {
    fixture.cluster.network.setFeatureLevel(level);
    fixture.start().cluster.network.isolateRegion("c");
    fixture.cluster.kill(3);
    fixture.cluster.start(3);
    fixture.setClockOffset(Duration.ofDays(errorDays), 3);
    long stampMillis = fixture.getHost(3).getTimeMillis() - startMillis;
    List<PartitionError> errors = new ArrayList<>();
    fixture.getHost(3).append(1, createBatchAt(0, stampMillis), (error, _) -> errors.add(error));

    fixture.cluster.network.heal();
    fixture.scheduler.runForMillis(5_000);

    assertThat(appendAt(3, 0, stampMillis)).isBetween(0L, MAX_TEST_MILLIS);
    assertThat(errors).containsExactly(PartitionError.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartBesideOneWrongRegionStampsOnlyWithTheStoredVoteOfTheThird(boolean wasErrorKnown) {
    fixture.start();
    if (wasErrorKnown) {
      fixture.setClockOffset(Duration.ofDays(30), 2);
    }
    fixture.scheduler.runForMillis(5_000);
    fixture.cluster.kill(3);
    fixture.cluster.kill(1);
    fixture.setClockOffset(Duration.ofDays(30), 2);
    fixture.cluster.start(1);
    fixture.scheduler.runForMillis(5_000);

    if (!wasErrorKnown) {
      assertThat(fixture.append(1, 1, createBatchAt(0, 0)).error())
          .isEqualTo(PartitionError.UNAVAILABLE);
      fixture.cluster.start(3);
      fixture.scheduler.runForMillis(5_000);
    }
    long stampMillis = fixture.getHost(1).getTimeMillis() - startMillis;
    assertThat(appendAt(1, 0, stampMillis)).isBetween(0L, MAX_TEST_MILLIS);
  }

  @Test
  void slowClockOfABrokerThatStartsInIsolationIsNeverTheAgreedTime() {
    fixture.start().cluster.network.isolateRegion("c");
    fixture.cluster.kill(3);
    fixture.cluster.start(3);
    fixture.setClockOffset(Duration.ofDays(-2), 3);
    PartitionHost host = fixture.getHost(3);
    long slowMillis = host.getTimeMillis();
    assertThat(host.isAgreedTime(slowMillis)).isFalse();

    fixture.cluster.network.heal();
    fixture.scheduler.runForMillis(5_000);

    assertThat(host.isAgreedTime(slowMillis)).isFalse();
    assertThat(host.isAgreedTime(fixture.getWallClockMillis())).isTrue();
  }

  /** Brings the constant stamps of a test within the tolerance of the agreed time again. */
  private void setAllClocksToStart() {
    fixture.setClockOffset(
        Duration.ofMillis(startMillis - fixture.scheduler.getWallClockMillis()), 1, 2, 3, 4);
    fixture.scheduler.runForMillis(2_000);
  }

  private byte[] createBatchAt(int sequence, long timeMillis) {
    byte[] batch = createIdempotentBatch(1, 0, sequence, 1);
    MemoryRecords.readableRecords(ByteBuffer.wrap(batch))
        .batchIterator()
        .next()
        .setMaxTimestamp(TimestampType.LOG_APPEND_TIME, startMillis + timeMillis);
    return batch;
  }

  /** Returns the stored time. Both times count from {@link #startMillis}. */
  private long appendAt(int nodeId, int sequence, long timeMillis) {
    long offset = fixture.append(nodeId, 1, createBatchAt(sequence, timeMillis)).baseOffset();
    long storedMillis =
        fixture.<Long>awaitResult(
            callback -> fixture.getHost(nodeId).findAppendTime(1, offset, callback::accept));
    byte[] stored = fixture.read(nodeId, 1, offset, 1_000).batches().getFirst().bytes();
    MemoryRecords.readableRecords(ByteBuffer.wrap(stored)).batchIterator().next().ensureValid();
    return storedMillis - startMillis;
  }
}
