package io.stretchlog.kafka.security;

import org.apache.kafka.common.errors.AuthenticationException;
import org.jspecify.annotations.Nullable;

/** The server side of one SASL exchange. */
interface SaslExchange {
  long NO_EXPIRY = Long.MAX_VALUE;

  /**
   * Returns the answer to the client's next token.
   *
   * @throws AuthenticationException if the client's credentials are invalid
   */
  byte[] evaluateToken(byte[] token);

  /** Returns null until the client has proved its identity. */
  @Nullable String getAuthenticatedUserName();

  /** Returns whether the credential that the client has named has been changed or deleted. */
  default boolean isCredentialRevoked() {
    return false;
  }

  /** Returns the Unix time at which the accepted credential expires. */
  default long getExpiryMillis() {
    return NO_EXPIRY;
  }
}
