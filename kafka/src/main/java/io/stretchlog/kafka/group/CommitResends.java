package io.stretchlog.kafka.group;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.ClientSoftware.Library;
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
 * Tells whether a connection's offset commit may be a resend. librdkafka repeats a commit after a
 * retriable error or a disconnection, with the same bytes and behind newer commits. A commit that
 * failed on this connection is recognized by its offsets. For one of an earlier connection, only
 * the time distinguishes it from a seek.
 */
final class CommitResends implements Connection.Attachment {
  /** Exceeds librdkafka's default {@code retry.backoff.max.ms} of 1 s. */
  private static final long RESEND_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_FAILED_COMMIT_COUNT = 1_024;

  private final Connection connection;

  /** By the hash code of a commit's topics: its retriable failures, less its refused resends. */
  private final SequencedMap<Integer, Integer> failureCounts = new LinkedHashMap<>();

  private OptionalLong lastErrorNanos = OptionalLong.empty();

  /** No commit of this or a later generation or epoch can come from an earlier connection. */
  private int firstJoinedGeneration = Integer.MAX_VALUE;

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

  void recordError(KafkaRequest commit, Errors error, long nowNanos) {
    if (ClientSoftware.of(connection).getLibrary() != Library.LIBRDKAFKA) {
      return;
    }
    if (error.exception() instanceof RetriableException) {
      lastErrorNanos = OptionalLong.of(nowNanos);
      failureCounts.merge(hashOffsets(commit), 1, Integer::sum);
      if (failureCounts.size() > MAX_FAILED_COMMIT_COUNT) {
        failureCounts.pollFirstEntry();
      }
    } else if (error == Errors.REBALANCE_IN_PROGRESS) {
      failureCounts.computeIfPresent(
          hashOffsets(commit), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private static int hashOffsets(KafkaRequest commit) {
    return ((OffsetCommitRequest) commit.getBody()).data().topics().hashCode();
  }

  /** A commit without a member id is exempt on its client's first connection, as a tool's is. */
  boolean mayBeResend(KafkaRequest commit, long nowNanos) {
    OffsetCommitRequestData body = ((OffsetCommitRequest) commit.getBody()).data();
    ClientSoftware software = ClientSoftware.of(connection);
    if (software.getLibrary() != Library.LIBRDKAFKA) {
      return false;
    }
    boolean followsError =
        lastErrorNanos.isPresent() && nowNanos - lastErrorNanos.getAsLong() < RESEND_PERIOD_NANOS;
    boolean followsDisconnection =
        nowNanos - connection.getOpenNanos() < RESEND_PERIOD_NANOS
            && (body.memberId().isEmpty()
                ? software.isLibrdkafkaReconnection()
                : body.generationIdOrMemberEpoch() < firstJoinedGeneration);
    return followsError || followsDisconnection || failureCounts.containsKey(hashOffsets(commit));
  }
}
