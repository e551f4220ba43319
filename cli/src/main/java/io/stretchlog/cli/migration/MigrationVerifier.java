package io.stretchlog.cli.migration;

import static io.stretchlog.cli.migration.Finding.Severity.BLOCKER;

import io.stretchlog.cli.migration.LastRecordReader.LastRecord;
import io.stretchlog.cli.migration.MigrationCheck.Report;
import io.stretchlog.metadata.TopicConfigKey;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/** Compares topics that no longer change in Kafka with their copies. It changes neither cluster. */
public final class MigrationVerifier {
  /** The clients of one cluster. */
  public record Clients(Admin admin, Consumer<byte[], byte[]> consumer) {}

  /** A record that is this close to its expiry may already be gone from the copy. */
  private static final long EXPIRY_MARGIN_MILLIS = Duration.ofMinutes(10).toMillis();

  /** About 130 MB of heap. */
  private static final int MAX_KEY_COUNT = 500_000;

  private static final String OFFSET_REMEDY =
      "let it reach the end in Kafka, or stop MirrorMaker and run kafka-consumer-groups"
          + " --reset-offsets --to-offset OFFSET --execute --group GROUP --topic TOPIC:PARTITION";

  private final Clients source;
  private final Consumer<byte[], byte[]> uncommittedSource;
  private final Clients target;
  private final Duration timeout;
  private final Findings findings = new Findings();

  /** The partitions that exist in both clusters. */
  private final Set<TopicPartition> partitions = new HashSet<>();

  /** The partitions that have a finding. */
  private final Set<TopicPartition> incompletePartitions = new HashSet<>();

  private final Map<String, CleanupSettings> sourceSettings = new HashMap<>();

  /** For each complete partition, the translations of its groups' offsets in Kafka. */
  private final Map<TopicPartition, Map<Long, Long>> translatedOffsets = new HashMap<>();

  /** Of each complete partition's last committed record in Kafka, which markers can follow. */
  private final Map<TopicPartition, Long> lastRecordOffsets = new HashMap<>();

  /** The offset after each copy's last committed record. Markers can follow it there too. */
  private final Map<TopicPartition, Long> copiedEndOffsets = new HashMap<>();

  /** Of the consumers, only {@code uncommittedSource} has {@code read_uncommitted}. */
  public MigrationVerifier(
      Clients source,
      Consumer<byte[], byte[]> uncommittedSource,
      Clients target,
      Duration timeout) {
    this.source = source;
    this.uncommittedSource = uncommittedSource;
    this.target = target;
    this.timeout = timeout;
  }

  /**
   * Compares the topics and their groups' offsets.
   *
   * @param selectedTopics empty for all topics
   */
  public Report verifyTopics(Collection<String> selectedTopics)
      throws ExecutionException, InterruptedException {
    Set<String> topics =
        selectedTopics.isEmpty()
            ? source.admin().listTopics().names().get()
            : Set.copyOf(selectedTopics);
    String clusterId = source.admin().describeCluster().clusterId().get();
    if (Objects.equals(clusterId, target.admin().describeCluster().clusterId().get())) {
      findings.addFinding(
          BLOCKER,
          "cluster",
          String.valueOf(clusterId),
          "--source and --target have the same cluster id, so nothing is compared");
      return new Report(topics.size(), 0, 0, findings.toList());
    }
    int partitionCount = comparePartitions(topics);
    sourceSettings.putAll(readSettings(source));
    compareSettings();
    compareLastRecords();
    compareFirstRecords();
    var groupOffsets = readGroupOffsets(source);
    compareAllRecords(groupOffsets.values());
    var copiedOffsets = readGroupOffsets(target);
    findOpenTransactions();
    compareGroups(groupOffsets, copiedOffsets);
    findDeletedOffsets(groupOffsets, copiedOffsets);
    return new Report(topics.size(), partitionCount, groupOffsets.size(), findings.toList());
  }

  private Map<String, Map<TopicPartition, Long>> readGroupOffsets(Clients cluster)
      throws ExecutionException, InterruptedException {
    var groupOffsets = GroupOffsets.readAllGroups(cluster.admin());
    groupOffsets.values().forEach(offsets -> offsets.keySet().retainAll(partitions));
    groupOffsets.values().removeIf(Map::isEmpty);
    return groupOffsets;
  }

  private int comparePartitions(Set<String> topics)
      throws ExecutionException, InterruptedException {
    Set<String> copiedTopics = new HashSet<>(target.admin().listTopics().names().get());
    copiedTopics.retainAll(topics);
    Map<String, TopicDescription> copies =
        target.admin().describeTopics(copiedTopics).allTopicNames().get();
    int partitionCount = 0;
    for (TopicDescription topic :
        source.admin().describeTopics(topics).allTopicNames().get().values()) {
      partitionCount += topic.partitions().size();
      TopicDescription copy = copies.get(topic.name());
      if (copy == null || copy.partitions().size() < topic.partitions().size()) {
        findings.addFinding(
            BLOCKER, "topic", topic.name(), "the topic or some of its partitions are not copied");
      } else {
        if (copy.partitions().size() > topic.partitions().size()) {
          findings.addFinding(
              BLOCKER,
              "topic",
              topic.name(),
              "the copy has more partitions, so keys would change their partition: delete it, and"
                  + " copy the topic again");
        }
        topic
            .partitions()
            .forEach(info -> partitions.add(new TopicPartition(topic.name(), info.partition())));
      }
    }
    return partitionCount;
  }

  private Map<String, CleanupSettings> readSettings(Clients cluster)
      throws ExecutionException, InterruptedException {
    List<ConfigResource> resources =
        partitions.stream()
            .map(partition -> new ConfigResource(ConfigResource.Type.TOPIC, partition.topic()))
            .distinct()
            .toList();
    return cluster.admin().describeConfigs(resources).all().get().entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().name(), entry -> new CleanupSettings(entry.getValue())));
  }

  /** Finds a copy that may be complete now, but would lose records later. */
  private void compareSettings() throws ExecutionException, InterruptedException {
    readSettings(target)
        .forEach((topic, copy) -> {
          CleanupSettings original = Objects.requireNonNull(sourceSettings.get(topic));
          for (TopicConfigKey key : copy.findStricterSettings(original)) {
            findings.addFinding(
                BLOCKER,
                "topic",
                topic,
                "%s is %s in Stretchlog and %s in Kafka"
                        .formatted(
                            key.getSettingName(), copy.getString(key), original.getString(key))
                    + ", so the copy would remove records that Kafka retains: set one value on both"
                    + " topics");
          }
        });
  }

  /** Finds a copy that is behind or has stopped, without reading all of it. */
  private void compareLastRecords() {
    Map<TopicPartition, LastRecord> originals =
        LastRecordReader.readLastRecords(source.consumer(), partitions, timeout);
    Map<TopicPartition, LastRecord> copies =
        LastRecordReader.readLastRecords(target.consumer(), originals.keySet(), timeout);
    copies.forEach((partition, copy) -> copiedEndOffsets.put(partition, copy.offset() + 1));
    originals.forEach((partition, last) -> {
      Fingerprint original = last.fingerprint();
      LastRecord copy = copies.get(partition);
      if (copy == null
          ? !hasExpired(partition, original)
          : !original.matchesCopy(copy.fingerprint())) {
        incompletePartitions.add(partition);
        findings.addFinding(
            BLOCKER,
            "partition",
            partition.toString(),
            "Kafka's last record is not the last one in Stretchlog: stop the producers and wait;"
                + " if this stays, look for a failed task in MirrorMaker's log");
      }
    });
  }

  private boolean hasExpired(TopicPartition partition, Fingerprint record) {
    long minTimestamp = getMinRetainedTimestamp(partition);
    return minTimestamp > 0 && record.timestamp() < minTimestamp;
  }

  /** Finds records that the copy has deleted by time, without reading all of it. */
  private void compareFirstRecords() {
    Map<TopicPartition, Long> timestamps = new HashMap<>();
    target
        .consumer()
        .beginningOffsets(partitions)
        .forEach((partition, startOffset) -> {
          if (startOffset > 0
              && !hasSizeLimit(partition)
              && !hasPolicy(partition, TopicConfig.CLEANUP_POLICY_COMPACT)) {
            timestamps.put(partition, getMinRetainedTimestamp(partition));
          }
        });
    Map<TopicPartition, OffsetAndTimestamp> copies = target.consumer().offsetsForTimes(timestamps);
    source
        .consumer()
        .offsetsForTimes(timestamps)
        .forEach((partition, original) -> {
          OffsetAndTimestamp copy = copies.get(partition);
          if (original != null && (copy == null || copy.timestamp() > original.timestamp())) {
            incompletePartitions.add(partition);
            findings.addFinding(
                BLOCKER,
                "partition",
                partition.toString(),
                "Stretchlog has deleted records that Kafka retains: set retention.ms on the Kafka"
                    + " topic, and copy it again");
          }
        });
  }

  /** Finds a batch that MirrorMaker has dropped, and translates {@code groupOffsets}. */
  private void compareAllRecords(Collection<Map<TopicPartition, Long>> groupOffsets) {
    Map<TopicPartition, Long> sourceEnds = source.consumer().endOffsets(partitions);
    Map<TopicPartition, Long> targetEnds = target.consumer().endOffsets(partitions);
    Map<TopicPartition, Long> sourceStarts = source.consumer().beginningOffsets(partitions);
    Map<TopicPartition, Long> targetStarts = target.consumer().beginningOffsets(partitions);
    for (TopicPartition partition : partitions) {
      long sourceEnd = sourceEnds.getOrDefault(partition, 0L);
      long targetEnd = targetEnds.getOrDefault(partition, 0L);
      if ((sourceEnd == 0 && targetEnd == 0) || incompletePartitions.contains(partition)) {
        continue;
      }
      Set<Long> offsets =
          groupOffsets.stream()
              .map(group -> group.get(partition))
              .filter(Objects::nonNull)
              .collect(Collectors.toSet());
      var originals = readPartition(source.consumer(), partition, sourceEnd);
      var copies = readPartition(target.consumer(), partition, targetEnd);
      RecordComparison comparison =
          new RecordComparison(
              originals, copies, describeCleanup(partition), offsets, MAX_KEY_COUNT);
      String difference = comparison.findDifference();
      if (difference == null) {
        lastRecordOffsets.put(partition, comparison.getLastOriginalOffset());
        translatedOffsets.put(
            partition,
            offsets.stream()
                .collect(Collectors.toMap(offset -> offset, comparison::translateOffset)));
        var uncommitted = readPartition(uncommittedSource, partition, sourceEnd);
        boolean hasAbortedRecord =
            comparison.getOriginalCount() < sourceEnd - sourceStarts.getOrDefault(partition, 0L)
                && findAbortedRecord(
                    partition,
                    new AbortedRecordFinder(originals, uncommitted, copies, MAX_KEY_COUNT));
        if (!hasAbortedRecord) {
          findForeignRecord(partition, comparison, targetEnd);
        }
      } else if (comparison.getExtraKeyOffset() != null) {
        if (!reportLeadingRecords(
            partition, comparison, comparison.getExtraKeyOffset(), targetEnd)) {
          findings.addFinding(
              BLOCKER,
              "partition",
              partition + " lacks " + difference,
              "Stretchlog has a key that Kafka does not have: copy the topic again");
        }
      } else if (targetStarts.getOrDefault(partition, 0L) > 0 && hasSizeLimit(partition)) {
        findings.addFinding(
            BLOCKER,
            "partition",
            partition + " lacks " + difference,
            "Stretchlog lacks records that Kafka retains: raise retention.bytes and retention.ms on"
                + " the Kafka topic and copy it again, or give them up with kafka-delete-records in"
                + " Kafka");
      } else {
        findings.addFinding(
            BLOCKER,
            "partition",
            partition + " lacks " + difference,
            "a record is missing in Stretchlog: correct the failure in MirrorMaker's log, such as"
                + " a max.message.bytes below the uncompressed size, and copy the topic again");
      }
    }
    source
        .consumer()
        .endOffsets(partitions)
        .forEach((partition, endOffset) -> {
          if (!endOffset.equals(sourceEnds.get(partition))) {
            findings.addFinding(
                BLOCKER,
                "partition",
                partition.toString(),
                "Kafka has received records during the comparison: stop the producers");
          }
        });
  }

  private Iterable<ConsumerRecord<byte[], byte[]>> readPartition(
      Consumer<byte[], byte[]> consumer, TopicPartition partition, long endOffset) {
    return () -> new PartitionIterator(consumer, partition, endOffset, timeout);
  }

  private boolean findAbortedRecord(TopicPartition partition, AbortedRecordFinder finder) {
    Long offset = finder.findCopyOffset();
    if (offset != null) {
      findings.addFinding(
          BLOCKER,
          "partition",
          partition + " at offset " + offset,
          "Stretchlog has a record that was aborted in Kafka: set MirrorMaker's"
              + " consumer.isolation.level to read_committed, and copy the topic again");
    }
    return offset != null;
  }

  private void findForeignRecord(
      TopicPartition partition, RecordComparison comparison, long targetEnd) {
    Long offset = comparison.findForeignOffset();
    if (offset != null && !reportLeadingRecords(partition, comparison, offset, targetEnd)) {
      findings.addFinding(
          BLOCKER,
          "partition",
          partition + " at offset " + offset,
          "Stretchlog has a record that Kafka does not have, and that groups could skip: if a"
              + " producer has moved too early, save its records, and copy the topic again");
    }
  }

  /** Returns whether Kafka may have deleted all from {@code extraOffset} to its first record. */
  private boolean reportLeadingRecords(
      TopicPartition partition, RecordComparison comparison, long extraOffset, long targetEnd) {
    long endOffset = Math.min(comparison.findCopyOfFirstOriginal(), targetEnd);
    long deletedCount =
        source.consumer().beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
    if (extraOffset >= endOffset || endOffset - extraOffset > deletedCount) {
      return false;
    }
    findings.addFinding(
        BLOCKER,
        "partition",
        partition + " before offset " + endOffset,
        "Stretchlog starts with records that Kafka does not have: if a producer has moved too"
            + " early, they may be its only copies, so save them; if Kafka has deleted them, run"
            + " kafka-delete-records in Stretchlog with this offset");
    return true;
  }

  /** Neither MirrorMaker nor the comparison reads past the start of an open transaction. */
  private void findOpenTransactions() {
    Map<TopicPartition, Long> stableOffsets = source.consumer().endOffsets(partitions);
    uncommittedSource
        .endOffsets(partitions)
        .forEach((partition, endOffset) -> {
          if (endOffset > stableOffsets.getOrDefault(partition, 0L)) {
            findings.addFinding(
                BLOCKER,
                "partition",
                partition.toString(),
                "a transaction is open in Kafka: stop the producers, and wait until it has ended");
          }
        });
  }

  private RecordComparison.Cleanup describeCleanup(TopicPartition partition) {
    long minUncompactedTimestamp = 0;
    if (hasPolicy(partition, TopicConfig.CLEANUP_POLICY_COMPACT)) {
      long lagMillis = getSettings(partition).getLong(TopicConfigKey.MIN_COMPACTION_LAG_MS);
      minUncompactedTimestamp = lagMillis == 0 ? Long.MAX_VALUE : getMinTimestamp(lagMillis);
    }
    return new RecordComparison.Cleanup(
        getMinRetainedTimestamp(partition), minUncompactedTimestamp);
  }

  private boolean hasSizeLimit(TopicPartition partition) {
    return getSettings(partition).getLong(TopicConfigKey.RETENTION_BYTES) >= 0;
  }

  private long getMinRetainedTimestamp(TopicPartition partition) {
    long retentionMillis = getSettings(partition).getLong(TopicConfigKey.RETENTION_MS);
    if (retentionMillis < 0 || !hasPolicy(partition, TopicConfig.CLEANUP_POLICY_DELETE)) {
      return 0;
    }
    return getMinTimestamp(retentionMillis);
  }

  private static long getMinTimestamp(long maxAgeMillis) {
    long marginMillis = Math.min(EXPIRY_MARGIN_MILLIS, maxAgeMillis / 2);
    return Math.max(0, System.currentTimeMillis() - maxAgeMillis + marginMillis);
  }

  private boolean hasPolicy(TopicPartition partition, String policy) {
    return getSettings(partition).hasPolicy(policy);
  }

  private CleanupSettings getSettings(TopicPartition partition) {
    return Objects.requireNonNull(sourceSettings.get(partition.topic()));
  }

  /** MirrorMaker does not copy the deletion or the expiry of an offset. */
  private void findDeletedOffsets(
      Map<String, Map<TopicPartition, Long>> originals,
      Map<String, Map<TopicPartition, Long>> copies) {
    copies.forEach((group, offsets) -> {
      for (TopicPartition partition : offsets.keySet()) {
        if (!originals.getOrDefault(group, Map.of()).containsKey(partition)) {
          findings.addFinding(
              BLOCKER,
              "group",
              GroupOffsets.formatName(group, partition),
              "the group has no offset in Kafka but one in Stretchlog, and could skip records: stop"
                  + " MirrorMaker and run kafka-consumer-groups --delete-offsets --group GROUP"
                  + " --topic TOPIC:PARTITION");
        }
      }
    });
  }

  /** Returns the first offset of each copy that is neither deleted nor about to expire. */
  private Map<TopicPartition, Long> readMinRetainedOffsets() {
    Map<TopicPartition, Long> offsets =
        new HashMap<>(target.consumer().beginningOffsets(partitions));
    Map<TopicPartition, Long> timestamps =
        partitions.stream()
            .filter(partition -> getMinRetainedTimestamp(partition) > 0)
            .collect(Collectors.toMap(partition -> partition, this::getMinRetainedTimestamp));
    target
        .consumer()
        .offsetsForTimes(timestamps)
        .forEach((partition, first) -> {
          if (first != null) {
            offsets.put(partition, first.offset());
          }
        });
    return offsets;
  }

  private void compareGroups(
      Map<String, Map<TopicPartition, Long>> originals,
      Map<String, Map<TopicPartition, Long>> copies) {
    Map<TopicPartition, Long> sourceEnds = source.consumer().endOffsets(partitions);
    Map<TopicPartition, Long> targetEnds = target.consumer().endOffsets(partitions);
    Map<TopicPartition, Long> sourceStarts = source.consumer().beginningOffsets(partitions);
    Map<TopicPartition, Long> minRetainedOffsets = readMinRetainedOffsets();
    originals.forEach((group, offsets) ->
        offsets.forEach((partition, offset) -> {
          Long copiedOffset = copies.getOrDefault(group, Map.of()).get(partition);
          String name = GroupOffsets.formatName(group, partition);
          long targetEnd = targetEnds.getOrDefault(partition, 0L);
          long copiedEnd = copiedEndOffsets.getOrDefault(partition, targetEnd);
          long translatedOffset =
              translatedOffsets
                  .getOrDefault(partition, Map.of())
                  .getOrDefault(offset, RecordComparison.NO_LIMIT);
          long maxOffset = translatedOffset < copiedEnd ? translatedOffset : targetEnd;
          boolean isAtEnd =
              offset >= sourceEnds.getOrDefault(partition, 0L)
                  || offset > lastRecordOffsets.getOrDefault(partition, RecordComparison.NO_LIMIT);
          long minOffset =
              offset >= sourceStarts.getOrDefault(partition, 0L) && maxOffset < targetEnd
                  ? minRetainedOffsets.getOrDefault(partition, 0L)
                  : 0;
          if (copiedOffset == null) {
            findings.addFinding(
                BLOCKER,
                "group",
                name,
                "the group has no offset in Stretchlog, and would skip records: if this stays,"
                    + " run kafka-consumer-groups --reset-offsets --to-earliest --execute --group"
                    + " GROUP --topic TOPIC:PARTITION");
          } else if (copiedOffset > maxOffset) {
            findings.addFinding(
                BLOCKER,
                "group",
                name + " belongs at offset " + maxOffset,
                "the group is further in Stretchlog than in Kafka, and would skip records: "
                    + OFFSET_REMEDY);
          } else if (isAtEnd && copiedOffset < copiedEnd) {
            findings.addFinding(
                BLOCKER,
                "group",
                name,
                "the group is at the end in Kafka but not in Stretchlog, and would read records"
                    + " again: wait, or reset it with --to-latest once all records are copied");
          } else if (maxOffset < minOffset) {
            findings.addFinding(
                BLOCKER,
                "group",
                name,
                "the group's oldest unread records are expiring, so auto.offset.reset could skip"
                    + " the later ones: let the group read them in Kafka first");
          } else if (copiedOffset < minOffset) {
            findings.addFinding(
                BLOCKER,
                "group",
                name + " belongs at offset " + maxOffset,
                "the group's next record in Stretchlog is deleted or about to expire, so"
                    + " auto.offset.reset could skip its unread records: "
                    + OFFSET_REMEDY);
          }
        }));
  }
}
