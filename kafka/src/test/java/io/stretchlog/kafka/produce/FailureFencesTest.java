package io.stretchlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.replication.partition.Partitions;
import io.stretchlog.transport.SimulatedScheduler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts just after the append of batch "first" has failed. */
class FailureFencesTest implements Connection {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final List<String> appendedValues = new ArrayList<>();
  private boolean hasBacklog;
  private int throttleMillis;
  private final ClientSoftware software = new ClientSoftware();
  private FailureFences fences = new FailureFences(scheduler.createLoop(), this);

  private final class TestBatch extends ReceivedBatch {
    final String value;
    String state = "held";

    TestBatch(long groupId, String value, long timestamp) {
      super(groupId, encodeBatch(value, timestamp));
      this.value = value;
    }

    @Override
    void append() {
      state = "appended";
      appendedValues.add(value);
    }

    @Override
    void acknowledge(long baseOffset) {
      state = "stored at " + baseOffset;
    }

    @Override
    void refuse() {
      state = "refused";
    }

    @Override
    void throttleClient(int millis) {
      throttleMillis = millis;
    }

    @Override
    void runWhenSent(Runnable task) {
      task.run();
    }
  }

  private static byte[] encodeBatch(String value, long timestamp) {
    SimpleRecord record = new SimpleRecord(timestamp, value.getBytes(StandardCharsets.UTF_8));
    return Utils.toArray(MemoryRecords.withRecords(Compression.NONE, record).buffer());
  }

  private TestBatch submitBatch(String value, long timestamp) {
    TestBatch batch = new TestBatch(1, value, timestamp);
    fences.startRequest();
    fences.submitBatch(batch);
    return batch;
  }

  /** Retries "first", and fails it with an unknown outcome. */
  private LongConsumer failRetryWithUnknownOutcome() {
    TestBatch retry = submitBatch("first", 1);
    LongConsumer listener = retry.getOrCreateFailure().awaitOutcome();
    fences.recordFailure(retry);
    appendedValues.clear();
    return listener;
  }

  private void reconnectAsJavaClient() {
    software.setIdentity("apache-kafka-java", "4.4.0");
    fences = new FailureFences(scheduler.createLoop(), this);
    failFirstBatch();
  }

  @BeforeEach
  void failFirstBatch() {
    fences.recordFailure(submitBatch("first", 1));
    appendedValues.clear();
  }

  @Test
  void aLateSuccessorFailsUntilTheRetryHasArrived() {
    assertThat(submitBatch("second", 1).state).isEqualTo("refused");
    fences.submitBatch(new TestBatch(2, "other partition", 2));
    scheduler.runForMillis(100);
    assertThat(submitBatch("third", 3).state).isEqualTo("refused");
    submitBatch("first", 1);
    submitBatch("second", 1);
    submitBatch("third", 3);
    submitBatch("fourth", 4);
    assertThat(appendedValues)
        .containsExactly("other partition", "first", "second", "third", "fourth");
  }

  @Test
  void aFenceExpiresWithoutARetryOnceTheBacklogIsRead() {
    hasBacklog = true;
    scheduler.runForMillis(3_000);
    assertThat(submitBatch("second", 2).state).isEqualTo("refused");
    hasBacklog = false;
    scheduler.runForMillis(250);
    assertThat(submitBatch("third", 3).state).isEqualTo("appended");
  }

  @Test
  void anEarlierExpiryDoesNotEndTheFenceOfAFailedRetry() {
    scheduler.runForMillis(100);
    fences.recordFailure(submitBatch("first", 1));
    scheduler.runForMillis(150);
    assertThat(submitBatch("second", 2).state).isEqualTo("refused");
  }

  @Test
  void retriesInReverseOrderAreAppendedInTheOriginalOrder() {
    submitBatch("second", 2);
    submitBatch("third", 3);
    scheduler.runForMillis(1_000);
    submitBatch("third", 3);
    submitBatch("second", 2);
    assertThat(appendedValues).isEmpty();
    submitBatch("first", 1);
    assertThat(appendedValues).containsExactly("first", "second", "third");
  }

  @Test
  void aRetryIsRefusedUntilItsMissingPredecessorExpires() {
    submitBatch("second", 2);
    for (int round = 0; round < 8; round++) {
      TestBatch retry = submitBatch("second", 2);
      scheduler.runForMillis(1_010);
      assertThat(retry.state).isEqualTo("refused");
    }
    submitBatch("second", 2);
    scheduler.runForMillis(510);
    assertThat(appendedValues).containsExactly("second");
  }

  @Test
  void anIncompleteRoundOfRetriesThrottlesAJavaClientForItsLongestBackoff() {
    reconnectAsJavaClient();
    submitBatch("second", 2);
    submitBatch("second", 2);
    assertThat(throttleMillis).isZero();
    scheduler.runForMillis(510);
    assertThat(throttleMillis).isEqualTo(1_000);
  }

  @Test
  void aPausedJavaClientCannotOvertakeAFailureThatItHasNotRead() {
    reconnectAsJavaClient();
    for (int index = 2; index <= 5; index++) {
      scheduler.runForMillis(2_000);
      assertThat(submitBatch("successor", index).state).isEqualTo("refused");
    }
  }

  @Test
  void anIdleJavaClientWithoutRetriesIsServedTenSecondsAfterTheFailure() {
    reconnectAsJavaClient();
    scheduler.runForMillis(10_010);
    assertThat(submitBatch("second", 2).state).isEqualTo("appended");
  }

  @Test
  void aBatchBehindAFailingRetryKeepsItsPositionForAMinute() {
    reconnectAsJavaClient();
    submitBatch("second", 2);
    submitBatch("third", 3);
    for (int second = 0; second < 65; second++) {
      scheduler.runForMillis(1_000);
      fences.recordFailure(submitBatch("first", 1));
    }
    appendedValues.clear();
    submitBatch("first", 1);
    submitBatch("third", 3);
    submitBatch("second", 2);
    assertThat(appendedValues).containsExactly("first", "second", "third");
  }

  @Test
  void aHandoverWaitsForFailedBatchesForEightSeconds() {
    reconnectAsJavaClient();
    ProducerHandover handover =
        new ProducerHandover(scheduler.createLoop(), this, fences, () -> true);
    assertThat(handover.isDue()).isFalse();
    scheduler.runForMillis(7_900);
    assertThat(handover.isDue()).isFalse();
    scheduler.runForMillis(200);
    assertThat(handover.isDue()).isTrue();
  }

  @Test
  void aJavaClientsSuccessorWithAnEqualTimestampIsNotARetry() {
    reconnectAsJavaClient();
    scheduler.runForMillis(50);
    assertThat(submitBatch("second", 1).state).isEqualTo("refused");
  }

  @Test
  void aJavaClientWithoutRetriesIsServedFromItsFifthRequestAfterTheFailure() {
    reconnectAsJavaClient();
    for (int index = 1; index <= 6; index++) {
      scheduler.runForMillis(100);
      submitBatch("request " + index, 1 + index);
    }
    assertThat(appendedValues).containsExactly("request 5", "request 6");
  }

  @Test
  void aNewBatchReleasesTheRetriesBehindABatchThatAJavaClientHasDropped() {
    reconnectAsJavaClient();
    submitBatch("second", 2);
    submitBatch("third", 3);
    scheduler.runForMillis(1_000);
    submitBatch("third", 3);
    submitBatch("second", 2);
    submitBatch("fourth", 4);
    assertThat(appendedValues).containsExactly("second", "third", "fourth");
  }

  @Test
  void aRebuiltRetryEndsTheFence() {
    submitBatch("second", 2);
    scheduler.runForMillis(50);
    submitBatch("first and second", 1);
    submitBatch("third", 3);
    assertThat(appendedValues).containsExactly("first and second", "third");
  }

  @Test
  void theRetryOfAStoredBatchIsAcknowledgedWithItsOffset() {
    LongConsumer listener = failRetryWithUnknownOutcome();
    TestBatch retry = submitBatch("first", 1);
    assertThat(submitBatch("second", 2).state).isEqualTo("held");
    listener.accept(17);
    assertThat(retry.state).isEqualTo("stored at 17");
    submitBatch("first", 1);
    assertThat(appendedValues).containsExactly("second", "first");
  }

  @Test
  void theRetryOfABatchThatWasNotStoredIsAppended() {
    LongConsumer listener = failRetryWithUnknownOutcome();
    assertThat(submitBatch("first", 1).state).isEqualTo("held");
    listener.accept(Partitions.UNKNOWN);
    assertThat(appendedValues).containsExactly("first");
  }

  @Test
  void otherRecordsWithTheSameTimestampAreNotAcknowledgedAsACopy() {
    failRetryWithUnknownOutcome().accept(17);
    scheduler.runForMillis(50);
    assertThat(submitBatch("other", 1).state).isEqualTo("appended");
  }

  @Test
  void aClosedConnectionAppendsNoHeldBatch() {
    LongConsumer listener = failRetryWithUnknownOutcome();
    submitBatch("first", 1);
    fences.onClose();
    listener.accept(Partitions.UNKNOWN);
    assertThat(appendedValues).isEmpty();
  }

  @Override
  public boolean hasBacklog() {
    return hasBacklog;
  }

  @Override
  public <T extends Attachment> T getAttachment(Class<T> type, Supplier<T> factory) {
    return type.cast(software);
  }

  @Override
  public void closeQuietly() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void pause(int millis) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close(String reason) {
    throw new UnsupportedOperationException();
  }
}
