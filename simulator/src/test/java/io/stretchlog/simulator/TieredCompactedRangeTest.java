package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.TestBatches;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.remote.ObjectBuilder;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic is compacted, and then moves to object storage. */
class TieredCompactedRangeTest extends TieredFixture {
  @Test
  void compactedRangeLeavesTheDisksAndIsAdoptedByAnEmptyOne() {
    startWithCompactedTopic(Map.of());
    appendRecords(1, 90);
    awaitCompaction(1, 2, 3);
    assertThat(alterTopic("remote.storage.enable", true)).isEqualTo(ControllerError.INVALID_CONFIG);
    enableTiering();
    appendRecords(1, 90);
    awaitEviction(1, 2, 3);
    replaceDisk(1);
    cluster.awaitInSync();

    assertThat(parseKey(getBucket(1).listDataKeys().getFirst()).fromOffset()).isZero();
    records.headMap(89L).clear();
    assertRecords(1, 2, 3);
    assertThat(alterTopic("cleanup.policy", "compact")).isEqualTo(ControllerError.INVALID_CONFIG);
    assertThat(alterTopic("remote.storage.enable", false))
        .isEqualTo(ControllerError.INVALID_CONFIG);
  }

  @Test
  void objectWithoutBatchesIsUploadedAndSkipped() {
    startWithCompactedTopic(Map.of());
    appendRecords(1, 90);
    awaitCompaction(1, 2, 3);
    enableTiering();
    awaitEviction(1, 2, 3);
    records.headMap(89L).clear();
    SimulatedObjectStore bucket = getBucket(1);
    String key = bucket.listDataKeys().getFirst();
    // Stands for the object that an upload makes of a compacted range before a gap.
    ObjectBuilder.EncodedObject empty =
        new ObjectBuilder(0, 2 << 10)
            .addBatches(new ReadResult(List.of(), 30))
            .buildObject(parseKey(key).epochId(), 1);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    empty.parts().forEach(content::writeBytes);
    bucket.objects.remove(key);
    bucket.objects.put(
        key.substring(0, key.lastIndexOf('/') + 1) + empty.object().formatName(),
        content.toByteArray());
    replaceDisk(1);
    awaitEviction(1);

    assertThat(TestBatches.decodeRecords(readBatches(1, 0))).containsExactly(records.get(89L));
    assertThat(bucket.listDataKeys()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replayOfTheWalRestoresNoCompactedValue(boolean restartsWithBucket) {
    // No checkpoint releases the entries.
    cluster.storageConfig =
        new StorageConfig(1 << 20, 16 << 20, 8 << 10, 1 << 10, 16 << 10, 16 << 10, 256 << 10);
    startWithCompactedTopic(Map.of("delete.retention.ms", "1000"));
    appendRecord("deleted", "value");
    appendRecord("deleted", null);
    appendRecords(1, 3);
    cluster.scheduler.runForMillis(60_000);
    List<DecodedRecord> expected = List.of(records.get(4L));
    assertThat(TestBatches.decodeRecords(readBatches(1, 0))).isEqualTo(expected);
    enableTiering();
    awaitEviction(1, 2, 3);
    alterTopic("local.retention.ms", 3_600_000);
    if (!restartsWithBucket) {
      buckets.remove("a");
    }

    restartBroker(1);
    cluster.awaitInSync();

    assertThat(TestBatches.decodeRecords(readBatches(1, 0))).isEqualTo(expected);
  }

  @Test
  void retentionBySizeCountsTheSmallestReplica() {
    startWithCompactedTopic(Map.of("min.compaction.lag.ms", "30000"));
    appendRecord("unchanged", "value");
    appendRecords(1, 300);
    int leaderId = cluster.getProcess(1).getGroups(groupId).getLeaderNodeId(groupId);
    cluster.kill(leaderId);
    int otherId = leaderId % 3 + 1;
    awaitCompaction(otherId, otherId % 3 + 1);
    enableTieringThrough(otherId);
    cluster.start(leaderId);
    awaitEviction(1, 2, 3);
    alterTopic("retention.bytes", 5_000);
    cluster.scheduler.runForMillis(120_000);
    assertThat(TestBatches.decodeRecords(readBatches(leaderId, 0)))
        .element(1)
        .extracting(DecodedRecord::offset)
        .isEqualTo(1L);
    assertThat(getHost(otherId).getLogStartOffset(groupId)).isZero();

    appendRecords(1, 90);

    waitUntil(
        "the compacted range expires", () -> getHost(otherId).getLogStartOffset(groupId) > 300);
  }

  private void startWithCompactedTopic(Map<String, String> overrides) {
    cluster.startAll();
    Map<String, String> settings = new HashMap<>(overrides);
    settings.putAll(
        Map.of(
            "cleanup.policy", "compact", "segment.ms", "2000", "min.cleanable.dirty.ratio", "0"));
    admin.call("POST", "/v1/topics", new TopicInfo.CreateRequest(TOPIC, 1, settings));
    cluster.awaitInSync();
    groupId = cluster.getPartition(TOPIC, 0).groupId();
  }

  private void appendRecord(String key, String value) {
    long nowMillis = cluster.getProcess(1).getLoop().currentTimeMillis();
    byte[] batch = TestBatches.createBatch(TestBatches.createRecord(nowMillis, key, value));
    PartitionError error =
        callPartition(
            1, (host, done) -> host.append(groupId, batch, (result, _) -> done.accept(result)));
    assertThat(error).isEqualTo(PartitionError.NONE);
  }

  private void awaitCompaction(int... brokerIds) {
    for (int brokerId : brokerIds) {
      waitUntil(
          "broker " + brokerId + " has compacted its log", () -> getLocalBytes(brokerId) < 1_000);
    }
  }

  private void enableTiering() {
    enableTieringThrough(1);
  }

  private void enableTieringThrough(int brokerId) {
    Map<String, String> settings =
        Map.of(
            "cleanup.policy", "delete", "remote.storage.enable", "true", "local.retention.ms", "0");
    ControllerError error =
        cluster.callController(
            brokerId,
            (client, done) ->
                client.alterTopicConfig(TOPIC, settings, List.of(), Map.of(), false, false, done));
    assertThat(error).isEqualTo(ControllerError.NONE);
  }
}
