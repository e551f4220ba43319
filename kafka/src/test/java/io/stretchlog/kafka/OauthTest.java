package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import io.stretchlog.transport.tls.HttpsContext;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.internals.BrokerSecurityConfigs;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerClientInitialResponse;
import org.jose4j.jwa.AlgorithmConstraints;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.RsaJsonWebKey;
import org.jose4j.jwk.RsaJwkGenerator;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.lang.JoseException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SASL/OAUTHBEARER, with an identity provider that consists of one key. */
class OauthTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  @TempDir private Path directory;
  private RsaJsonWebKey providerKey;
  private TestBroker broker;

  @BeforeEach
  void startBroker() throws Exception {
    providerKey = RsaJwkGenerator.generateJwk(2048);
    publishKeys();
    CertifiedKey authority = CertificateGenerator.createAuthority(null, VALIDITY);
    authority.write(directory.resolve("ca.pem"), directory.resolve("ca.key"));
    var tls =
        new ClientSecurityConfig.Tls(
            directory.resolve("tls.pem"),
            directory.resolve("tls.key"),
            directory.resolve("ca.pem"));
    var bootstrapUser =
        new ClientSecurityConfig.BootstrapUser(
            "bootstrap", Files.writeString(directory.resolve("password"), "secret"));
    var oauth =
        new ClientSecurityConfig.Oauth(
            directory.resolve("jwks.json").toUri().toString(), "provider", "stretchlog", null);
    broker =
        new TestBroker(config -> {
          try {
            CertificateGenerator.issueCertificate(
                    authority, "broker", null, List.of(config.getBroker(1).host()), VALIDITY)
                .write(tls.certificateFile(), tls.privateKeyFile());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return config.withClientSecurity(
              new ClientSecurityConfig(tls, true, bootstrapUser, List.of("User:root"), oauth));
        });
    broker.createTopic("t", 1);
  }

  @AfterEach
  void stopBroker() throws Exception {
    broker.close();
  }

  @Test
  void subjectOfAValidTokenIsThePrincipal() throws Exception {
    assertThat(listTopics(signToken(createClaims("root"), providerKey))).containsExactly("t");
    assertThat(listTopics(signToken(createClaims("guest"), providerKey))).isEmpty();
  }

  @Test
  void subjectNeverGetsTheRightsOfAScramUserOrACertificate() throws Exception {
    try (RawClient root = connect();
        RawClient alice = connect()) {
      authenticate(root, signToken(createClaims("root"), providerKey));
      assertThat(authenticate(alice, signToken(createClaims("alice"), providerKey)).errorCode())
          .isZero();
      var creation = new AlterUserScramCredentialsRequestData();
      creation
          .upsertions()
          .add(
              new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
                  .setName("alice")
                  .setMechanism((byte) 1)
                  .setIterations(4096)
                  .setSalt(new byte[8])
                  .setSaltedPassword(new byte[32]));
      root.exchange(creation, 0);
      assertThat(alice.isClosedByBroker()).isTrue();
    }
    for (String subject : List.of("bootstrap", "alice", "CN=operator")) {
      try (RawClient client = connect()) {
        assertThat(
                authenticate(client, signToken(createClaims(subject), providerKey)).errorMessage())
            .contains("'" + subject + "' is the name of a SCRAM user or of a client certificate");
      }
    }
  }

  @Test
  void refusesATokenOfAnotherKeyIssuerOrAudienceAndAnExpiredOne() throws Exception {
    assertThatThrownBy(
            () -> listTopics(signToken(createClaims("root"), RsaJwkGenerator.generateJwk(2048))))
        .hasCauseInstanceOf(SaslAuthenticationException.class);
    assertRefused(signToken(createClaims("root"), null));
    for (var claim : Map.of("iss", "other", "aud", "other", "exp", 1_000).entrySet()) {
      JwtClaims claims = createClaims("root");
      claims.setClaim(claim.getKey(), claim.getValue());
      assertRefused(signToken(claims, providerKey));
    }
  }

  @Test
  void sessionEndsWithItsTokenUnlessTheSameUserAuthenticatesAgain() throws Exception {
    // The validator tolerates a clock skew of 30 s.
    JwtClaims expiring = createClaims("root");
    expiring.setExpirationTimeMinutesInTheFuture(0);
    try (RawClient expired = connect();
        RawClient renewed = connect()) {
      for (RawClient client : List.of(expired, renewed)) {
        assertThat(authenticate(client, signToken(expiring, providerKey)).sessionLifetimeMs())
            .isEqualTo(1);
      }
      assertThat(
              authenticate(renewed, signToken(createClaims("root"), providerKey))
                  .sessionLifetimeMs())
          .isBetween(3_000_000L, 3_600_000L);

      assertNotServed(expired);
      assertThat(renewed.<MetadataResponseData>exchange(new MetadataRequestData(), 12).brokers())
          .isNotEmpty();
      assertThat(authenticate(renewed, signToken(createClaims("guest"), providerKey)).errorCode())
          .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
    }
  }

  @Test
  void writeThatStartedBeforeTheExpiryIsAnsweredBeforeTheClose() throws Exception {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    try (RawClient client = connect()) {
      // The first login and write load classes, which must not count against the short token.
      authenticate(client, signToken(createClaims("root"), providerKey));
      client.produceBatch("absent", 0, RawClient.createBatch(1));
      JwtClaims expiring = createClaims("root");
      long expirySeconds = Instant.now().getEpochSecond() + 4;
      expiring.setClaim("exp", expirySeconds);
      authenticate(client, signToken(expiring, providerKey));
      client.sendBatch("t", 0, RawClient.createBatch(1));
      broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
      broker.waitUntil(() -> Instant.now().getEpochSecond() >= expirySeconds);
      client.sendBatch("t", 0, RawClient.createBatch(1));
      broker.waitUntil(() -> broker.service.getStats().listener().rejectedConnectionCount() == 1);
      broker.runOnLoop(
          () -> broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst()));

      assertThat(client.receiveProduceResult().errorCode()).isZero();
      assertThat(client.isClosedByBroker()).isTrue();
      assertThat(broker.callOnLoop(broker.partitions.heldAppends::size)).isZero();
    }
    broker.waitUntil(() -> broker.service.getListener().getProduceInFlightBytes() == 0);
  }

  @Test
  void unavailableProviderDisconnectsClientsUntilItReturns() throws Exception {
    String token = signToken(createClaims("root"), providerKey);
    Files.delete(directory.resolve("jwks.json"));
    try (RawClient client = connect()) {
      assertThatThrownBy(() -> authenticate(client, token)).hasCauseInstanceOf(EOFException.class);
    }

    publishKeys();

    assertThat(listTopics(token)).containsExactly("t");
  }

  private void publishKeys() throws IOException {
    Files.writeString(directory.resolve("jwks.json"), new JsonWebKeySet(providerKey).toJson());
  }

  private static JwtClaims createClaims(String subject) {
    JwtClaims claims = new JwtClaims();
    claims.setSubject(subject);
    claims.setIssuer("provider");
    claims.setAudience("stretchlog");
    claims.setIssuedAtToNow();
    claims.setExpirationTimeMinutesInTheFuture(60);
    return claims;
  }

  /** Returns an unsigned token if {@code key} is null. */
  private static String signToken(JwtClaims claims, RsaJsonWebKey key) throws JoseException {
    JsonWebSignature signature = new JsonWebSignature();
    signature.setPayload(claims.toJson());
    signature.setAlgorithmConstraints(AlgorithmConstraints.NO_CONSTRAINTS);
    signature.setAlgorithmHeaderValue(key == null ? "none" : "RS256");
    signature.setKey(key == null ? null : key.getPrivateKey());
    return signature.getCompactSerialization();
  }

  private Set<String> listTopics(String token) throws Exception {
    Path tokenFile = Files.writeString(directory.resolve("token"), token);
    System.setProperty(
        BrokerSecurityConfigs.ALLOWED_SASL_OAUTHBEARER_URLS_CONFIG, tokenFile.toUri().toString());
    try (Admin admin =
        broker.createAdmin(
            Map.of(
                "security.protocol",
                "SASL_SSL",
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                directory.resolve("ca.pem").toString(),
                "sasl.mechanism",
                "OAUTHBEARER",
                "sasl.jaas.config",
                OAuthBearerLoginModule.class.getName() + " required;",
                "sasl.login.callback.handler.class",
                OAuthBearerLoginCallbackHandler.class,
                "sasl.oauthbearer.token.endpoint.url",
                tokenFile.toUri().toString()))) {
      return admin.listTopics().names().get();
    }
  }

  private RawClient connect() throws IOException {
    return broker.connect(
        HttpsContext.createClientContext(directory.resolve("ca.pem")).getSocketFactory());
  }

  private static SaslAuthenticateResponseData authenticate(RawClient client, String token)
      throws IOException {
    client.exchange(new SaslHandshakeRequestData().setMechanism("OAUTHBEARER"), 1);
    byte[] message = new OAuthBearerClientInitialResponse(token, null).toBytes();
    return client.exchange(new SaslAuthenticateRequestData().setAuthBytes(message), 1);
  }

  private void assertRefused(String token) throws IOException {
    try (RawClient client = connect()) {
      assertThat(authenticate(client, token).authBytes()).asString().contains("invalid_token");
      assertNotServed(client);
    }
  }

  private static void assertNotServed(RawClient client) throws IOException {
    client.sendRequest(new MetadataRequestData(), 12);
    assertThat(client.isClosedByBroker()).isTrue();
  }
}
