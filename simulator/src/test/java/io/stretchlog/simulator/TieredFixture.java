package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.broker.BrokerNode;
import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionHost;
import io.stretchlog.partition.Partitions;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.partition.TestBatches;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.remote.RemoteStats;
import io.stretchlog.partition.remote.RemoteStorage;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * A simulated cluster with a bucket in each region, and a topic whose records are sealed after two
 * seconds and evicted once they are uploaded. Brokers 1, 2 and 3 hold its only partition.
 */
abstract class TieredFixture {
  static final String TOPIC = "history";
  static final List<Integer> BROKER_IDS = List.of(1, 2, 3);
  static final List<Integer> NODE_IDS = List.of(1001, 1002, 1003, 1, 2, 3);
  static final long TIMEOUT_MILLIS = 180_000;

  final SimulatedCluster cluster;
  final SimulatedAdmin admin;
  final Map<String, SimulatedObjectStore> buckets = new TreeMap<>();

  /** For the brokers that start from now on. */
  String instanceId = "";

  long lowFreeBytes;
  long cacheBytes = 32 << 10;
  long auditIntervalMillis = 86_400_000;
  long groupId;

  /** Added to the timestamps of the records that are appended from now on. */
  long timestampOffsetMillis;

  /** Every acknowledged record, by offset. */
  final TreeMap<Long, DecodedRecord> records = new TreeMap<>();

  private final Map<Integer, SimulatedDisk> backup = new TreeMap<>();

  TieredFixture() {
    this(1);
  }

  TieredFixture(long seed) {
    cluster = new SimulatedCluster(seed, 1);
    admin = cluster.getAdmin("a");
  }

  @BeforeEach
  void createBuckets() {
    for (String region : SimulatedCluster.REGIONS) {
      buckets.put(region, new SimulatedObjectStore(cluster.scheduler));
      buckets.get(region).claimBucket(instanceId);
    }
    cluster.brokerInitializer = this::connectBucket;
  }

  @AfterEach
  void assertNoFatalError() {
    assertThat(cluster.fatalErrors).isEmpty();
  }

  private void connectBucket(int nodeId, BrokerNode broker) {
    SimulatedObjectStore bucket = getBucket(nodeId);
    if (bucket != null) {
      broker
          .getPartitionNode()
          .setRemoteStorage(
              new RemoteStorage(
                  bucket,
                  broker.getLoops().getCoreLoop(),
                  instanceId,
                  broker.getAgent().getMetadata()::getImage,
                  new RemoteStorage.Limits(
                      16 << 10, 2 << 10, 4 << 10, cacheBytes, lowFreeBytes, auditIntervalMillis)));
    }
  }

  SimulatedObjectStore getBucket(int brokerId) {
    return buckets.get(SimulatedCluster.getRegion(brokerId));
  }

  /** Starts the cluster, and returns once every broker has evicted 300 records. */
  void startWithEvictedHistory() {
    startCluster();
    appendRecords(1, 300);
    awaitEviction(1, 2, 3);
  }

  void startCluster() {
    cluster.startAll();
    createTopic();
  }

  void createTopic() {
    Map<String, String> settings =
        Map.of("remote.storage.enable", "true", "segment.ms", "2000", "local.retention.ms", "0");
    admin
        .call("POST", "/v1/topics", new TopicInfo.CreateRequest(TOPIC, 1, settings))
        .parse(TopicInfo.class);
    cluster.awaitInSync();
    groupId = cluster.getPartition(TOPIC, 0).groupId();
    records.clear();
  }

  void deleteTopic() {
    UUID topicId = cluster.getImage().findTopic(TOPIC).id();
    assertThat(cluster.callController(1, (client, done) -> client.deleteTopic(topicId, done)))
        .isEqualTo(ControllerError.NONE);
  }

  ControllerError alterTopic(String setting, Object value) {
    return cluster.callController(
        1,
        (client, done) ->
            client.alterTopicConfig(
                TOPIC, Map.of(setting, value.toString()), List.of(), Map.of(), false, false, done));
  }

  /** Appends batches of three records of 300 bytes. Every seventh timestamp is out of order. */
  void appendRecords(int brokerId, int recordCount) {
    for (int count = 0; count < recordCount; count += 3) {
      long nowMillis =
          cluster.getProcess(brokerId).getLoop().currentTimeMillis() + timestampOffsetMillis;
      List<DecodedRecord> batch =
          IntStream.range(count, count + 3)
              .mapToObj(i ->
                  new DecodedRecord(-1, nowMillis - (i % 7 == 0 ? 500 : 0), "key", drawValue()))
              .toList();
      byte[] bytes =
          TestBatches.createBatch(
              batch.stream()
                  .map(
                      record -> TestBatches.createRecord(record.timestamp(), "key", record.value()))
                  .toArray(SimpleRecord[]::new));
      long offset =
          this.<Long>callPartition(
              brokerId,
              (host, done) ->
                  host.append(
                      groupId,
                      bytes,
                      (error, base) -> done.accept(error == PartitionError.NONE ? base : -1)));
      assertThat(offset).as("offset of an append").isNotNegative();
      for (DecodedRecord record : batch) {
        records.put(offset, new DecodedRecord(offset++, record.timestamp(), "key", record.value()));
      }
    }
  }

  private String drawValue() {
    byte[] bytes = new byte[150];
    cluster.scheduler.getRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  <T> T callPartition(int brokerId, BiConsumer<PartitionHost, Consumer<T>> call) {
    return callPartition(brokerId, groupId, call);
  }

  <T> T callPartition(int brokerId, long groupId, BiConsumer<PartitionHost, Consumer<T>> call) {
    SimulatedProcess process = cluster.getProcess(brokerId);
    AtomicReference<T> result = new AtomicReference<>();
    process
        .getOwnerLoop(groupId)
        .execute(() -> call.accept(process.getPartitions(groupId), result::set));
    cluster.scheduler.runUntil(() -> result.get() != null, TIMEOUT_MILLIS);
    return result.get();
  }

  ReadResult readBatches(int brokerId, long offset) {
    return callPartition(brokerId, (host, done) -> host.read(groupId, offset, 5_000, 100, done));
  }

  OffsetResult findOffset(int brokerId, long timestamp) {
    return callPartition(brokerId, (host, done) -> host.listOffset(groupId, timestamp, done));
  }

  void deleteRecords(int brokerId, long offset) {
    OffsetResult result =
        callPartition(brokerId, (host, done) -> host.deleteRecords(groupId, offset, done));
    assertThat(result.error()).isEqualTo(PartitionError.NONE);
    records.headMap(offset).clear();
  }

  /** Asserts that consumers and lookups by time find exactly {@link #records} on each broker. */
  void assertRecords(int... brokerIds) {
    for (int brokerId : brokerIds) {
      assertThat(consumeRecords(brokerId))
          .as("records on broker %d", brokerId)
          .containsExactlyElementsOf(records.values());
      long maxTimestamp =
          records.values().stream().mapToLong(DecodedRecord::timestamp).max().orElseThrow();
      List<Long> timestamps = new ArrayList<>(List.of(0L, maxTimestamp, maxTimestamp + 1));
      records.values().stream()
          .filter(record -> record.offset() % 41 == 0)
          .forEach(record -> timestamps.add(record.timestamp()));
      timestamps.forEach(timestamp -> assertLookup(brokerId, timestamp, timestamp));
      assertLookup(brokerId, Partitions.MAX_TIMESTAMP, maxTimestamp);
    }
  }

  private void assertLookup(int brokerId, long query, long timestamp) {
    OffsetResult expected =
        records.values().stream()
            .filter(record -> record.timestamp() >= timestamp)
            .findFirst()
            .map(record ->
                new OffsetResult(PartitionError.NONE, record.offset(), record.timestamp()))
            .orElse(new OffsetResult(PartitionError.NONE, Partitions.UNKNOWN, Partitions.UNKNOWN));
    assertThat(findOffset(brokerId, query)).as("lookup on broker %d", brokerId).isEqualTo(expected);
  }

  private List<DecodedRecord> consumeRecords(int brokerId) {
    List<DecodedRecord> consumed = new ArrayList<>();
    long deadlineMillis = cluster.scheduler.getNowMillis() + TIMEOUT_MILLIS;
    for (long offset = records.firstKey(); offset <= records.lastKey(); ) {
      assertThat(cluster.scheduler.getNowMillis())
          .as("time at offset %d on broker %d", offset, brokerId)
          .isLessThan(deadlineMillis);
      ReadResult result = readBatches(brokerId, offset);
      assertThat(result.error()).isEqualTo(PartitionError.NONE);
      if (result.batches().isEmpty()) {
        cluster.scheduler.runForMillis(100);
      }
      for (DecodedRecord record : TestBatches.decodeRecords(result)) {
        if (record.offset() >= offset) {
          consumed.add(record);
          offset = record.offset() + 1;
        }
      }
    }
    return consumed;
  }

  /** Runs until the brokers have every record in their buckets, and none on their disks. */
  void awaitEviction(int... brokerIds) {
    for (int brokerId : brokerIds) {
      waitUntil(
          "broker " + brokerId + " has evicted everything",
          () ->
              cluster.getProcess(brokerId).findLog(groupId) != null
                  && getHost(brokerId).getEndOffset(groupId) > records.lastKey()
                  && getLocalBytes(brokerId) == 0
                  && !hasGaps(brokerId));
    }
  }

  void awaitState(int brokerId, BucketState state) {
    waitUntil(
        "broker " + brokerId + " reports " + state, () -> getStats(brokerId).state() == state);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    cluster.waitUntil(description, condition, TIMEOUT_MILLIS);
  }

  void restartBroker(int brokerId) {
    cluster.powerOff(brokerId);
    cluster.start(brokerId);
  }

  void replaceDisk(int brokerId) {
    cluster.kill(brokerId);
    cluster.wipeDisk(brokerId);
    cluster.start(brokerId);
  }

  /** Leaves the cluster stopped. */
  void takeBackup() {
    NODE_IDS.forEach(cluster::kill);
    NODE_IDS.forEach(nodeId -> backup.put(nodeId, cluster.getDisk(nodeId).copy()));
  }

  void restoreBackup() {
    backup.forEach((nodeId, disk) -> cluster.getDisk(nodeId).restore(disk));
    NODE_IDS.forEach(cluster::start);
    cluster.awaitInSync();
  }

  PartitionHost getHost(int brokerId) {
    return cluster.getProcess(brokerId).getPartitions(groupId);
  }

  boolean hasGaps(int brokerId) {
    return cluster.getProcess(brokerId).getGroups(groupId).hasGaps(groupId);
  }

  long getLocalBytes(int brokerId) {
    return cluster.getProcess(brokerId).findLog(groupId).getSizeBytes();
  }

  RemoteStats getStats(int brokerId) {
    return cluster.getProcess(brokerId).getPartitionStats().remote();
  }

  /** Returns the bytes that the broker's current process has copied into gaps. */
  long getCopiedBytes(int brokerId) {
    return cluster.getProcess(brokerId).getPartitionStats().backfill().copiedBytes();
  }

  static RemoteObject parseKey(String key) {
    return RemoteObject.parseName(key.substring(key.lastIndexOf('/') + 1));
  }
}
