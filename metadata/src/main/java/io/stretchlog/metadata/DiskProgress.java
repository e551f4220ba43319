package io.stretchlog.metadata;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A point that a disk has durably reached. A scheduler stores it outside the volume, where it
 * proves a later rollback. Any older value is a valid lower bound.
 */
public record DiskProgress(long diskId, long bootCount, long walPosition) {
  /** The environment variable that names a node's file with a {@link ProgressHistory}. */
  public static final String FILE_VARIABLE = "STRETCHLOG_PROGRESS_FILE";

  /**
   * The environment variable that is {@code true} if the scheduler writes that file, not the node.
   */
  public static final String READ_ONLY_VARIABLE = "STRETCHLOG_PROGRESS_READ_ONLY";

  private static final Pattern LINE = Pattern.compile("(\\d+) (\\d+) (\\d+)");
  private static final String DISK_ID = "diskId";
  private static final String BOOT_COUNT = "bootCount";
  private static final String WAL_POSITION = "durableWalPosition";

  /** Parses the result of {@link #formatLine}, and returns nothing for other text. */
  static Optional<DiskProgress> parseLine(String text) {
    Matcher matcher = LINE.matcher(text.strip());
    try {
      return matcher.matches()
          ? Optional.of(
              new DiskProgress(
                  Long.parseLong(matcher.group(1)),
                  Long.parseLong(matcher.group(2)),
                  Long.parseLong(matcher.group(3))))
          : Optional.empty();
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Returns the progress in the counters of a node's report, which 0.2.1 does not send. */
  public static Optional<DiskProgress> findInCounters(Map<String, Long> counters) {
    return Optional.ofNullable(counters.get(DISK_ID))
        .map(id ->
            new DiskProgress(
                id,
                counters.getOrDefault(BOOT_COUNT, 0L),
                counters.getOrDefault(WAL_POSITION, 0L)));
  }

  /** Returns a line of constant length, so that it can overwrite an earlier one. */
  public String formatLine() {
    return String.format(Locale.ROOT, "%019d %019d %019d\n", diskId, bootCount, walPosition);
  }

  public Map<String, Long> toCounters() {
    return Map.of(DISK_ID, diskId, BOOT_COUNT, bootCount, WAL_POSITION, walPosition);
  }

  public DiskProgress withWalPosition(long position) {
    return new DiskProgress(diskId, bootCount, position);
  }

  /** Returns whether this is a later point of the same disk than {@code other}. */
  public boolean isAfter(DiskProgress other) {
    return diskId == other.diskId
        && (bootCount == other.bootCount
            ? walPosition > other.walPosition
            : bootCount > other.bootCount);
  }
}
