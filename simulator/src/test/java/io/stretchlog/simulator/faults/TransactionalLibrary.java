package io.stretchlog.simulator.faults;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.clients.SimulatedClient.Library;

/** How a client library numbers, pipelines and acknowledges its transactional batches. */
enum TransactionalLibrary {
  /** Version 2 of the protocol. */
  JAVA_4(12),
  /** Starts a new epoch after an abort with a failed batch. */
  JAVA_3(11),
  /** Starts a new epoch if the coordinator tells it to in an abort. */
  LIBRDKAFKA_2(10),
  LIBRDKAFKA_1(7),
  KAFKAJS(7);

  final short produceVersion;

  TransactionalLibrary(int produceVersion) {
    this.produceVersion = (short) produceVersion;
  }

  boolean isJava() {
    return this == JAVA_4 || this == JAVA_3;
  }

  /** It takes a batch's success for that of all earlier batches. */
  boolean isLibrdkafka() {
    return this == LIBRDKAFKA_2 || this == LIBRDKAFKA_1;
  }

  /** Returns whether its sequences can conflict with those of an aborted transaction. */
  boolean reusesSequencesInEpoch() {
    return this == LIBRDKAFKA_1 || this == KAFKAJS;
  }

  int getMaxInFlightCount(boolean isRetry) {
    return this == KAFKAJS || (isJava() && isRetry) ? 1 : 5;
  }

  SimulatedClient createClient(FaultCluster cluster, String region, int requestTimeoutMillis) {
    SimulatedClient client =
        cluster.createClient(
            isLibrdkafka() ? Library.LIBRDKAFKA : Library.JAVA, region, requestTimeoutMillis);
    if (this == LIBRDKAFKA_1) {
      client.setSoftwareVersion("1.9.2");
    } else if (this == KAFKAJS) {
      client.disableHandshake();
    }
    return client;
  }
}
