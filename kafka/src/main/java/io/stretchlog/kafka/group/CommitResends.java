package io.stretchlog.kafka.group;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.ClientSoftware.Library;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells whether a connection's offset commit may be a resend. librdkafka repeats a commit after a
 * retriable error or a disconnection, with the same bytes and behind newer commits, so only the
 * time distinguishes it from a seek.
 */
final class CommitResends implements Connection.Attachment {
  /** Exceeds librdkafka's default {@code retry.backoff.max.ms} of 1 s. */
  private static final long RESEND_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Connection connection;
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

  void recordError(Errors error, long nowNanos) {
    if (error.exception() instanceof RetriableException) {
      lastErrorNanos = OptionalLong.of(nowNanos);
    }
  }

  /**
   * A commit without a member id is exempt on a new connection, which every reset by a tool uses.
   */
  boolean mayBeResend(OffsetCommitRequestData commit, long nowNanos) {
    if (ClientSoftware.of(connection).getLibrary() != Library.LIBRDKAFKA) {
      return false;
    }
    boolean followsError =
        lastErrorNanos.isPresent() && nowNanos - lastErrorNanos.getAsLong() < RESEND_PERIOD_NANOS;
    boolean followsDisconnection =
        !commit.memberId().isEmpty()
            && commit.generationIdOrMemberEpoch() < firstJoinedGeneration
            && nowNanos - connection.getOpenNanos() < RESEND_PERIOD_NANOS;
    return followsError || followsDisconnection;
  }
}
