package io.stretchlog.broker;

import io.stretchlog.kafka.KafkaService;
import io.stretchlog.partition.PartitionStats;
import io.stretchlog.replication.host.ReplicationNode;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.AdjustableLimit;
import io.stretchlog.transport.EventLoop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the sum of a broker's state, buffers and caches within two thirds of its heap, although
 * their own limits add up to more. The collector needs the rest. State cannot shrink, so buffers
 * get what it leaves, and caches what those leave. Confined to the core loop. See
 * journal/bugs/accepted-partitions-exhaust-heap.md.
 */
public final class HeapBudget {
  private static final Logger LOG = LoggerFactory.getLogger(HeapBudget.class);

  private static final long INTERVAL_MILLIS = 250;

  /** Counting the state visits every partition with a gap or a bucket. */
  private static final int INTERVALS_PER_ESTIMATE = 8;

  /** Each buffer and cache keeps this fraction of its own limit. */
  private static final int MIN_LIMIT_DIVISOR = 8;

  /** An empty broker, with its cache of indexes. */
  private static final long BASE_BYTES = 32 << 20;

  /** The fraction of the heap for the caches of decoded blocks and of objects. */
  private static final int READ_CACHE_DIVISOR = 16;

  private static final long REPLICA_BYTES = 10 << 10;
  private static final long SEGMENT_BYTES = 1 << 10;
  private static final long OBJECT_BYTES = 200;

  /** With its part of the archives' filters and of the transaction indexes. */
  private static final long PRODUCER_BYTES = 150;

  private static final long CONNECTION_BYTES = 8 << 10;
  private static final long FETCH_CURSOR_BYTES = 250;

  private final EventLoop loop;
  private final long heapBytes;
  private final Storage storage;
  private final BrokerNode node;
  private final ClientServices clients;

  /** Each list begins with the limit that is lowered last. */
  private final List<AdjustableLimit> buffers;

  private final List<AdjustableLimit> caches;
  private long stateBytes;
  private long intervalCount;

  /** Starts to adjust the limits, for as long as {@code loop} runs. */
  public static void startAdjusting(
      EventLoop loop, long heapBytes, Storage storage, BrokerNode node, ClientServices clients) {
    loop.scheduleAligned(
        INTERVAL_MILLIS, new HeapBudget(loop, heapBytes, storage, node, clients)::adjustLimits);
  }

  private HeapBudget(
      EventLoop loop, long heapBytes, Storage storage, BrokerNode node, ClientServices clients) {
    this.loop = loop;
    this.heapBytes = heapBytes;
    this.storage = storage;
    this.node = node;
    this.clients = clients;
    ReplicationNode replication = node.getReplication();
    KafkaService kafka = clients.getKafka();
    buffers =
        List.of(
            replication.getLimits().uncommittedEntries(),
            kafka.getListener().getRequestBudget().getTotal(),
            kafka.getProduceLimits().getConversionBudget());
    caches =
        List.of(
            replication.getLimits().pinnedEntries(),
            replication.getLimits().retainedEntries(),
            storage.getTailCacheLimit());
  }

  private void adjustLimits() {
    long targetBytes = heapBytes / 3 * 2;
    if (intervalCount++ % INTERVALS_PER_ESTIMATE == 0) {
      long previousBytes = stateBytes;
      stateBytes = estimateStateBytes();
      if (stateBytes > targetBytes && previousBytes <= targetBytes) {
        LOG.warn(
            "Replicas, producers, groups and connections take about {} of the heap's {} MiB, so"
                + " buffers and caches are at their minimum; add brokers or raise -Xmx",
            stateBytes >> 20,
            heapBytes >> 20);
      }
    }
    // These queues are bounded by the buffers that feed them, and mostly share their arrays.
    long queuedBytes =
        node.getReplication().getQueuedMessageBytes() + storage.getStats().segmentUnwrittenBytes();
    distributeBytes(distributeBytes(targetBytes - stateBytes, buffers) - queuedBytes, caches);
    loop.scheduleAligned(INTERVAL_MILLIS, this::adjustLimits);
  }

  /** Offers each of {@code limits} what the earlier ones do not use, and returns the rest. */
  private static long distributeBytes(long availableBytes, List<AdjustableLimit> limits) {
    long remainingBytes = availableBytes;
    for (AdjustableLimit limit : limits) {
      long maxBytes = limit.getMaxBytes();
      limit.setLimitBytes(Math.clamp(remainingBytes, maxBytes / MIN_LIMIT_DIVISOR, maxBytes));
      remainingBytes -= limit.getUsedBytes();
    }
    return remainingBytes;
  }

  private long estimateStateBytes() {
    PartitionStats partitions = node.getPartitionNode().getStats();
    KafkaService.Stats kafka = clients.getKafka().getStats();
    return BASE_BYTES
        + heapBytes / READ_CACHE_DIVISOR
        + REPLICA_BYTES * partitions.replicaCount()
        + SEGMENT_BYTES * storage.getSegmentCount()
        + OBJECT_BYTES * partitions.remote().objectCount()
        + PRODUCER_BYTES * partitions.producerCount()
        + CONNECTION_BYTES * kafka.listener().connectionCount()
        + FETCH_CURSOR_BYTES * kafka.fetch().cursorCount()
        + clients.getGroups().estimateHeapBytes();
  }
}
