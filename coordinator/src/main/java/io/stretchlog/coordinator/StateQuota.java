package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.QuotaUsage;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Limits one kind of group state over all shards on this broker, in serialized bytes. */
final class StateQuota {
  /** Separate quotas, so that groups can still rebalance when the offsets are at their limit. */
  record Quotas(StateQuota offsets, StateQuota members, StateQuota transactionalIds) {
    long estimateHeapBytes() {
      return HEAP_BYTES_PER_BYTE
          * (offsets.usedBytes + members.usedBytes + transactionalIds.usedBytes);
    }

    static Quotas readFrom(Tuning tuning) {
      long configuredMib = tuning.get(Settings.GROUPS_MAX_STATE_MIB);
      long maxBytes =
          configuredMib > 0
              ? configuredMib << 20
              : Math.min(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, MAX_DEFAULT_BYTES);
      return new Quotas(
          new StateQuota("committed offsets", maxBytes, Errors.INVALID_COMMIT_OFFSET_SIZE),
          new StateQuota("group members", maxBytes, Errors.GROUP_MAX_SIZE_REACHED),
          new StateQuota("transactional ids", maxBytes, Errors.COORDINATOR_NOT_AVAILABLE));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(StateQuota.class);

  /** The library's objects and the copies of a snapshot take about eight times the counted size. */
  private static final int HEAP_BYTES_PER_BYTE = 8;

  private static final int HEAP_DIVISOR = 32;

  /** A shard's snapshot must fit into one array. */
  private static final long MAX_DEFAULT_BYTES = 512 << 20;

  private final String description;
  private final long maxBytes;
  private final Errors error;
  private long usedBytes;
  private long refusalCount;

  private StateQuota(String description, long maxBytes, Errors error) {
    this.description = description;
    this.maxBytes = maxBytes;
    this.error = error;
  }

  /** {@code byteCount} is negative for state that is released. */
  void addBytes(long byteCount) {
    usedBytes += byteCount;
  }

  QuotaUsage getUsage() {
    return QuotaUsage.newBuilder().setUsedBytes(usedBytes).setMaxBytes(maxBytes).build();
  }

  /**
   * Throws the client's error if this kind of state would outgrow the limit of a broker with {@code
   * usage}.
   */
  void checkGrowth(long growthBytes, int nodeId, QuotaUsage usage) {
    if (usage.getUsedBytes() + growthBytes <= usage.getMaxBytes()) {
      return;
    }
    String message =
        "%s take %d bytes on broker %d, and %d more would exceed the limit of %d; delete groups, or raise the heap or groups.max_state_mib"
            .formatted(description, usage.getUsedBytes(), nodeId, growthBytes, usage.getMaxBytes());
    if (Long.bitCount(++refusalCount) == 1) {
      LOG.warn("Refused {} requests so far: {}", refusalCount, message);
    }
    throw error.exception(message);
  }
}
