package io.stretchlog.controller.admin;

import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;

/** The partitions that were created so recently that brokers may not have reported them yet. */
public final class NewPartitions {
  private static final long MAX_AGE_MILLIS = 10_000;

  /** The first group id of each recent creation, oldest first. Group ids only increase. */
  private final ArrayDeque<Long> firstGroupIds = new ArrayDeque<>();

  public NewPartitions(EventLoop loop, MetadataSource metadata) {
    // A starting controller replays old creations.
    loop.scheduleMillis(
        MAX_AGE_MILLIS,
        () ->
            metadata.addListener((previous, current, _) -> {
              if (current.getNextGroupId() > previous.getNextGroupId()) {
                firstGroupIds.add(previous.getNextGroupId());
                loop.scheduleMillis(MAX_AGE_MILLIS, firstGroupIds::remove);
              }
            }));
  }

  boolean containsGroup(long groupId) {
    return !firstGroupIds.isEmpty() && groupId >= firstGroupIds.element();
  }
}
