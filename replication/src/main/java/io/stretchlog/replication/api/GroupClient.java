package io.stretchlog.replication.api;

import java.util.function.Consumer;

/**
 * The calls that any loop may make to any Raft group. Each loop has its own instance. Callbacks run
 * on that loop, possibly before the method returns.
 */
public interface GroupClient {
  /**
   * Replicates {@code command} through the leader, wherever it is. The command is applied at most
   * once, and commands that this loop proposes to one group are applied in call order. While the
   * group has no leader, the command is held for a bounded time; when that ends, it fails with all
   * its successors. The group need not have a replica on this node; see {@link GroupLocator}.
   */
  void propose(long groupId, byte[] command, ProposalCallback callback);

  /**
   * ReadIndex. Passes true once the local state machine reflects every command that any replica
   * knew to be committed when this method was called, or false if that cannot be confirmed within a
   * bounded time. Requires a local replica.
   */
  void confirmRead(long groupId, Consumer<Boolean> callback);
}
