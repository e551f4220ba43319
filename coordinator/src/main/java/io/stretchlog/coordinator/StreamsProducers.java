package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.MemberRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transactional id of a thread of Kafka Streams. One whose transactions have only a
 * punctuator's output never names its id in a TxnOffsetCommit.
 */
record StreamsProducers(StoredMembers storedMembers) {
  private static final Pattern CLIENT_ID_PATTERN =
      Pattern.compile("-StreamThread-(\\d{1,9})-consumer$");

  /** In a subscription's user data, the process id follows two version numbers. */
  private static final int PROCESS_ID_POSITION = 2 * Integer.BYTES;

  /**
   * Returns the id of {@code member}, or null if it is unknown. A derived id is trusted only if the
   * derivation gives the recorded id of another of {@code groupMembers}.
   */
  @Nullable String findTransactionalId(MemberRecord member, List<MemberRecord> groupMembers) {
    if (!member.getTransactionalId().isEmpty()) {
      return member.getTransactionalId();
    }
    boolean isDerivable =
        groupMembers.stream().anyMatch(other -> other.getTransactionalId().equals(deriveId(other)));
    return isDerivable ? deriveId(member) : null;
  }

  private @Nullable String deriveId(MemberRecord member) {
    var stored = storedMembers.findClassicMember(MemberKey.of(member));
    if (stored == null) {
      return null;
    }
    ByteBuffer userData;
    try {
      userData =
          ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(stored.subscription()))
              .userData();
    } catch (SchemaException e) {
      return null;
    }
    Matcher thread = CLIENT_ID_PATTERN.matcher(stored.clientId());
    if (userData == null
        || userData.remaining() < PROCESS_ID_POSITION + 2 * Long.BYTES
        || !thread.find()) {
      return null;
    }
    userData.position(userData.position() + PROCESS_ID_POSITION);
    UUID processId = new UUID(userData.getLong(), userData.getLong());
    return member.getGroupId() + "-" + processId + "-" + thread.group(1);
  }
}
