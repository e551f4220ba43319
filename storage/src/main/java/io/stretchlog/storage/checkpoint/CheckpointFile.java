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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A durable key-value map, stored as a log of transactions, so that a checkpoint costs only what
 * changed. It holds group states and the index of all segments. Methods block; after recovery only
 * the background queue calls them.
 */
public final class CheckpointFile {
  /** The file's path in the data directory. */
  public static final String PATH = "checkpoint";

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFile.class);

  /** Bounds what one damaged sector of a compacted file destroys. */
  private static final int COMPACTED_FRAME_BYTES = 32 << 10;

  private static final int MUTATION_OVERHEAD_BYTES = 8;

  private final Disk disk;
  private final long compactionSlackBytes;
  private final FrameEncoder encoder = new FrameEncoder();

  /** Arrays rather than messages, which would take 80 bytes more per key. */
  private final TreeMap<String, byte[]> liveValues = new TreeMap<>();

  private long liveBytes;
  private long endPosition;
  private boolean isDamaged;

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
        FrameScanner.scan(
            disk,
            PATH,
            AtomicFiles.STAMP,
            payload -> apply(Transaction.parseFrom(payload).getMutationsList()));
    endPosition = result.endPosition();
    isDamaged = result.hasDamagedMiddle() || result.hasDamagedTail();
    if (!isDamaged) {
      try (DiskFile file = disk.open(PATH, Disk.Mode.WRITE)) {
        file.truncate(endPosition);
        file.sync();
      }
    }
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
        .forEach((key, value) ->
            values.put(key.substring(prefix.length()), UnsafeByteOperations.unsafeWrap(value)));
    return values;
  }

  /** Applies {@code mutations} atomically and durably. May be repeated after a full disk. */
  public void commit(List<Mutation> mutations) throws IOException {
    byte[] payload = Transaction.newBuilder().addAllMutations(mutations).build().toByteArray();
    ByteBuffer frame = encoder.encode(AtomicFiles.STAMP, endPosition, payload, payload.length);
    try (DiskFile file = disk.open(PATH, Disk.Mode.SYNCHRONOUS)) {
      file.write(endPosition, frame);
    }
    endPosition += frame.limit();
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
    List<Transaction.Builder> transactions = new ArrayList<>();
    long frameBytes = COMPACTED_FRAME_BYTES;
    for (Map.Entry<String, byte[]> live : liveValues.entrySet()) {
      ByteString value = UnsafeByteOperations.unsafeWrap(live.getValue());
      Mutation mutation = Mutation.newBuilder().setKey(live.getKey()).setValue(value).build();
      if (frameBytes >= COMPACTED_FRAME_BYTES) {
        transactions.add(Transaction.newBuilder());
        frameBytes = 0;
      }
      transactions.getLast().addMutations(mutation);
      frameBytes += mutation.getSerializedSize();
    }
    endPosition =
        AtomicFiles.replace(
            disk, PATH, transactions.stream().map(each -> each.build().toByteArray()).iterator());
  }

  private void apply(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      String key = mutation.getKey();
      byte[] previous;
      if (mutation.hasValue()) {
        previous = liveValues.put(key, mutation.getValue().toByteArray());
        liveBytes += MUTATION_OVERHEAD_BYTES + key.length() + mutation.getValue().size();
      } else {
        previous = liveValues.remove(key);
      }
      if (previous != null) {
        liveBytes -= MUTATION_OVERHEAD_BYTES + key.length() + previous.length;
      }
    }
  }
}
