package io.stretchlog.coordinator;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The transaction to which a connection's next request of an API belongs. Version 1 of the
 * transaction protocol does not say so, and a request that its client has abandoned can arrive
 * during a later transaction. A client that continues after a response has not abandoned the
 * connection, so its next request belongs to the transaction that was current at that response.
 */
final class TransactionBindings implements Connection.Attachment {
  /** The number of no transaction. */
  static final long UNBOUND = 0;

  /** A connection normally has one producer. A forgotten binding costs its client one retry. */
  private static final int MAX_BINDING_COUNT = 64;

  private record Key(ApiKeys api, long producerId, short epoch) {}

  private final SequencedMap<Key, Long> numbersByKey = new LinkedHashMap<>();

  static TransactionBindings of(KafkaRequest client) {
    return client
        .getConnection()
        .getAttachment(TransactionBindings.class, TransactionBindings::new);
  }

  long getNumber(ApiKeys api, long producerId, short epoch) {
    return numbersByKey.getOrDefault(new Key(api, producerId, epoch), UNBOUND);
  }

  void bindNumber(ApiKeys api, long producerId, short epoch, long number) {
    numbersByKey.putLast(new Key(api, producerId, epoch), number);
    if (numbersByKey.size() > MAX_BINDING_COUNT) {
      numbersByKey.pollFirstEntry();
    }
  }

  /** Binds the retry of {@code client}, unless a request that is no such retry is waiting. */
  static void bindRetry(KafkaRequest client, long producerId, short epoch, long number) {
    if (!client.getConnection().hasBacklog()) {
      of(client).bindNumber(client.getHeader().apiKey(), producerId, epoch, number);
    }
  }
}
