package io.stretchlog.replication.host;

import io.stretchlog.replication.api.ReplicationOptions;

/** The memory limits that the loops of a node share. See {@link ReplicationOptions}. */
public record NodeLimits(
    SharedLimit pendingProposals,
    SharedLimit uncommittedEntries,
    SharedLimit unreportedWrites,
    SharedLimit retainedEntries,
    SharedLimit pinnedEntries) {
  static NodeLimits create(ReplicationOptions options, int loopCount) {
    long proposalBytes = options.maxPendingProposalBytes();
    return new NodeLimits(
        new SharedLimit(proposalBytes, loopCount),
        new SharedLimit(proposalBytes, loopCount),
        new SharedLimit(proposalBytes / 2, loopCount),
        new SharedLimit(options.retainedEntryBytes(), loopCount),
        new SharedLimit(proposalBytes / 2, loopCount));
  }
}
