package io.stretchlog.kafka.api;

/** Serves one Kafka API. */
@FunctionalInterface
public interface RequestHandler {
  /**
   * Starts to serve {@code request}, on its registry's loop and without blocking. An {@link
   * org.apache.kafka.common.errors.ApiException} thrown before responding becomes the error
   * response; any other exception closes the client's connection.
   */
  void handle(KafkaRequest request);
}
