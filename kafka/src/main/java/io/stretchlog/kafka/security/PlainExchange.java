package io.stretchlog.kafka.security;

import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.security.plain.PlainAuthenticateCallback;
import org.apache.kafka.common.security.plain.internals.PlainSaslServer;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * One SASL/PLAIN exchange. The password is checked against all of the user's SCRAM credentials,
 * which takes milliseconds.
 */
final class PlainExchange implements SaslExchange {
  private record Match(String userName, Map<ScramMechanism, ScramCredential> credentials) {}

  private final CredentialStore credentials;
  private final PlainSaslServer server = new PlainSaslServer(this::handleCallbacks);
  private volatile @Nullable Match match;
  private boolean isPartialMatch;

  PlainExchange(CredentialStore credentials) {
    this.credentials = credentials;
  }

  @Override
  public byte[] evaluateToken(byte[] token) {
    try {
      return server.evaluateResponse(token);
    } catch (SaslAuthenticationException e) {
      throw isPartialMatch
          ? new SaslAuthenticationException(
              "Authentication failed: the user's SCRAM-SHA-256 and SCRAM-SHA-512 credentials have"
                  + " different passwords",
              e)
          : e;
    }
  }

  @Override
  public @Nullable String getAuthenticatedUserName() {
    return server.isComplete() ? server.getAuthorizationID() : null;
  }

  @Override
  public boolean isCredentialRevoked() {
    Match matched = match;
    return matched != null
        && Stream.of(ScramMechanism.values()).anyMatch(mechanism -> hasChanged(matched, mechanism));
  }

  private boolean hasChanged(Match matched, ScramMechanism mechanism) {
    ScramCredential used = matched.credentials().get(mechanism);
    return used == null
        ? credentials.findCredential(matched.userName(), mechanism) != null
        : credentials.isRevoked(matched.userName(), mechanism, used);
  }

  private void handleCallbacks(Callback[] callbacks) {
    String userName = ((NameCallback) callbacks[0]).getDefaultName();
    PlainAuthenticateCallback result = (PlainAuthenticateCallback) callbacks[1];
    Map<ScramMechanism, ScramCredential> matching = new EnumMap<>(ScramMechanism.class);
    boolean hasMismatch = false;
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      ScramCredential credential = credentials.findCredential(userName, mechanism);
      if (credential == null) {
        continue;
      }
      if (matchesPassword(mechanism, credential, new String(result.password()))) {
        matching.put(mechanism, credential);
      } else {
        hasMismatch = true;
      }
    }
    isPartialMatch = hasMismatch && !matching.isEmpty();
    if (!hasMismatch && !matching.isEmpty()) {
      match = new Match(userName, matching);
      result.authenticated(true);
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
