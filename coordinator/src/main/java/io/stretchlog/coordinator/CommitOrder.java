package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.CommitOrigin;
import io.stretchlog.coordinator.proto.ShardRequest;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Orders a commit against the last commit of a partition, whose {@link CommitOrigin} is stored with
 * the offset. It is certainly later only if it uses the same connection, or one that was opened
 * after that commit. Any other may have been delayed, with its connection's close lost. Refusing it
 * tells the cases apart: only a live client repeats it, on a new connection.
 *
 * @param nowMillis the coordinator's cluster clock
 * @param loadMillis when the coordinator loaded the shard, by the present value of that clock
 */
record CommitOrder(CommitOrigin origin, long nowMillis, long loadMillis) {
  /** {@code waitNanos} is the time since {@code commit} has reached the coordinator. */
  static CommitOrder of(
      ShardRequest commit,
      OffsetCommitRequestData body,
      long waitNanos,
      long nowMillis,
      long coordinatorAgeMillis) {
    long ageNanos = commit.getConnectionAgeNanos() + waitNanos;
    return new CommitOrder(
        CommitOrigin.newBuilder()
            .setGatewayIncarnation(commit.getGatewayIncarnation())
            .setConnectionId(commit.getConnectionId())
            .setOpenMillis(nowMillis - TimeUnit.NANOSECONDS.toMillis(ageNanos))
            .setConnectionAgeNanos(ageNanos)
            .setGeneration(body.generationIdOrMemberEpoch())
            .setMemberIdHash(body.memberId().hashCode())
            .build(),
        nowMillis,
        nowMillis - coordinatorAgeMillis);
  }

  static boolean isMember(CommitOrigin origin) {
    return origin.getGeneration() >= 0;
  }

  /**
   * Returns whether two different members made the commit and that of {@code stored}. Neither can
   * then be one that its client abandoned for the other, so only the library's fencing applies.
   */
  boolean isOfAnotherMember(@Nullable CommitOrigin stored) {
    return stored != null
        && isMember(origin)
        && isMember(stored)
        && stored.hasMemberIdHash()
        && origin.getMemberIdHash() != stored.getMemberIdHash();
  }

  /** Returns whether the commit may have been sent before that of {@code stored}. */
  boolean mayPrecede(@Nullable CommitOrigin stored) {
    if (stored == null || isOfSameConnection(stored) || isOfAnotherMember(stored)) {
      return false;
    }
    // The group has changed in between, and the library has validated the commit against it.
    if (origin.getGeneration() > stored.getGeneration()) {
      return false;
    }
    if (stored.hasReplacedConnectionId()
        && origin.getConnectionId() == stored.getReplacedConnectionId()) {
      return true;
    }
    if (origin.getGatewayIncarnation() == stored.getGatewayIncarnation()) {
      return origin.getConnectionId() - stored.getConnectionId() < stored.getConnectionAgeNanos();
    }
    long commitMillis =
        stored.getOpenMillis() + TimeUnit.NANOSECONDS.toMillis(stored.getConnectionAgeNanos());
    // A time in the future would refuse every new connection until the clock reaches it.
    return origin.getOpenMillis() < (commitMillis > nowMillis ? loadMillis : commitMillis);
  }

  /** Returns the origin that replaces {@code stored} when the commit is written. */
  CommitOrigin createNextOrigin(@Nullable CommitOrigin stored) {
    if (stored == null) {
      return origin;
    }
    return isOfSameConnection(stored)
        ? stored.toBuilder()
            .setOpenMillis(origin.getOpenMillis())
            .setConnectionAgeNanos(origin.getConnectionAgeNanos())
            .setGeneration(origin.getGeneration())
            .setMemberIdHash(origin.getMemberIdHash())
            .build()
        : origin.toBuilder().setReplacedConnectionId(stored.getConnectionId()).build();
  }

  boolean isOfSameConnection(CommitOrigin stored) {
    return origin.getGatewayIncarnation() == stored.getGatewayIncarnation()
        && origin.getConnectionId() == stored.getConnectionId();
  }
}
