package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import java.security.SecureRandom;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/** Serves InitProducerId. */
public final class ProducerIdHandler {
  private final SecureRandom producerIdSource = new SecureRandom();

  public void registerHandlers(ApiRegistry registry) {
    registry.register(
        ApiKeys.INIT_PRODUCER_ID,
        Ordering.DEFERRED,
        request -> handleInitProducerId(request, registry));
  }

  /** Ids are random, so they need no controller and a wiped broker cannot repeat one. */
  private void handleInitProducerId(KafkaRequest request, ApiRegistry registry) {
    String transactionalId = ((InitProducerIdRequest) request.getBody()).data().transactionalId();
    RequestHandler coordinator = registry.findTransactionalInitHandler();
    if (transactionalId != null && coordinator != null) {
      coordinator.handle(request);
      return;
    }
    if (transactionalId != null) {
      // The one error that every client treats as fatal instead of retrying.
      request.respondWithError(
          transactionalId.isEmpty()
              ? Errors.INVALID_REQUEST
              : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
      return;
    }
    request.respond(
        new InitProducerIdResponseData()
            .setProducerId(producerIdSource.nextLong() & Long.MAX_VALUE));
  }
}
