package io.stretchlog.storage.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import io.stretchlog.storage.disk.FrameEncoder;
import io.stretchlog.storage.disk.FrameScanner;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.proto.Transaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A durable key-value map, stored as a log of transactions, so that a checkpoint costs only what
 * changed. It holds group states and the index of all segments. Methods block; after recovery only
 * background queues call them, and only {@link #commit}.
 */
public final class CheckpointFile {
  /** The file's path in the data directory. */
  public static final String PATH = "checkpoint";

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFile.class);

  /** Bounds what one damaged sector of a compacted file destroys. */
  private static final int COMPACTED_FRAME_BYTES = 32 << 10;

  private static final int MUTATION_OVERHEAD_BYTES = 8;

  /** A smaller value is copied, so that it retains neither its parts nor the frame around it. */
  private static final int MIN_SHARED_VALUE_BYTES = 1 << 20;

  private final Disk disk;
  private final long compactionSlackBytes;
  private final FrameEncoder encoder = new FrameEncoder();
  private final TreeMap<String, ByteString> liveValues = new TreeMap<>();

  private long liveBytes;
  private long endPosition;
  private boolean isDamaged;

  /** Whether a failed commit may have left sectors after {@code endPosition}. */
  private boolean hasTornFrame;

  /** After an I/O error the file's state is unknown, and another loop must not append to it. */
  private @Nullable IOException failure;

  /** Creates an empty map that is compacted above twice its content plus the slack. */
  public CheckpointFile(Disk disk, long compactionSlackBytes) {
    this.disk = disk;
    this.compactionSlackBytes = compactionSlackBytes;
  }

  /** Loads every intact transaction and, unless the file is damaged, removes a torn last one. */
  public void load() throws IOException {
    if (!disk.exists(PATH)) {
      isDamaged = true;
      return;
    }
    FrameScanner.Result result =
        FrameScanner.scan(disk, PATH, AtomicFiles.STAMP, this::loadTransaction);
    endPosition = result.endPosition();
    isDamaged = result.hasDamagedMiddle() || result.hasDamagedTail();
    if (!isDamaged) {
      try (DiskFile file = disk.open(PATH, Disk.Mode.WRITE)) {
        file.truncate(endPosition);
        file.sync();
      }
    }
  }

  private void loadTransaction(byte[] payload) throws IOException {
    ByteString encoded = UnsafeByteOperations.unsafeWrap(payload);
    apply(SharedBytes.parseMessage(Transaction.parser(), encoded).getMutationsList());
  }

  /** Returns whether {@link #load} found that a durable transaction is missing. */
  public boolean isDamaged() {
    return isDamaged;
  }

  /** Returns the values of one kind, by name. */
  public Map<String, ByteString> getValues(CheckpointKey kind) {
    String prefix = kind.getPrefix();
    Map<String, ByteString> values = new LinkedHashMap<>();
    liveValues
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach((key, value) -> values.put(key.substring(prefix.length()), value));
    return values;
  }

  /** Applies {@code mutations} atomically and durably. May be repeated after a full disk. */
  public synchronized void commit(List<Mutation> mutations) throws IOException {
    if (failure != null) {
      throw new IOException("An earlier commit to the checkpoint file has failed", failure);
    }
    try {
      appendTransaction(mutations);
    } catch (DiskFullException full) {
      throw full;
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  private void appendTransaction(List<Mutation> mutations) throws IOException {
    int frameBytes;
    try (DiskFile file = disk.open(PATH, Disk.Mode.SYNCHRONOUS)) {
      // This may be another transaction, whose sectors must not mix with those of the failed one.
      if (hasTornFrame) {
        file.truncate(endPosition);
        file.sync();
      }
      hasTornFrame = true;
      frameBytes =
          encoder.writeFrame(file, AtomicFiles.STAMP, endPosition, encodeTransaction(mutations));
    }
    hasTornFrame = false;
    endPosition += frameBytes;
    apply(mutations);
    if (endPosition > 2 * liveBytes + compactionSlackBytes) {
      try {
        rewrite(List.of());
      } catch (DiskFullException e) {
        LOG.warn("Postponed compaction of the checkpoint file in {}: the disk is full", disk);
      }
    }
  }

  /** Applies {@code mutations} and atomically replaces the file by one with only live values. */
  public void rewrite(List<Mutation> mutations) throws IOException {
    apply(mutations);
    List<List<Mutation>> transactions = new ArrayList<>();
    long frameBytes = COMPACTED_FRAME_BYTES;
    for (Map.Entry<String, ByteString> live : liveValues.entrySet()) {
      Mutation mutation =
          Mutation.newBuilder().setKey(live.getKey()).setValue(live.getValue()).build();
      if (frameBytes >= COMPACTED_FRAME_BYTES) {
        transactions.add(new ArrayList<>());
        frameBytes = 0;
      }
      transactions.getLast().add(mutation);
      frameBytes += mutation.getSerializedSize();
    }
    endPosition =
        AtomicFiles.replace(disk, PATH, transactions.iterator(), CheckpointFile::encodeTransaction);
  }

  private static ByteString encodeTransaction(List<Mutation> mutations) {
    List<ByteString> fields = new ArrayList<>();
    for (Mutation mutation : mutations) {
      ByteString encoded =
          isShared(mutation.getValue())
              ? mutation.toBuilder()
                  .clearValue()
                  .build()
                  .toByteString()
                  .concat(SharedBytes.encodeField(Mutation.VALUE_FIELD_NUMBER, mutation.getValue()))
              : mutation.toByteString();
      fields.add(SharedBytes.encodeField(Transaction.MUTATIONS_FIELD_NUMBER, encoded));
    }
    // Despite its name, this concatenates without copying.
    return ByteString.copyFrom(fields);
  }

  private static boolean isShared(ByteString value) {
    return value.size() >= MIN_SHARED_VALUE_BYTES;
  }

  private void apply(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      String key = mutation.getKey();
      ByteString previous;
      if (mutation.hasValue()) {
        ByteString value = mutation.getValue();
        previous =
            liveValues.put(
                key,
                isShared(value) ? value : UnsafeByteOperations.unsafeWrap(value.toByteArray()));
        liveBytes += MUTATION_OVERHEAD_BYTES + key.length() + value.size();
      } else {
        previous = liveValues.remove(key);
      }
      if (previous != null) {
        liveBytes -= MUTATION_OVERHEAD_BYTES + key.length() + previous.size();
      }
    }
  }
}
