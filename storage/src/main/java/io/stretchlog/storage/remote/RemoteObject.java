package io.stretchlog.storage.remote;

import io.stretchlog.storage.api.BatchRange;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes an immutable object with all batches of a partition from {@code fromOffset} up to
 * {@code toOffset}: its blocks, then an {@link ObjectIndex}. Its name holds the whole description,
 * so a listing is a manifest.
 *
 * @param logicalBytes the size of the batches in a raw segment
 * @param storedBytes the size of the object
 * @param epochId identifies the history of the partition that the batches belong to
 * @param uploadId random in its lower half, so that a name never has two contents
 */
public record RemoteObject(
    long fromOffset,
    long toOffset,
    long maxTimestamp,
    long logicalBytes,
    int storedBytes,
    int blockCount,
    long epochId,
    long uploadId) {
  static final int ENCODED_BYTES = 56;

  private static final Pattern NAME =
      Pattern.compile(
          "(\\d{20})_(\\d+)_(-?\\d+)_(\\d+)_(\\d+)_(\\d+)_([0-9a-f]{16})_([0-9a-f]{16})\\.v1");

  public String formatName() {
    return String.format(
        Locale.ROOT,
        "%020d_%d_%d_%d_%d_%d_%016x_%016x.v1",
        fromOffset,
        toOffset,
        maxTimestamp,
        logicalBytes,
        storedBytes,
        blockCount,
        epochId,
        uploadId);
  }

  /** Returns null unless {@code name} is a result of {@link #formatName}. */
  public static @Nullable RemoteObject parseName(String name) {
    Matcher fields = NAME.matcher(name);
    if (!fields.matches()) {
      return null;
    }
    try {
      RemoteObject object =
          new RemoteObject(
              Long.parseLong(fields.group(1)),
              Long.parseLong(fields.group(2)),
              Long.parseLong(fields.group(3)),
              Long.parseLong(fields.group(4)),
              Integer.parseInt(fields.group(5)),
              Integer.parseInt(fields.group(6)),
              Long.parseUnsignedLong(fields.group(7), 16),
              Long.parseUnsignedLong(fields.group(8), 16));
      boolean isConsistent =
          object.fromOffset < object.toOffset
              && object.blockCount > 0
              && ObjectIndex.computeSizeBytes(object.blockCount) <= object.storedBytes;
      return isConsistent && object.formatName().equals(name) ? object : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  public int getIndexBytes() {
    return (int) ObjectIndex.computeSizeBytes(blockCount);
  }

  public BatchRange toBatchRange() {
    return new BatchRange(fromOffset, toOffset, maxTimestamp, logicalBytes);
  }

  void encode(ByteBuffer target) {
    target.putLong(fromOffset).putLong(toOffset).putLong(maxTimestamp).putLong(logicalBytes);
    target.putInt(storedBytes).putInt(blockCount).putLong(epochId).putLong(uploadId);
  }

  static RemoteObject decode(ByteBuffer source) {
    return new RemoteObject(
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getInt(),
        source.getInt(),
        source.getLong(),
        source.getLong());
  }
}
