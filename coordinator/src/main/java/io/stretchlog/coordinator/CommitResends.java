package io.stretchlog.coordinator;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;

/**
 * Tells whether a connection's offset commit may be a resend. librdkafka and Platformatic's client
 * repeat a commit after an error or a disconnection, with the same offsets and behind newer
 * commits. A commit that failed on this connection is recognized by its offsets. For one of an
 * earlier connection, only the time distinguishes it from a seek.
 */
final class CommitResends implements Connection.Attachment {
  /** Exceeds librdkafka's default {@code retry.backoff.max.ms} and Platformatic's delay of 1 s. */
  private static final long RESEND_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_FAILED_COMMIT_COUNT = 1_024;
  private static final int MIN_PLATFORMATIC_COMMIT_VERSION = 9;

  private final Connection connection;

  /** By the hash code of a commit's topics: its failures, less its refused resends. */
  private final SequencedMap<Integer, Integer> failureCounts = new LinkedHashMap<>();

  private OptionalLong lastErrorNanos = OptionalLong.empty();

  /** No commit of this or a later generation or epoch can come from an earlier connection. */
  private int firstJoinedGeneration = Integer.MAX_VALUE;

  private boolean hasGroupRequest;

  /** The time of the first group request, unless that was a member's first join. */
  private OptionalLong memberArrivalNanos = OptionalLong.empty();

  private CommitResends(Connection connection) {
    this.connection = connection;
  }

  static CommitResends of(KafkaRequest client) {
    Connection connection = client.getConnection();
    return connection.getAttachment(CommitResends.class, () -> new CommitResends(connection));
  }

  void recordJoin(int generation) {
    firstJoinedGeneration = Math.min(firstJoinedGeneration, generation);
  }

  /** {@code isFirstJoin} tells whether the request asks for a new membership. */
  void recordGroupRequest(boolean isFirstJoin, long nowNanos) {
    if (!hasGroupRequest && !isFirstJoin) {
      memberArrivalNanos = OptionalLong.of(nowNanos);
    }
    hasGroupRequest = true;
  }

  void recordError(KafkaRequest commit, Errors error, long nowNanos) {
    if (error == getRefusalError(commit)) {
      failureCounts.computeIfPresent(
          hashOffsets(commit), (_, count) -> count == 1 ? null : count - 1);
    } else if (mayCauseResend(commit, error)) {
      failureCounts.merge(hashOffsets(commit), 1, Integer::sum);
      boolean isOverLimit = failureCounts.size() > MAX_FAILED_COMMIT_COUNT;
      if (isOverLimit) {
        failureCounts.pollFirstEntry();
      }
      // After the errors of a rebalance, Platformatic's stream replays records and commits them.
      if (isOverLimit || error.exception() instanceof RetriableException) {
        lastErrorNanos = OptionalLong.of(nowNanos);
      }
    }
  }

  /** Platformatic's client also resends after the errors that make it join again. */
  private static boolean mayCauseResend(KafkaRequest commit, Errors error) {
    return isFromLibrdkafka(commit)
        ? error.exception() instanceof RetriableException
        : error != Errors.NONE && isFromPlatformatic(commit);
  }

  /** Returns an error that the client of {@code commit} neither retries nor treats as fatal. */
  static Errors getRefusalError(KafkaRequest commit) {
    return isFromLibrdkafka(commit) ? Errors.REBALANCE_IN_PROGRESS : Errors.POLICY_VIOLATION;
  }

  private static boolean isFromLibrdkafka(KafkaRequest commit) {
    return ClientSoftware.of(commit.getConnection()).mayBeNamedLibrdkafka();
  }

  /** Its consumers commit null metadata. KafkaJS does too, but in version 5 at most. */
  static boolean isFromPlatformatic(KafkaRequest commit) {
    OffsetCommitRequestData body = getBody(commit);
    return ClientSoftware.of(commit.getConnection()).mayBePlatformatic()
        && commit.getVersion() >= MIN_PLATFORMATIC_COMMIT_VERSION
        && !body.memberId().isEmpty()
        && body.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .allMatch(partition -> partition.committedMetadata() == null);
  }

  private static OffsetCommitRequestData getBody(KafkaRequest commit) {
    return ((OffsetCommitRequest) commit.getBody()).data();
  }

  private static int hashOffsets(KafkaRequest commit) {
    return getBody(commit).topics().hashCode();
  }

  boolean mayBeResend(KafkaRequest commit, long nowNanos) {
    boolean followsDisconnection;
    if (isFromLibrdkafka(commit)) {
      followsDisconnection = followsLibrdkafkaDisconnection(getBody(commit), nowNanos);
    } else if (isFromPlatformatic(commit)) {
      // Its resend has the current generation, and may use a connection that was open before.
      followsDisconnection = isInResendPeriod(memberArrivalNanos, nowNanos);
    } else {
      return false;
    }
    return followsDisconnection
        || isInResendPeriod(lastErrorNanos, nowNanos)
        || failureCounts.containsKey(hashOffsets(commit));
  }

  /** A commit without a member id is exempt on its client's first connection, as a tool's is. */
  private boolean followsLibrdkafkaDisconnection(OffsetCommitRequestData body, long nowNanos) {
    return isInResendPeriod(OptionalLong.of(connection.getOpenNanos()), nowNanos)
        && (body.memberId().isEmpty()
            ? ClientSoftware.of(connection).isLibrdkafkaReconnection()
            : body.generationIdOrMemberEpoch() < firstJoinedGeneration);
  }

  private static boolean isInResendPeriod(OptionalLong startNanos, long nowNanos) {
    return startNanos.isPresent() && nowNanos - startNanos.getAsLong() < RESEND_PERIOD_NANOS;
  }
}
