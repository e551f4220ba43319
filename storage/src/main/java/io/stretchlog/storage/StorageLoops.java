package io.stretchlog.storage;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongToIntFunction;

/**
 * Divides the groups of a node among event loops. Nothing on disk depends on it, so it may change
 * at every start.
 *
 * @param additionalLoops the loops from index 1 on; {@link StorageExecutors#loop} has index 0
 * @param findOwnerIndex maps a group id to the index of its loop; constant and thread-safe
 */
public record StorageLoops(List<Executor> additionalLoops, LongToIntFunction findOwnerIndex) {
  /** Loop 0 owns all groups. */
  public static final StorageLoops SINGLE = new StorageLoops(List.of(), groupId -> 0);
}
