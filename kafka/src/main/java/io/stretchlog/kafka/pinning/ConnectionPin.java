package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.api.Connection;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a connection's requests have shown about the idempotence of its client. */
final class ConnectionPin implements Connection.Attachment {
  enum Kind {
    /** It has only discovered the cluster, so its client may be any that has its key. */
    UNKNOWN,
    /** Its first write lacks idempotence, and expects a response. */
    PINNED,
    /** It is a consumer's, or a producer's that cannot duplicate a record by resending it. */
    UNPINNED
  }

  Kind kind = Kind.UNKNOWN;

  /** Set once {@link ProducerFence} has begun to end the connection. */
  boolean isFenced;

  /** Null until the first request. */
  @Nullable Long clientKey;

  /** Withdraws the key. Null unless it has been announced. */
  @Nullable Runnable withdrawal;

  /** Identifies the last expired lease for which the client was made to refresh its metadata. */
  @Nullable Long handledExpiryNanos;

  /** Withdraws the keys of {@link SubstitutePins}, by the id of the degraded broker. */
  final Map<Integer, Runnable> substituteWithdrawalsByNodeId = new TreeMap<>();

  /** The same for its tentative keys. */
  final Map<Integer, Runnable> tentativeWithdrawalsByNodeId = new TreeMap<>();

  /** The topics of the Metadata responses for which it holds tentative keys. */
  final Set<String> substitutedTopicNames = new TreeSet<>();

  boolean isClosed;

  static ConnectionPin of(Connection connection) {
    return connection.getAttachment(ConnectionPin.class, ConnectionPin::new);
  }

  /** A collision only makes two clients share a key, as the processes of one host can. */
  static long computeClientKey(InetAddress address, String clientId) {
    return (long) Arrays.hashCode(address.getAddress()) << Integer.SIZE
        | Integer.toUnsignedLong(clientId.hashCode());
  }

  void withdrawSubstituteKeys() {
    substituteWithdrawalsByNodeId.values().forEach(Runnable::run);
    substituteWithdrawalsByNodeId.clear();
    tentativeWithdrawalsByNodeId.values().forEach(Runnable::run);
    tentativeWithdrawalsByNodeId.clear();
    substitutedTopicNames.clear();
  }

  @Override
  public void onSocketClose() {
    isClosed = true;
    withdrawSubstituteKeys();
    if (withdrawal != null) {
      withdrawal.run();
    }
  }
}
