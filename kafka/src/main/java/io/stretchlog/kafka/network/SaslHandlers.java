package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.security.Authentication;
import io.stretchlog.metadata.audit.DenialLog;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;

/** SaslHandshake and SaslAuthenticate. A failure closes the connection after its response. */
final class SaslHandlers {
  private SaslHandlers() {}

  static void handleHandshake(KafkaRequest request) {
    Authentication authentication = getAuthentication(request);
    String mechanism = ((SaslHandshakeRequest) request.getBody()).data().mechanism();
    Errors error = authentication.selectMechanism(mechanism, request.getVersion() == 0);
    if (error != Errors.NONE) {
      request.runWhenSent(() -> request.getConnection().close("SASL handshake failed: " + error));
    }
    request.respond(
        new SaslHandshakeResponseData()
            .setErrorCode(error.code())
            .setMechanisms(authentication.getMechanisms()));
  }

  static void handleAuthenticate(KafkaRequest request) {
    byte[] token = ((SaslAuthenticateRequest) request.getBody()).data().authBytes();
    Authentication authentication = getAuthentication(request);
    authentication.evaluateToken(
        token,
        answer ->
            request.respond(
                new SaslAuthenticateResponseData()
                    .setAuthBytes(answer)
                    .setSessionLifetimeMs(authentication.getSessionLifetimeMillis())),
        error -> handleFailure(request, error));
  }

  private static void handleFailure(KafkaRequest request, Throwable error) {
    if (error instanceof AuthenticationException) {
      DenialLog.logAuthenticationFailure(
          request.getActor(), "SASL", String.valueOf(error.getMessage()));
      request.runWhenSent(() -> request.getConnection().close("authentication failed"));
      request.respond(
          new SaslAuthenticateResponseData()
              .setErrorCode(Errors.forException(error).code())
              .setErrorMessage(error.getMessage()));
    } else {
      // Clients treat an error code as final, and retry after a disconnect.
      request.getConnection().close("its credentials cannot be checked: " + error);
    }
  }

  private static Authentication getAuthentication(KafkaRequest request) {
    return ((ClientConnection) request.getConnection()).getAuthentication();
  }
}
