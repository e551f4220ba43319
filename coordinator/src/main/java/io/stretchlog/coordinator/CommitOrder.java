package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.CommitOrigin;
import io.stretchlog.coordinator.proto.ShardRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders a commit against the last commit of a partition, whose {@link CommitOrigin} is stored with
 * the offset. A commit of an older connection may have been delayed, with the connection's close
 * lost. Refusing it tells the cases apart: only a live client repeats it, on a new connection.
 *
 * @param origin null if the commit's gateway runs a release before 0.2.1
 * @param nowMillis the coordinator's cluster clock
 */
record CommitOrder(@Nullable CommitOrigin origin, long nowMillis) {
  /** The kernel reports in timer ticks how long a connection has waited to be accepted. */
  private static final long OPEN_TIME_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** {@code generation} is the commit's generation or member epoch, and negative for no member. */
  static CommitOrder of(ShardRequest commit, String memberId, int generation, long nowMillis) {
    if (!commit.hasGatewayIncarnation()) {
      return new CommitOrder(null, nowMillis);
    }
    return new CommitOrder(
        CommitOrigin.newBuilder()
            .setGatewayIncarnation(commit.getGatewayIncarnation())
            .setConnectionId(commit.getConnectionId())
            .setOpenMillis(
                nowMillis - TimeUnit.NANOSECONDS.toMillis(commit.getConnectionAgeNanos()))
            .setGeneration(generation)
            .setMemberIdHash(memberId.hashCode())
            .build(),
        nowMillis);
  }

  static boolean isMember(CommitOrigin origin) {
    return origin.getGeneration() >= 0;
  }

  /**
   * Returns whether two different members made the commit and that of {@code stored}. Neither can
   * then be one that its client abandoned for the other, so only the library's fencing applies.
   */
  boolean isOfAnotherMember(@Nullable CommitOrigin stored) {
    return origin != null
        && stored != null
        && isMember(origin)
        && isMember(stored)
        && stored.hasMemberIdHash()
        && origin.getMemberIdHash() != stored.getMemberIdHash();
  }

  /** Returns whether the commit may have been sent before that of {@code stored}. */
  boolean mayPrecede(@Nullable CommitOrigin stored) {
    if (origin == null
        || stored == null
        || isSameConnection(origin, stored)
        || isOfAnotherMember(stored)) {
      return false;
    }
    // The group has changed in between, and the library has validated the commit against it.
    if (origin.getGeneration() > stored.getGeneration()
        || (isMember(stored) && !isMember(origin))) {
      return false;
    }
    if (stored.hasReplacedConnectionId()
        && origin.getConnectionId() == stored.getReplacedConnectionId()) {
      return true;
    }
    if (origin.getGatewayIncarnation() == stored.getGatewayIncarnation()) {
      return stored.getConnectionId() - origin.getConnectionId() > OPEN_TIME_RESOLUTION_NANOS;
    }
    // A time in the future would refuse every new connection until the clock reaches it.
    return origin.getOpenMillis() < stored.getOpenMillis() && stored.getOpenMillis() <= nowMillis;
  }

  /** Returns the origin that replaces {@code stored} when the commit is written. */
  @Nullable CommitOrigin createNextOrigin(@Nullable CommitOrigin stored) {
    if (origin == null || stored == null) {
      return origin;
    }
    return isSameConnection(origin, stored)
        ? stored.toBuilder()
            .setOpenMillis(origin.getOpenMillis())
            .setGeneration(origin.getGeneration())
            .setMemberIdHash(origin.getMemberIdHash())
            .build()
        : origin.toBuilder().setReplacedConnectionId(stored.getConnectionId()).build();
  }

  private static boolean isSameConnection(CommitOrigin first, CommitOrigin second) {
    return first.getGatewayIncarnation() == second.getGatewayIncarnation()
        && first.getConnectionId() == second.getConnectionId();
  }
}
