package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.BackgroundJoin;
import io.stretchlog.coordinator.proto.MemberRecord;
import io.stretchlog.coordinator.proto.Rejoin;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commits of records that an evicted member polled before its eviction. Some clients
 * rejoin in the background, so such a commit has a valid generation.
 */
final class RejoinFence {
  /** The default of {@code max.poll.interval.ms}. */
  private static final long DURATION_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private RejoinFence() {}

  static BackgroundJoin classifyJoin(KafkaRequest client) {
    ApiKeys api = client.getHeader().apiKey();
    boolean isJava = ClientSoftware.isJavaClient(client.getConnection());
    if (api == ApiKeys.CONSUMER_GROUP_HEARTBEAT) {
      return isJava ? BackgroundJoin.BACKGROUND_JOIN_JAVA : BackgroundJoin.BACKGROUND_JOIN_OTHER;
    }
    return (api == ApiKeys.JOIN_GROUP || api == ApiKeys.HEARTBEAT)
            && !ClientSoftware.of(client.getConnection()).rebalancesInPoll()
            && !ClientSoftware.isLegacyRequest(client)
        ? BackgroundJoin.BACKGROUND_JOIN_OTHER
        : BackgroundJoin.BACKGROUND_JOIN_NEVER;
  }

  /** Marks {@code member}, which may be an evicted one that has rejoined. */
  static void markMember(MemberRecord.Builder member, BackgroundJoin join, long nowMillis) {
    if (join != BackgroundJoin.BACKGROUND_JOIN_NEVER) {
      member
          .getRejoinBuilder()
          .setTimeMillis(nowMillis)
          .setIsJava(join == BackgroundJoin.BACKGROUND_JOIN_JAVA);
    }
  }

  /** Call it for a commit of {@code member} that lowers an offset that it has not written. */
  static void checkRewind(@Nullable MemberRecord member, long nowMillis) {
    Rejoin rejoin = findRecentRejoin(member, nowMillis);
    if (rejoin != null) {
      // Other libraries would rejoin after the first error, and resend the commit.
      throw (rejoin.getIsJava() ? Errors.UNKNOWN_MEMBER_ID : Errors.POLICY_VIOLATION)
          .exception("a member that was evicted cannot lower its successor's offset");
    }
  }

  /**
   * A transaction duplicates output even if it raises the offset. The Java client fetches its
   * offsets in the application's first poll after the join, so until then its records are stale.
   * Other clients fetch them in the background, so only their offsets can show that.
   *
   * @param repeatsInput whether the transaction lowers a committed offset, or raises none
   */
  static void checkTransaction(
      @Nullable MemberRecord member, long nowMillis, BooleanSupplier repeatsInput) {
    Rejoin rejoin = findRecentRejoin(member, nowMillis);
    if (member != null
        && rejoin != null
        && (rejoin.getIsJava()
            ? !rejoin.getHasFetchedOffsets()
            : member.getTransactionalId().isEmpty() && repeatsInput.getAsBoolean())) {
      throw Errors.UNKNOWN_MEMBER_ID.exception("the member has not polled since its eviction");
    }
  }

  private static @Nullable Rejoin findRecentRejoin(@Nullable MemberRecord member, long nowMillis) {
    return member != null
            && member.hasRejoin()
            && Math.abs(nowMillis - member.getRejoin().getTimeMillis()) < DURATION_MILLIS
        ? member.getRejoin()
        : null;
  }
}
