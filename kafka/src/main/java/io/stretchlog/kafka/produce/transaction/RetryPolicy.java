package io.stretchlog.kafka.produce.transaction;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;

/** What a client sends after a retriable error of a batch. */
enum RetryPolicy {
  /** The same batch. */
  SAME_BATCH,
  /** The same batch, and only once that is its oldest for the partition: the Java client. */
  OLDEST_BATCH,
  /**
   * The records of the whole request, perhaps to other partitions: KafkaJS. A refusal can duplicate
   * or lose records. It has one batch in flight and reuses a failed batch's sequence, so a delayed
   * batch conflicts with the next one, and the comparison of their records fails that send.
   */
  NEW_BATCHES;

  static RetryPolicy of(KafkaRequest request) {
    ClientSoftware software = ClientSoftware.of(request.getConnection());
    if (software.getLibrary() == ClientSoftware.Library.JAVA) {
      return OLDEST_BATCH;
    }
    return ClientSoftware.isLegacyRequest(request) && !software.mayBeLibrdkafka()
        ? NEW_BATCHES
        : SAME_BATCH;
  }
}
