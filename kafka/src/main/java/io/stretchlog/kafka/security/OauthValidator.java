package io.stretchlog.kafka.security;

import io.stretchlog.metadata.config.ClientSecurityConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.internals.BrokerSecurityConfigs;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.security.authenticator.SaslInternalConfigs;
import org.apache.kafka.common.security.oauthbearer.BrokerJwtValidator;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslServer;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's SASL/OAUTHBEARER server, for one identity provider. The provider's keys are loaded by the
 * first exchange, so that a broker starts and replicates while the provider is down.
 */
final class OauthValidator implements AutoCloseable {
  static final String MECHANISM = OAuthBearerLoginModule.OAUTHBEARER_MECHANISM;

  private final ClientSecurityConfig.Oauth config;
  private final Predicate<String> isOtherPrincipal;
  private volatile @Nullable OAuthBearerValidatorCallbackHandler handler;

  /**
   * Creates the validator.
   *
   * @param isOtherPrincipal accepts the names that identify a client of another mechanism, whose
   *     rights no subject may get
   */
  OauthValidator(ClientSecurityConfig.Oauth config, Predicate<String> isOtherPrincipal) {
    this.config = config;
    this.isOtherPrincipal = isOtherPrincipal;
  }

  /** The tokens of all exchanges must be evaluated on one thread, which may block. */
  SaslExchange startExchange() {
    return new Exchange();
  }

  @Override
  public void close() {
    OAuthBearerValidatorCallbackHandler loaded = handler;
    if (loaded != null) {
      loaded.close();
    }
  }

  /** Throws {@link KafkaException} if the provider's keys cannot be loaded. */
  private OAuthBearerValidatorCallbackHandler loadHandler() {
    OAuthBearerValidatorCallbackHandler loaded = handler;
    if (loaded != null) {
      return loaded;
    }
    System.setProperty(
        BrokerSecurityConfigs.ALLOWED_SASL_OAUTHBEARER_URLS_CONFIG, config.jwksUrl());
    Map<String, Object> settings =
        Map.of(
            SaslConfigs.SASL_OAUTHBEARER_JWT_VALIDATOR_CLASS, BrokerJwtValidator.class,
            SaslConfigs.SASL_OAUTHBEARER_JWKS_ENDPOINT_URL, config.jwksUrl(),
            SaslConfigs.SASL_OAUTHBEARER_EXPECTED_ISSUER, config.issuer(),
            SaslConfigs.SASL_OAUTHBEARER_EXPECTED_AUDIENCE, List.of(config.audience()),
            SaslConfigs.SASL_OAUTHBEARER_SUB_CLAIM_NAME,
                Objects.requireNonNullElse(config.subjectClaim(), "sub"));
    var loginModule =
        new AppConfigurationEntry(
            OAuthBearerLoginModule.class.getName(), LoginModuleControlFlag.REQUIRED, Map.of());
    loaded = new OAuthBearerValidatorCallbackHandler();
    loaded.configure(
        new ConfigDef().withClientSaslSupport().parse(settings), MECHANISM, List.of(loginModule));
    handler = loaded;
    return loaded;
  }

  private final class Exchange implements SaslExchange {
    private @Nullable OAuthBearerSaslServer server;
    private volatile @Nullable String subject;

    @Override
    public byte[] evaluateToken(byte[] token) {
      if (server == null) {
        server = new OAuthBearerSaslServer(loadHandler());
      }
      try {
        byte[] answer = server.evaluateResponse(token);
        if (server.isComplete()) {
          subject = server.getAuthorizationID();
        }
        if (isCredentialRevoked()) {
          throw new SaslAuthenticationException(
              "Authentication failed: the token's subject '"
                  + subject
                  + "' is the name of a SCRAM user or of a client certificate");
        }
        return answer;
      } catch (SaslException e) {
        throw new SaslAuthenticationException(
            "Authentication failed: malformed " + MECHANISM + " message");
      }
    }

    @Override
    public @Nullable String getAuthenticatedUserName() {
      return subject;
    }

    @Override
    public boolean isCredentialRevoked() {
      String name = subject;
      return name != null && isOtherPrincipal.test(name);
    }

    @Override
    public long getExpiryMillis() {
      return (Long)
          Objects.requireNonNull(server)
              .getNegotiatedProperty(
                  SaslInternalConfigs.CREDENTIAL_LIFETIME_MS_SASL_NEGOTIATED_PROPERTY_KEY);
    }
  }
}
