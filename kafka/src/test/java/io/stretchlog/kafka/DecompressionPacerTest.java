package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Uses a real loop, because simulated time does not pass inside a task. */
class DecompressionPacerTest {
  private static final int REQUEST_COUNT = 20;

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private final CompletableFuture<Integer> longestRun = new CompletableFuture<>();

  /** Finds the most requests that were started between two timers. */
  private void pollAppends(int previousCount, int maxRunLength) {
    int count = broker.partitions.heldAppends.size();
    int runLength = Math.max(maxRunLength, count - previousCount);
    if (count == REQUEST_COUNT) {
      longestRun.complete(runLength);
    } else {
      broker.loop.scheduleMillis(1, () -> pollAppends(count, runLength));
    }
  }

  @Test
  void timersRunBetweenTheHighlyCompressedRequestsOfOneRead() throws Exception {
    broker.createTopic("t", 1);
    var records = new SimpleRecord[60];
    Arrays.fill(records, new SimpleRecord(new byte[1_000_000]));
    var requests = new ApiMessage[REQUEST_COUNT];
    Arrays.fill(
        requests,
        RawClient.createProduce(
            "t", 0, MemoryRecords.withRecords(Compression.zstd().build(), records)));
    broker.runOnLoop(() -> {
      broker.partitions.holdsAppends = true;
      pollAppends(0, 0);
      // The requests arrive meanwhile, so that the loop reads as many as it can at once.
      client.sendTogether(RawClient.PRODUCE_VERSION, requests);
    });

    assertThat(longestRun.get(1, TimeUnit.MINUTES)).isLessThan(5);
  }
}
