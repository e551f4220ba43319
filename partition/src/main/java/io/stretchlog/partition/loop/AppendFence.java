package io.stretchlog.partition.loop;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Finds the appends that their sender has made before it could know of a failed predecessor. It
 * numbers the failures of one {@link OwnerChannel}, and is confined to the owner's loop.
 */
final class AppendFence {
  private record Key(Object sender, long groupId) {}

  /** The number of the last failure that the other loop may not have seen, oldest first. */
  private final SequencedMap<Key, Long> failureNumbers = new LinkedHashMap<>();

  private long failureCount;

  void recordFailure(Object sender, long groupId) {
    failureNumbers.putLast(new Key(sender, groupId), ++failureCount);
  }

  /**
   * Returns whether an append follows a failure that was unknown to it. Call it in arrival order.
   *
   * @param seenFailureCount the failures that its loop had processed when it was made
   */
  boolean blocksAppend(Object sender, long groupId, long seenFailureCount) {
    while (!failureNumbers.isEmpty()
        && failureNumbers.firstEntry().getValue() <= seenFailureCount) {
      failureNumbers.pollFirstEntry();
    }
    return !failureNumbers.isEmpty() && failureNumbers.containsKey(new Key(sender, groupId));
  }
}
