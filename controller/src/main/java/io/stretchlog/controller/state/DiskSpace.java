package io.stretchlog.controller.state;

/**
 * A broker's volume, which can also hold other files.
 *
 * @param minFreeBytes the free space below which the broker counts as full
 */
public record DiskSpace(long totalBytes, long freeBytes, long minFreeBytes) {
  /** Stands for a broker that has not reported its disk. */
  public static final DiskSpace UNLIMITED = new DiskSpace(0, Long.MAX_VALUE, 0);
}
