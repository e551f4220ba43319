package io.stretchlog.partition.backfill;

/**
 * Identifies the copies from which records may be read. A node id is not enough: a copy that a
 * single-copy recovery abandoned still takes itself for a member, and holds other records at the
 * same offsets. Each later member on its node has a higher generation.
 */
@FunctionalInterface
public interface SourceGenerations {
  /** Returns the highest generation that a member of the group is known to have on the node. */
  int getGeneration(long groupId, int nodeId);
}
