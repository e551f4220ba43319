package io.stretchlog.kafka.security;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * The identity of one connection. It is fixed before the first request other than ApiVersions and
 * the SASL requests. A client whose credential expires may authenticate again, as the same user.
 * Changed only on the connection's loop.
 */
public final class Authentication {
  private final Map<String, SaslMechanism> mechanisms;
  private final Executor loop;
  private KafkaPrincipal principal = KafkaPrincipal.ANONYMOUS;
  private Executor exchangeExecutor = Runnable::run;
  private volatile @Nullable SaslExchange exchange;
  private boolean expectsToken;
  private boolean isEvaluating;
  private boolean isFinal;
  private long expiryMillis = SaslExchange.NO_EXPIRY;
  private volatile boolean isAuthenticated;
  private volatile boolean expectsBareToken;

  /** Creates the state of a new connection; {@code mechanisms} is empty if SASL is disabled. */
  Authentication(boolean isRequired, Map<String, SaslMechanism> mechanisms, Executor loop) {
    this.mechanisms = mechanisms;
    this.loop = loop;
    this.isAuthenticated = !isRequired;
  }

  /** Accepts the subject of a verified client certificate. SASL may still replace it. */
  public void acceptCertificate(String subjectName) {
    if (exchange == null && !isFinal) {
      principal = new KafkaPrincipal(KafkaPrincipal.USER_TYPE, subjectName);
      isAuthenticated = true;
    }
  }

  /** Returns whether a client may use {@code api} before it has authenticated. */
  public static boolean isLoginApi(ApiKeys api) {
    return api == ApiKeys.API_VERSIONS
        || api == ApiKeys.SASL_HANDSHAKE
        || api == ApiKeys.SASL_AUTHENTICATE;
  }

  /** Returns whether a request of {@code api} may be served now. */
  public boolean admitRequest(ApiKeys api) {
    if (isLoginApi(api)) {
      return true;
    }
    isFinal = isFinal || isAuthenticated;
    return isFinal && (!hasExpiry() || System.currentTimeMillis() < expiryMillis);
  }

  public List<String> getMechanisms() {
    return List.copyOf(mechanisms.keySet());
  }

  /**
   * Starts a SASL exchange.
   *
   * @param usesBareTokens whether the tokens come without Kafka request headers
   */
  public Errors selectMechanism(String name, boolean usesBareTokens) {
    boolean mayStart = isFinal ? hasExpiry() && !expectsToken && !isEvaluating : exchange == null;
    if (mechanisms.isEmpty() || !mayStart) {
      return Errors.ILLEGAL_SASL_STATE;
    }
    SaslMechanism mechanism = mechanisms.get(name);
    if (mechanism == null) {
      return Errors.UNSUPPORTED_SASL_MECHANISM;
    }
    exchange = mechanism.exchangeFactory().get();
    exchangeExecutor = mechanism.executor();
    expectsToken = true;
    isAuthenticated = isFinal;
    expectsBareToken = usesBareTokens;
    return Errors.NONE;
  }

  /**
   * Evaluates the client's next SASL token, and calls one of the callbacks on the loop.
   *
   * @param onFailure must close the connection. Only an {@link AuthenticationException} blames the
   *     client; after any other error it may try again.
   */
  public void evaluateToken(
      byte[] token, Consumer<byte[]> onAnswer, Consumer<Throwable> onFailure) {
    SaslExchange current = exchange;
    if (current == null || !expectsToken) {
      onFailure.accept(new IllegalSaslStateException("No SASL exchange expects a token"));
      return;
    }
    expectsToken = false;
    isEvaluating = true;
    try {
      exchangeExecutor.execute(() -> {
        try {
          byte[] answer = current.evaluateToken(token);
          loop.execute(() -> {
            if (acceptOutcome(current)) {
              onAnswer.accept(answer);
            } else {
              onFailure.accept(
                  new SaslAuthenticationException(
                      "Authentication failed: the user or its credential has changed"));
            }
          });
        } catch (RuntimeException e) {
          loop.execute(() -> onFailure.accept(e));
        }
      });
    } catch (RejectedExecutionException e) {
      onFailure.accept(e);
    }
  }

  private boolean acceptOutcome(SaslExchange evaluated) {
    isEvaluating = false;
    String userName = evaluated.getAuthenticatedUserName();
    if (userName == null) {
      expectsToken = true;
      return true;
    }
    if (evaluated.isCredentialRevoked() || (isFinal && !principal.getName().equals(userName))) {
      return false;
    }
    principal = new KafkaPrincipal(KafkaPrincipal.USER_TYPE, userName);
    expiryMillis = evaluated.getExpiryMillis();
    isFinal = true;
    expectsBareToken = false;
    isAuthenticated = true;
    return true;
  }

  /** Returns the time within which the client must authenticate again; 0 if it need not. */
  public long getSessionLifetimeMillis() {
    return hasExpiry() ? Math.max(1, expiryMillis - System.currentTimeMillis()) : 0;
  }

  private boolean hasExpiry() {
    return expiryMillis != SaslExchange.NO_EXPIRY;
  }

  /**
   * Returns whether the credential that this connection has named is no longer valid. May be called
   * on any thread.
   */
  public boolean isRevoked() {
    SaslExchange current = exchange;
    return current != null && current.isCredentialRevoked();
  }

  public KafkaPrincipal getPrincipal() {
    return principal;
  }

  /** May be called on any thread. */
  public boolean isAuthenticated() {
    return isAuthenticated;
  }

  /** May be called on any thread. */
  public boolean expectsBareToken() {
    return expectsBareToken;
  }
}
