package io.stretchlog.kafka.security;

import io.stretchlog.metadata.config.ClientSecurityConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private volatile @Nullable OAuthBearerValidatorCallbackHandler handler;

  OauthValidator(ClientSecurityConfig.Oauth config) {
    this.config = config;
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

    @Override
    public byte[] evaluateToken(byte[] token) {
      if (server == null) {
        server = new OAuthBearerSaslServer(loadHandler());
      }
      try {
        return server.evaluateResponse(token);
      } catch (SaslException e) {
        throw new SaslAuthenticationException(
            "Authentication failed: malformed " + MECHANISM + " message");
      }
    }

    @Override
    public @Nullable String getAuthenticatedUserName() {
      return server != null && server.isComplete() ? server.getAuthorizationID() : null;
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
