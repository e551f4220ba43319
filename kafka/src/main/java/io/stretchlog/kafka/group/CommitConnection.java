package io.stretchlog.kafka.group;

import io.stretchlog.kafka.group.proto.ShardRequest;

/**
 * The newest connection on which a member has committed, as its coordinator sees it. A commit of an
 * older connection may have been delayed beyond those, with the connection's close lost.
 */
final class CommitConnection {
  private boolean isKnown;
  private long connectionId;

  /** On the coordinator's clock, and late by the forwarding delay of its first commit. */
  private long openNanos;

  private boolean hasRewound;

  /**
   * Records {@code commit} and returns true, unless it comes from an older connection and lowers an
   * offset or could undo a seek.
   */
  boolean tryAdmitCommit(ShardRequest commit, boolean isRewind, long nowNanos) {
    if (!commit.hasConnectionId()) {
      return true;
    }
    if (!isKnown || commit.getConnectionId() != connectionId) {
      long commitOpenNanos = nowNanos - commit.getConnectionAgeNanos();
      if (isKnown && commitOpenNanos - openNanos < 0) {
        return !isRewind && !hasRewound;
      }
      isKnown = true;
      connectionId = commit.getConnectionId();
      openNanos = commitOpenNanos;
    }
    hasRewound |= isRewind;
    return true;
  }
}
