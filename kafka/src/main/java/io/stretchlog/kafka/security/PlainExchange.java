package io.stretchlog.kafka.security;

import java.security.InvalidKeyException;
import java.security.MessageDigest;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import org.apache.kafka.common.security.plain.PlainAuthenticateCallback;
import org.apache.kafka.common.security.plain.internals.PlainSaslServer;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * One SASL/PLAIN exchange. The password is checked against the user's SCRAM credentials, which
 * takes milliseconds.
 */
final class PlainExchange implements SaslExchange {
  private record Match(String userName, ScramMechanism mechanism, ScramCredential credential) {}

  private final CredentialStore credentials;
  private final PlainSaslServer server = new PlainSaslServer(this::handleCallbacks);
  private volatile @Nullable Match match;

  PlainExchange(CredentialStore credentials) {
    this.credentials = credentials;
  }

  @Override
  public byte[] evaluateToken(byte[] token) {
    return server.evaluateResponse(token);
  }

  @Override
  public @Nullable String getAuthenticatedUserName() {
    return server.isComplete() ? server.getAuthorizationID() : null;
  }

  @Override
  public boolean isCredentialRevoked() {
    Match matched = match;
    return matched != null
        && credentials.isRevoked(matched.userName(), matched.mechanism(), matched.credential());
  }

  private void handleCallbacks(Callback[] callbacks) {
    String userName = ((NameCallback) callbacks[0]).getDefaultName();
    PlainAuthenticateCallback result = (PlainAuthenticateCallback) callbacks[1];
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      ScramCredential credential = credentials.findCredential(userName, mechanism);
      if (credential != null
          && matchesPassword(mechanism, credential, new String(result.password()))) {
        match = new Match(userName, mechanism, credential);
        result.authenticated(true);
        return;
      }
    }
  }

  private static boolean matchesPassword(
      ScramMechanism mechanism, ScramCredential credential, String password) {
    ScramFormatter formatter = ScramCredentials.createFormatter(mechanism);
    try {
      byte[] salted =
          formatter.saltedPassword(password, credential.salt(), credential.iterations());
      return MessageDigest.isEqual(
          formatter.storedKey(formatter.clientKey(salted)), credential.storedKey());
    } catch (InvalidKeyException e) {
      return false;
    }
  }
}
