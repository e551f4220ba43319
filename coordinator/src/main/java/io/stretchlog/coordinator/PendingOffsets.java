package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.coordinator.proto.OffsetsProducer;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's index of the offsets of unfinished transactions, and of their producers. Both are
 * stored as records of types that the library never sees, because it would make every reader of its
 * latest state wait for them.
 */
final class PendingOffsets {
  /** The first byte of both record types. The library's types are far lower. */
  private static final byte TYPE_PREFIX = 0x7f;

  /** The key continues with the producer id. */
  private static final short PRODUCER_TYPE = TYPE_PREFIX << 8;

  /** The key continues with the fields of {@link Transaction} and the key of a committed offset. */
  private static final short OFFSET_TYPE = PRODUCER_TYPE + 1;

  private static final int OFFSET_HEADER_BYTES = 2 * Short.BYTES + 2 * Long.BYTES;

  record Transaction(long producerId, short epoch, long number) {}

  /** By transaction, the values of its offsets by their keys. */
  private final Map<Transaction, Map<ByteString, ByteString>> valuesByTransaction =
      new LinkedHashMap<>();

  /** In the order of the writes. */
  private final Map<ByteString, SequencedSet<Transaction>> transactionsByKey = new HashMap<>();

  private final Map<Long, OffsetsProducer> producersById = new LinkedHashMap<>();

  static boolean isOwnRecord(OffsetsRecord record) {
    return !record.getKey().isEmpty() && record.getKey().byteAt(0) == TYPE_PREFIX;
  }

  /** Returns a tombstone if {@code producer} is null. */
  static OffsetsRecord createProducerRecord(long producerId, @Nullable OffsetsProducer producer) {
    ByteBuffer key =
        ByteBuffer.allocate(Short.BYTES + Long.BYTES).putShort(PRODUCER_TYPE).putLong(producerId);
    OffsetsRecord.Builder record =
        OffsetsRecord.newBuilder().setKey(ByteString.copyFrom(key.flip()));
    return (producer == null ? record : record.setValue(producer.toByteString())).build();
  }

  static OffsetsRecord createPendingRecord(Transaction transaction, OffsetsRecord offset) {
    return createTombstone(transaction, offset.getKey()).toBuilder()
        .setValue(offset.getValue())
        .build();
  }

  static OffsetsRecord createTombstone(Transaction transaction, ByteString offsetKey) {
    ByteBuffer key =
        ByteBuffer.allocate(OFFSET_HEADER_BYTES + offsetKey.size())
            .putShort(OFFSET_TYPE)
            .putLong(transaction.producerId())
            .putShort(transaction.epoch())
            .putLong(transaction.number());
    offsetKey.copyTo(key);
    return OffsetsRecord.newBuilder().setKey(ByteString.copyFrom(key.flip())).build();
  }

  boolean isEmpty() {
    return transactionsByKey.isEmpty();
  }

  boolean isPending(ByteString offsetKey) {
    return transactionsByKey.containsKey(offsetKey);
  }

  OffsetsProducer getProducer(long producerId) {
    return producersById.getOrDefault(producerId, OffsetsProducer.getDefaultInstance());
  }

  List<Long> listProducerIdsUpdatedBefore(long timeMillis) {
    return producersById.entrySet().stream()
        .filter(entry -> entry.getValue().getUpdateMillis() < timeMillis)
        .map(Map.Entry::getKey)
        .toList();
  }

  Set<Transaction> listTransactions() {
    return new LinkedHashSet<>(valuesByTransaction.keySet());
  }

  /** Returns the records that the transaction's commit writes. */
  List<OffsetsRecord> listOffsets(Transaction transaction) {
    return valuesByTransaction.getOrDefault(transaction, Map.of()).entrySet().stream()
        .map(entry ->
            OffsetsRecord.newBuilder().setKey(entry.getKey()).setValue(entry.getValue()).build())
        .toList();
  }

  /**
   * Returns tombstones for the pending offsets that a commit of {@code offsetKey} supersedes: those
   * that were written before that of {@code committer}, or all for a commit without a transaction.
   */
  List<OffsetsRecord> listSuperseded(ByteString offsetKey, @Nullable Transaction committer) {
    List<OffsetsRecord> tombstones = new ArrayList<>();
    SequencedSet<Transaction> transactions = transactionsByKey.get(offsetKey);
    if (transactions != null) {
      transactions.stream()
          .takeWhile(transaction -> !transaction.equals(committer))
          .forEach(transaction -> tombstones.add(createTombstone(transaction, offsetKey)));
    }
    return tombstones;
  }

  /** {@link #isOwnRecord} must hold for {@code record}. */
  void applyRecord(OffsetsRecord record) {
    ByteBuffer key = record.getKey().asReadOnlyByteBuffer();
    if (key.getShort() == PRODUCER_TYPE) {
      applyProducer(key.getLong(), record);
      return;
    }
    Transaction transaction = new Transaction(key.getLong(), key.getShort(), key.getLong());
    ByteString offsetKey = ByteString.copyFrom(key);
    var values = valuesByTransaction.computeIfAbsent(transaction, _ -> new LinkedHashMap<>());
    var transactions = transactionsByKey.computeIfAbsent(offsetKey, _ -> new LinkedHashSet<>());
    if (record.hasValue()) {
      values.put(offsetKey, record.getValue());
      transactions.addLast(transaction);
      return;
    }
    values.remove(offsetKey);
    transactions.remove(transaction);
    if (values.isEmpty()) {
      valuesByTransaction.remove(transaction);
    }
    if (transactions.isEmpty()) {
      transactionsByKey.remove(offsetKey);
    }
  }

  private void applyProducer(long producerId, OffsetsRecord record) {
    if (!record.hasValue()) {
      producersById.remove(producerId);
      return;
    }
    try {
      producersById.put(producerId, OffsetsProducer.parseFrom(record.getValue()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("malformed record of producer " + producerId, e);
    }
  }
}
