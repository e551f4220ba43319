package io.stretchlog.kafka.produce.transaction;

/** The identity with which a client writes one or more transactions. */
record TransactionalProducer(String transactionalId, long producerId) {}
