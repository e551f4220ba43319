package io.stretchlog.kafka.security;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/**
 * The server side of one SCRAM exchange (RFC 5802), on Kafka's messages and cryptography.
 *
 * <p>Kafka's own {@code ScramSaslServer} is not used because it rejects librdkafka before 2.6.1,
 * which repeats the client nonce in front of the combined nonce. The proof covers the server's
 * nonce either way.
 */
final class ScramExchange implements SaslExchange {
  private record Challenge(
      ClientFirstMessage clientFirst, ServerFirstMessage serverFirst, ScramCredential credential) {}

  private final ScramMechanism mechanism;
  private final ScramFormatter formatter;
  private final CredentialStore credentials;
  private volatile @Nullable Challenge challenge;
  private @Nullable String authenticatedUserName;

  ScramExchange(ScramMechanism mechanism, CredentialStore credentials) {
    this.mechanism = mechanism;
    this.formatter = ScramCredentials.createFormatter(mechanism);
    this.credentials = credentials;
  }

  @Override
  public byte[] evaluateToken(byte[] token) {
    try {
      return challenge == null
          ? createChallenge(new ClientFirstMessage(token))
          : verifyProof(challenge, new ClientFinalMessage(token));
    } catch (SaslException | GeneralSecurityException | IllegalArgumentException e) {
      throw createFailure();
    }
  }

  @Override
  public @Nullable String getAuthenticatedUserName() {
    return authenticatedUserName;
  }

  @Override
  public boolean isCredentialRevoked() {
    return challenge != null
        && credentials.isRevoked(
            ScramFormatter.username(challenge.clientFirst().saslName()),
            mechanism,
            challenge.credential());
  }

  private byte[] createChallenge(ClientFirstMessage clientFirst) {
    String userName = ScramFormatter.username(clientFirst.saslName());
    ScramCredential credential = credentials.findCredential(userName, mechanism);
    String authorizationId = clientFirst.authorizationId();
    if (credential == null || !(authorizationId.isEmpty() || authorizationId.equals(userName))) {
      throw createFailure();
    }
    ServerFirstMessage serverFirst =
        new ServerFirstMessage(
            clientFirst.nonce(),
            formatter.secureRandomString(),
            credential.salt(),
            credential.iterations());
    challenge = new Challenge(clientFirst, serverFirst, credential);
    return serverFirst.toBytes();
  }

  private byte[] verifyProof(Challenge sent, ClientFinalMessage clientFinal)
      throws GeneralSecurityException {
    ScramCredential credential = sent.credential();
    byte[] clientSignature =
        formatter.clientSignature(
            credential.storedKey(), sent.clientFirst(), sent.serverFirst(), clientFinal);
    byte[] storedKey = formatter.storedKey(clientSignature, clientFinal.proof());
    if (!clientFinal.nonce().endsWith(sent.serverFirst().nonce())
        || !MessageDigest.isEqual(storedKey, credential.storedKey())) {
      throw createFailure();
    }
    authenticatedUserName = ScramFormatter.username(sent.clientFirst().saslName());
    byte[] serverSignature =
        formatter.serverSignature(
            credential.serverKey(), sent.clientFirst(), sent.serverFirst(), clientFinal);
    return new ServerFinalMessage(null, serverSignature).toBytes();
  }

  private SaslAuthenticationException createFailure() {
    return new SaslAuthenticationException(
        "Authentication failed: invalid credentials for " + mechanism.mechanismName());
  }
}
