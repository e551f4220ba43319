package io.stretchlog.partition.producer;

import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.partition.proto.PartitionProto.ProducerSection;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.FeatureLevel;
import java.util.function.Consumer;

/**
 * The component of a partition's replicated state that deduplicates idempotent batches. Below
 * feature level 2 it forgets the producers that it evicts. From that level it moves them into an
 * archive, which {@code apply} never reads: a batch of a producer that may be there is refused
 * until a gateway has restored the state or proved its absence. See journal/producer-archive.md.
 *
 * <p>Invariant: the state of a producer whose last batch starts at or after {@code
 * archiveEndOffset} is in the table. If that batch starts between {@code archiveStartOffset} and
 * that offset, the state is in the archive, and the table may hold a copy.
 */
public final class ProducerRegistry {
  /** Bounds a snapshot. Replicas with different values would diverge. */
  public static final int MAX_PRODUCER_COUNT = 131_072;

  private static final int INITIAL_LEVEL_MAX_PRODUCER_COUNT = 16_384;

  /** How many producers a full table archives at once. */
  private static final int ARCHIVED_PRODUCER_COUNT = 16_384;

  private final ProducerTable table;
  private final DisplacedBatches displacedBatches;
  private final CancelledBatches cancelledBatches;
  private long archiveStartOffset;
  private long archiveEndOffset;
  private Consumer<StoredBatch> archiveWriter = block -> {};

  public ProducerRegistry(PartitionSnapshot snapshot) {
    ProducerSection section = snapshot.getProducerSection();
    table = ProducerTable.parseSnapshot(snapshot);
    displacedBatches = DisplacedBatches.parseSection(section);
    cancelledBatches = new CancelledBatches(section);
    archiveStartOffset = section.getArchiveStartOffset();
    archiveEndOffset = section.getArchiveEndOffset();
  }

  /** Sets the receiver of new archive blocks, which are equal on every replica. */
  public void setArchiveWriter(Consumer<StoredBatch> archiveWriter) {
    this.archiveWriter = archiveWriter;
  }

  public void checkInvariants(long endOffset) {
    if (archiveStartOffset < 0
        || archiveStartOffset > archiveEndOffset
        || archiveEndOffset > endOffset) {
      throw new IllegalArgumentException(
          "offsets are out of order: archive start %d, archive end %d, end %d"
              .formatted(archiveStartOffset, archiveEndOffset, endOffset));
    }
  }

  public void writeSnapshot(PartitionSnapshot.Builder snapshot, int featureLevel) {
    table.writeSnapshot(snapshot, featureLevel);
    if (featureLevel >= FeatureLevel.LEVEL_2) {
      displacedBatches.writeSection(
          snapshot
              .getProducerSectionBuilder()
              .setArchiveStartOffset(archiveStartOffset)
              .setArchiveEndOffset(archiveEndOffset));
      cancelledBatches.writeSection(snapshot.getProducerSectionBuilder());
    }
  }

  /**
   * Checks the sequence of {@code batch}, and records the batch if it is new and has records.
   *
   * @return {@code endOffset} if the batch is new, the lower offset of its earlier copy, or a
   *     {@link BatchRefusal}
   */
  public long admitBatch(byte[] batch, long endOffset, int featureLevel) {
    long producerId = BatchHeader.getProducerId(batch);
    if (producerId < 0) {
      return endOffset;
    }
    if (needsLookup(producerId) && BatchHeader.getSearchedOffset(batch) != archiveEndOffset) {
      return BatchRefusal.LOOKUP_REQUIRED.encodeResult();
    }
    if (BatchHeader.isHeaderOnly(batch)) {
      return table.findDuplicate(batch, endOffset);
    }
    if (cancelledBatches.containsBatch(batch)
        && table.findDuplicate(batch, endOffset) == endOffset) {
      return BatchRefusal.OUT_OF_ORDER_SEQUENCE.encodeResult();
    }
    if (displacedBatches.detectRenumberedRetry(producerId, batch, endOffset)) {
      return BatchRefusal.RENUMBERED_RETRY.encodeResult();
    }
    long result = table.admitBatch(batch, endOffset, featureLevel);
    enforceCountLimit(featureLevel);
    return result;
  }

  /** Applies {@code evict_producers}, which a broker may have proposed before level 2. */
  public void evictProducersBelow(long offset, int featureLevel) {
    if (featureLevel < FeatureLevel.LEVEL_2) {
      table.removeProducersBelow(offset);
    }
  }

  /** Applies a command of feature level 2 or above. */
  public void applyCommand(ProducerCommand command, long endOffset) {
    switch (command.getCommandCase()) {
      case ARCHIVE_BELOW -> archiveProducersBelow(command.getArchiveBelow());
      case EXPIRE_BELOW -> {
        archiveStartOffset = Math.clamp(command.getExpireBelow(), archiveStartOffset, endOffset);
        archiveEndOffset = Math.max(archiveEndOffset, archiveStartOffset);
        table.removeProducersBelow(archiveStartOffset);
        displacedBatches.removeProducersBelow(archiveStartOffset);
      }
      case RESTORE -> restoreProducer(command.getRestore());
      case RECORD_DISPLACEMENT, REMOVE_DISPLACEMENT ->
          displacedBatches.applyCommand(command, endOffset);
      case CANCEL_BATCH -> cancelledBatches.addBatch(command.getCancelBatch());
      case COMMAND_NOT_SET -> throw new IllegalStateException("unknown command: " + command);
    }
  }

  /** After a later eviction, the archive may hold a newer state than the one that was found. */
  private void restoreProducer(ProducerCommand.Restore restore) {
    if (restore.getSearchedOffset() == archiveEndOffset
        && !restore.getState().isEmpty()
        && needsLookup(restore.getProducerId())) {
      table.putProducer(
          new EncodedProducer(restore.getProducerId(), restore.getState().toByteArray()));
      enforceCountLimit(FeatureLevel.LEVEL_2);
    }
  }

  private void enforceCountLimit(int featureLevel) {
    int maxCount =
        featureLevel == FeatureLevel.INITIAL
            ? INITIAL_LEVEL_MAX_PRODUCER_COUNT
            : MAX_PRODUCER_COUNT;
    if (table.getProducerCount() <= maxCount) {
      return;
    }
    if (featureLevel < FeatureLevel.LEVEL_2) {
      table.evictOldestProducer();
    } else {
      archiveProducersBelow(table.findEvictionOffset(maxCount + 1L - ARCHIVED_PRODUCER_COUNT));
    }
  }

  private void archiveProducersBelow(long offset) {
    // The archive already has these restored states.
    table.removeProducersBelow(Math.min(offset, archiveEndOffset));
    for (StoredBatch block :
        ArchiveBlock.encodeBlocks(archiveEndOffset, table.removeProducersBelow(offset))) {
      archiveEndOffset = block.getEndOffset();
      archiveWriter.accept(block);
    }
  }

  /** Returns whether only the archive can tell the state of {@code producerId}. */
  public boolean needsLookup(long producerId) {
    return hasArchive() && !table.containsProducer(producerId);
  }

  public boolean hasArchive() {
    return archiveStartOffset < archiveEndOffset;
  }

  public long getArchiveStartOffset() {
    return archiveStartOffset;
  }

  public long getArchiveEndOffset() {
    return archiveEndOffset;
  }

  public ProducerTable getTable() {
    return table;
  }
}
