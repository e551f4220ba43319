package io.stretchlog.partition;

import java.util.function.Consumer;

/** The authority on the {@link PartitionSettings} of a broker's replicas. */
@FunctionalInterface
public interface SettingsSource {
  /**
   * Passes true once every local replica has each change that was acknowledged before this call, or
   * false if that cannot be confirmed within a bounded time.
   */
  void refreshSettings(Consumer<Boolean> callback);
}
