package io.stretchlog.broker;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.partition.backfill.MissingRange;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names each range that no replica can supply, once for as long as that lasts. */
final class MissingRangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(MissingRangeLog.class);

  private Set<MissingRange> loggedRanges = Set.of();

  void logNewRanges(List<MissingRange> ranges, MetadataImage image) {
    for (MissingRange range : ranges) {
      if (!loggedRanges.contains(range)) {
        Partition partition = image.findPartition(range.logId());
        LOG.warn(
            "At present no replica can supply offsets {} to {} of {}; see docs/runbooks.md",
            range.fromOffset(),
            range.toOffset() - 1,
            partition == null ? "log " + range.logId() : image.formatName(partition));
      }
    }
    loggedRanges = Set.copyOf(ranges);
  }
}
