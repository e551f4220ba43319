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
 * @param minOpenMillis when the connection was opened at the earliest. The time in {@code origin}
 *     is too late by the delay of the request. Without a bound from the gateway, it equals that
 *     time.
 * @param nowMillis the coordinator's cluster clock
 * @param loadMillis when the coordinator loaded the shard, by the present value of that clock
 */
record CommitOrder(CommitOrigin origin, long minOpenMillis, long nowMillis, long loadMillis) {
  /** {@code waitNanos} is the time since {@code commit} has reached the coordinator. */
  static CommitOrder of(
      ShardRequest commit,
      OffsetCommitRequestData body,
      long waitNanos,
      long nowMillis,
      long coordinatorAgeMillis) {
    long ageNanos = commit.getConnectionAgeNanos() + waitNanos;
    long openMillis = nowMillis - TimeUnit.NANOSECONDS.toMillis(ageNanos);
    return new CommitOrder(
        CommitOrigin.newBuilder()
            .setGatewayIncarnation(commit.getGatewayIncarnation())
            .setConnectionId(commit.getConnectionId())
            .setOpenMillis(openMillis)
            .setConnectionAgeNanos(ageNanos)
            .setGeneration(body.generationIdOrMemberEpoch())
            .setMemberIdHash(body.memberId().hashCode())
            .build(),
        commit.getMinOpenMillis() == 0
            ? openMillis
            : Math.min(openMillis, commit.getMinOpenMillis()),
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
    if (stored == null || !isOrderedByOpenTime(stored)) {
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
    return minOpenMillis < (commitMillis > nowMillis ? loadMillis : commitMillis);
  }

  /** Returns whether {@link #mayPrecede} compares times that two gateways have measured. */
  boolean needsMinOpenTime(@Nullable CommitOrigin stored) {
    return stored != null
        && isOrderedByOpenTime(stored)
        && origin.getGatewayIncarnation() != stored.getGatewayIncarnation();
  }

  /** After a change of the group, the library has validated the commit against it. */
  private boolean isOrderedByOpenTime(CommitOrigin stored) {
    return !isOfSameConnection(stored)
        && !isOfAnotherMember(stored)
        && origin.getGeneration() <= stored.getGeneration();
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
