package io.stretchlog.storage.disk;

import static io.stretchlog.storage.disk.FrameEncoder.HEADER_BYTES;
import static io.stretchlog.storage.disk.FrameEncoder.PAYLOAD_BYTES;
import static io.stretchlog.storage.disk.FrameEncoder.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the frames of a file whose writer made each frame durable before it started the next.
 *
 * <p>An incomplete frame is <em>damaged</em> if a later frame was started, or if each of its
 * sectors is either new or fails its checksum. Otherwise some sector still has its previous content
 * (zeros or an older stamp), so the write never completed: the frame is <em>torn</em>. An
 * unreadable sector fails its checksum. Where the next frame would start, it counts as a damaged
 * frame, because a read error covers a whole block.
 */
public final class FrameScanner {
  private static final Logger LOG = LoggerFactory.getLogger(FrameScanner.class);
  private static final int WINDOW_BYTES = 1 << 20;
  private static final int STAMP_SEARCH_BYTES = 64 << 10;
  private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

  /** Receives the payload of each intact frame, in file order. */
  public interface Visitor {
    void visitFrame(byte[] payload) throws IOException;
  }

  /**
   * The outcome of a scan.
   *
   * @param endPosition where the last intact frame ends
   * @param hasDamagedMiddle whether an intact frame follows a damaged one
   * @param hasDamagedTail whether a damaged frame follows the last intact one
   */
  public record Result(long endPosition, boolean hasDamagedMiddle, boolean hasDamagedTail) {}

  private final DiskFile file;
  private final long sectorCount;
  private final ByteBuffer window;
  private final CRC32C checksum = new CRC32C();

  /** The sectors of {@code window} whose read has failed, by index in it. */
  private final BitSet unreadableSectors = new BitSet();

  private long windowPosition;

  private FrameScanner(DiskFile file, int windowBytes) throws IOException {
    this.file = file;
    this.sectorCount = file.getSize() / SECTOR_BYTES;
    this.window = ByteBuffer.allocate((int) Math.min(windowBytes, sectorCount * SECTOR_BYTES));
    window.limit(0);
  }

  /** Passes the intact frames with {@code stamp} to {@code visitor}. */
  public static Result scan(Disk disk, String path, long stamp, Visitor visitor)
      throws IOException {
    try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
      return new FrameScanner(file, WINDOW_BYTES).scanFrames(stamp, visitor);
    }
  }

  /**
   * What the sectors near the start of a file show.
   *
   * @param stamp the highest one, or 0 if there is none
   * @param isUnreadable whether a read error may hide a first frame with a higher stamp
   */
  public record FileStart(long stamp, boolean isUnreadable) {}

  public static FileStart readStart(Disk disk, String path) throws IOException {
    try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
      FrameScanner scanner = new FrameScanner(file, STAMP_SEARCH_BYTES);
      long stamp = 0;
      for (int start = 0; start < scanner.window.capacity(); start += SECTOR_BYTES) {
        if (scanner.hasValidChecksum(scanner.loadSector(start / SECTOR_BYTES))) {
          stamp = Math.max(stamp, scanner.window.getLong(start + FrameEncoder.STAMP_POSITION));
        }
      }
      return new FileStart(stamp, scanner.isUnreadable(0));
    }
  }

  private Result scanFrames(long stamp, Visitor visitor) throws IOException {
    long endSector = 0;
    boolean hasDamagedMiddle = false;
    boolean hasDamagedTail = false;
    long sector = 0;
    while (sector < sectorCount) {
      int start = loadSector(sector);
      if (!hasStamp(start, stamp) || !hasValidChecksum(start)) {
        hasDamagedTail |= sector == endSector && isUnreadable(start);
        sector++;
        continue;
      }
      long firstSector = window.getInt(start + FrameEncoder.FIRST_SECTOR_POSITION);
      byte[] payload = new byte[window.getInt(start + FrameEncoder.LENGTH_POSITION)];
      long nextSector = firstSector + FrameEncoder.getFrameBytes(payload.length) / SECTOR_BYTES;
      if (firstSector > sector || nextSector <= sector) {
        // The header contradicts the position that the checksum confirms.
        hasDamagedTail = true;
        sector++;
        continue;
      }
      hasDamagedTail |= firstSector > endSector;
      Integrity integrity = readFrame(stamp, firstSector, nextSector, payload);
      hasDamagedTail |= integrity == Integrity.DAMAGED;
      if (integrity == Integrity.INTACT) {
        hasDamagedMiddle |= hasDamagedTail;
        hasDamagedTail = false;
        endSector = nextSector;
        visitor.visitFrame(payload);
      }
      sector = nextSector;
    }
    return new Result(endSector * SECTOR_BYTES, hasDamagedMiddle, hasDamagedTail);
  }

  private Integrity readFrame(long stamp, long firstSector, long nextSector, byte[] payload)
      throws IOException {
    if (nextSector > sectorCount) {
      return Integrity.TORN;
    }
    Integrity integrity = Integrity.INTACT;
    int copied = 0;
    for (long sector = firstSector; sector < nextSector; sector++) {
      int start = loadSector(sector);
      int count = Math.min(PAYLOAD_BYTES, payload.length - copied);
      if (!hasValidChecksum(start)) {
        if (isZero(start) && !isUnreadable(start)) {
          return Integrity.TORN;
        }
        integrity = Integrity.DAMAGED;
      } else if (!hasStamp(start, stamp)) {
        return Integrity.TORN;
      } else if (window.getInt(start + FrameEncoder.FIRST_SECTOR_POSITION) != firstSector
          || window.getInt(start + FrameEncoder.LENGTH_POSITION) != payload.length) {
        integrity = Integrity.DAMAGED;
      }
      window.get(start + HEADER_BYTES, payload, copied, count);
      copied += count;
    }
    return integrity;
  }

  /** Returns the index in {@code window} at which {@code sector} starts. */
  private int loadSector(long sector) throws IOException {
    long position = sector * SECTOR_BYTES;
    if (position < windowPosition || position + SECTOR_BYTES > windowPosition + window.limit()) {
      unreadableSectors.clear();
      try {
        file.read(position, window.clear());
      } catch (DamagedFileException e) {
        LOG.warn(e.getMessage());
        readEachSector(position);
      }
      window.flip();
      windowPosition = position;
    }
    return (int) (position - windowPosition);
  }

  private void readEachSector(long position) throws IOException {
    int byteCount = (int) Math.min(window.capacity(), sectorCount * SECTOR_BYTES - position);
    for (int start = 0; start < byteCount; start += SECTOR_BYTES) {
      try {
        file.read(position + start, window.slice(start, SECTOR_BYTES));
      } catch (DamagedFileException e) {
        unreadableSectors.set(start / SECTOR_BYTES);
      }
    }
    window.position(byteCount);
  }

  private boolean isUnreadable(int start) {
    return unreadableSectors.get(start / SECTOR_BYTES);
  }

  private boolean hasStamp(int start, long stamp) {
    return window.getLong(start + FrameEncoder.STAMP_POSITION) == stamp;
  }

  private boolean hasValidChecksum(int start) {
    return !isUnreadable(start)
        && window.getInt(start)
            == FrameEncoder.computeSectorChecksum(
                checksum, window.array(), start, (windowPosition + start) / SECTOR_BYTES);
  }

  private boolean isZero(int start) {
    return Arrays.equals(window.array(), start, start + SECTOR_BYTES, ZERO_SECTOR, 0, SECTOR_BYTES);
  }

  private enum Integrity {
    INTACT,
    TORN,
    DAMAGED
  }
}
