package io.stretchlog.kafka.network;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps clients from taking the file descriptors that storage and peer connections need. */
final class DescriptorLimit {
  private static final Logger LOG = LoggerFactory.getLogger(DescriptorLimit.class);

  /** A process with less than twice this many reserves half of its descriptors. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 4096;

  private DescriptorLimit() {}

  /** Returns {@code configuredCount}, or less if this process has too few descriptors for it. */
  static int capConnectionCount(int configuredCount) {
    long descriptorCount =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    int connectionCount = capConnectionCount(configuredCount, descriptorCount);
    if (connectionCount < configuredCount) {
      LOG.info(
          "Lowering kafka.max_connections from {} to {}, because RLIMIT_NOFILE is {}",
          configuredCount,
          connectionCount,
          descriptorCount);
    }
    return connectionCount;
  }

  /** A negative {@code descriptorCount} is {@code RLIM_INFINITY}. */
  static int capConnectionCount(int configuredCount, long descriptorCount) {
    long reservedCount = Math.min(descriptorCount / 2, RESERVED_DESCRIPTOR_COUNT);
    return descriptorCount < 0
        ? configuredCount
        : (int) Math.min(configuredCount, descriptorCount - reservedCount);
  }
}
