package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random schedules of writes, deletions, power failures, lost disks and faults of buckets. Only the
 * bucket of region c loses objects, so every record survives. {@code -Dtiered.seedCount} adds
 * seeds.
 */
@ParameterizedClass
@MethodSource("listSeeds")
class TieredScheduleTest extends TieredFixture {
  private static final int STEP_COUNT = 30;

  private final RandomGenerator random;

  TieredScheduleTest(long seed) {
    super(seed);
    random = cluster.scheduler.getRandom();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tiered.seedCount", 4));
  }

  @Test
  void everyRegionEndsWithEveryRetainedRecordInItsOwnBucket() {
    auditIntervalMillis = 30_000;
    cluster.replicaLoopCounts = () -> random.nextInt(3);
    startWithEvictedHistory();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(1 + random.nextInt(BROKER_IDS.size()));
      cluster.scheduler.runForMillis(random.nextLong(6_000));
    }
    healBuckets();
    cluster.scheduler.runForMillis(2 * auditIntervalMillis);
    assertRecords(1, 2, 3);
    awaitEviction(1, 2, 3);
    cluster.awaitInSync();

    for (int brokerId : BROKER_IDS) {
      long gapReadCount = cluster.getProcess(brokerId).getPartitionStats().gapReadCount();
      assertRecords(brokerId);
      assertThat(cluster.getProcess(brokerId).getPartitionStats().gapReadCount())
          .isEqualTo(gapReadCount);
    }
  }

  private void runStep(int brokerId) {
    switch (random.nextInt(10)) {
      case 0 -> {
        restartBroker(brokerId);
        awaitCurrentEnds();
      }
      case 1 -> {
        healBuckets();
        cluster.awaitInSync();
        replaceDisk(brokerId);
        awaitCurrentEnds();
        cluster.awaitInSync();
      }
      case 2 -> {
        cluster.powerOff(brokerId);
        cluster.scheduler.runForMillis(5_000);
        appendRecords(brokerId % BROKER_IDS.size() + 1, 90);
        cluster.scheduler.runForMillis(random.nextLong(20_000));
        cluster.start(brokerId);
        awaitCurrentEnds();
      }
      case 3 -> {
        Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
        double probability = random.nextDouble(1.2);
        getBucket(brokerId).faults = _ -> random.nextDouble() < probability ? fault : Fault.NONE;
      }
      case 4 -> damageObject(buckets.get("c"));
      case 5 -> deleteRecords(brokerId, Math.min(records.firstKey() + 50, records.lastKey()));
      case 6 -> {
        healBuckets();
        cluster.scheduler.runForMillis(2 * SimulatedObjectStore.TIMEOUT_MILLIS + 3_000);
        assertRecords(brokerId);
      }
      default -> appendRecords(brokerId, 3 + random.nextInt(150));
    }
  }

  private void awaitCurrentEnds() {
    waitUntil(
        "every replica follows the leader",
        () -> BROKER_IDS.stream().allMatch(id -> getHost(id).isEndCurrent(groupId)));
    cluster.scheduler.runForMillis(3_000);
  }

  private void damageObject(SimulatedObjectStore bucket) {
    List<String> keys = bucket.listDataKeys();
    if (keys.isEmpty()) {
      return;
    }
    String key = keys.get(random.nextInt(keys.size()));
    byte[] content = bucket.objects.remove(key);
    if (random.nextBoolean()) {
      content[random.nextInt(content.length)] ^= 1;
      bucket.objects.put(key, content);
    }
  }

  private void healBuckets() {
    for (SimulatedObjectStore bucket : buckets.values()) {
      bucket.faults = _ -> Fault.NONE;
      bucket.releaseDelayedRequests();
    }
  }
}
