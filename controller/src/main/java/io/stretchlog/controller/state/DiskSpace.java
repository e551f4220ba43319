package io.stretchlog.controller.state;

/**
 * A broker's volume, which can also hold other files.
 *
 * @param volumeId equal for brokers that share the volume
 * @param minFreeBytes the free space below which the broker counts as full
 */
public record DiskSpace(long volumeId, long totalBytes, long freeBytes, long minFreeBytes) {}
