package io.stretchlog.partition;

import java.util.ArrayList;
import java.util.List;

/**
 * Delays a removal of records until the settings by which it was decided prove to be current. A
 * broker's metadata can be arbitrarily old, and a removal is final. The decision precedes the
 * confirmation, so the records were removable at an instant at which those settings applied.
 */
final class SettingsConfirmer {
  private record Removal(PartitionReplica replica, PartitionSettings settings, Runnable action) {}

  private final SettingsSource source;
  private List<Removal> waitingRemovals = new ArrayList<>();
  private boolean isRefreshing;

  SettingsConfirmer(SettingsSource source) {
    this.source = source;
  }

  /**
   * Runs {@code action} if {@code replica} has {@code settings} after the next refresh, and
   * otherwise drops it. {@code action} may remove only what was removable at this call.
   */
  void runIfConfirmed(PartitionReplica replica, PartitionSettings settings, Runnable action) {
    waitingRemovals.add(new Removal(replica, settings, action));
  }

  /** Starts one refresh for all waiting removals, unless there are none or one is running. */
  void refreshIfNeeded() {
    if (isRefreshing || waitingRemovals.isEmpty()) {
      return;
    }
    isRefreshing = true;
    List<Removal> removals = waitingRemovals;
    waitingRemovals = new ArrayList<>();
    source.refreshSettings(isConfirmed -> {
      isRefreshing = false;
      for (Removal removal : removals) {
        if (isConfirmed && removal.replica().isOpenWith(removal.settings())) {
          removal.action().run();
        }
      }
    });
  }
}
