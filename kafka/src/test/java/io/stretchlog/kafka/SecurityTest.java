package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.kafka.security.ScramCredentials;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import io.stretchlog.transport.tls.HttpsContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMessages;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** TLS, authentication, ACLs and quotas, through stock clients. */
class SecurityTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  @TempDir private Path directory;
  private final CertifiedKey authority = CertificateGenerator.createAuthority(null, VALIDITY);

  private TestBroker startBroker(boolean usesTls, boolean usesScram) throws IOException {
    Path passwordFile = Files.writeString(directory.resolve("password"), "root-secret\r\n");
    authority.write(directory.resolve("ca.pem"), directory.resolve("ca.key"));
    var tls =
        new ClientSecurityConfig.Tls(
            directory.resolve("broker-{node_id}.pem"),
            directory.resolve("broker-{node_id}.key"),
            directory.resolve("ca.pem"));
    return new TestBroker(config -> {
      writeCertificate(authority, "broker-1", List.of(config.getBroker(1).host()));
      return config.withClientSecurity(
          new ClientSecurityConfig(
              usesTls ? tls : null,
              usesScram,
              usesScram ? new ClientSecurityConfig.BootstrapUser("root", passwordFile) : null,
              List.of("User:CN=operator")));
    });
  }

  private void writeCertificate(CertifiedKey issuer, String name, List<String> hosts) {
    try {
      CertificateGenerator.issueCertificate(issuer, name, null, hosts, VALIDITY)
          .write(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Map<String, Object> configureTls() {
    return new HashMap<>(
        Map.of(
            "security.protocol",
            "SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            directory.resolve("ca.pem").toString()));
  }

  private Map<String, Object> configureCertificate(CertifiedKey issuer, String name)
      throws IOException {
    writeCertificate(issuer, name, List.of());
    Map<String, Object> config = configureTls();
    config.put("ssl.keystore.type", "PEM");
    config.put("ssl.keystore.key", Files.readString(directory.resolve(name + ".key")));
    config.put(
        "ssl.keystore.certificate.chain", Files.readString(directory.resolve(name + ".pem")));
    return config;
  }

  private Map<String, Object> configureScram(String userName, String password) {
    Map<String, Object> config = configureTls();
    config.put("security.protocol", "SASL_SSL");
    config.put("sasl.mechanism", "SCRAM-SHA-512");
    config.put(
        "sasl.jaas.config",
        "%s required username=\"%s\" password=\"%s\";"
            .formatted(ScramLoginModule.class.getName(), userName, password));
    return config;
  }

  private static AclBinding createAcl(
      String name, PatternType patternType, AclOperation operation, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, name, patternType),
        new AccessControlEntry("User:alice", "*", operation, permission));
  }

  private static void setPassword(Admin admin, String userName, String password) throws Exception {
    setPassword(admin, userName, ScramMechanism.SCRAM_SHA_512, password);
  }

  private static void setPassword(
      Admin admin, String userName, ScramMechanism mechanism, String password) throws Exception {
    var info = new ScramCredentialInfo(mechanism, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion(userName, info, password)))
        .all()
        .get();
  }

  private static Set<String> listTopics(TestBroker broker, Map<String, Object> config)
      throws Exception {
    try (Admin admin = broker.createAdmin(config)) {
      return admin.listTopics().names().get();
    }
  }

  @Test
  void theBootstrapUserCreatesAUserWhomAclsRestrict() throws Exception {
    Map<String, Object> alice = configureScram("alice", "alice-secret");
    try (var broker = startBroker(true, true);
        Admin root = broker.createAdmin(configureScram("root", "root-secret"))) {
      List.of("orders", "orders.private", "payroll").forEach(name -> broker.createTopic(name, 1));
      root.alterUserScramCredentials(
              List.of(
                  new UserScramCredentialUpsertion(
                      "alice",
                      new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096),
                      "alice-secret")))
          .all()
          .get();
      assertThat(root.describeUserScramCredentials().users().get()).containsExactly("alice");
      assertThat(listTopics(broker, alice)).isEmpty();

      AclBinding read =
          createAcl("orders", PatternType.LITERAL, AclOperation.READ, AclPermissionType.ALLOW);
      List<AclBinding> acls =
          List.of(
              read,
              createAcl(
                  "orders", PatternType.PREFIXED, AclOperation.WRITE, AclPermissionType.ALLOW),
              createAcl(
                  "orders.private",
                  PatternType.LITERAL,
                  AclOperation.WRITE,
                  AclPermissionType.DENY));
      root.createAcls(acls).all().get();
      assertThat(root.describeAcls(AclBindingFilter.ANY).values().get())
          .containsExactlyInAnyOrderElementsOf(acls);
      assertThat(listTopics(broker, alice)).containsExactlyInAnyOrder("orders", "orders.private");
      try (var producer = broker.createProducer(alice)) {
        producer.send(new ProducerRecord<>("orders", "allowed")).get();
        assertThatThrownBy(
                () -> producer.send(new ProducerRecord<>("orders.private", "denied")).get())
            .hasCauseInstanceOf(TopicAuthorizationException.class);
      }
      assertThat(broker.consumeRecords("orders", 1, alice)).hasSize(1);
      try (Admin admin = broker.createAdmin(alice)) {
        assertThatThrownBy(() -> admin.createAcls(List.of(read)).all().get())
            .hasCauseInstanceOf(ClusterAuthorizationException.class);
        assertThatThrownBy(() -> admin.deleteTopics(List.of("orders")).all().get())
            .hasCauseInstanceOf(TopicAuthorizationException.class);
      }

      try (var consumer = broker.createConsumer(alice)) {
        consumer.assign(List.of(new TopicPartition("orders", 0)));
        assertThat(consumer.poll(TestBroker.TIMEOUT)).hasSize(1);
        assertThat(root.deleteAcls(List.of(read.toFilter())).all().get()).containsExactly(read);
        assertThatThrownBy(() -> consumer.poll(TestBroker.TIMEOUT))
            .isInstanceOf(TopicAuthorizationException.class);
      }
      try (Admin connected = broker.createAdmin(alice)) {
        connected.listTopics().names().get();
        root.alterUserScramCredentials(
                List.of(new UserScramCredentialDeletion("alice", ScramMechanism.SCRAM_SHA_512)))
            .all()
            .get();
        assertThatThrownBy(() -> connected.listTopics().names().get())
            .hasCauseInstanceOf(SaslAuthenticationException.class);
      }
      assertThatThrownBy(() -> listTopics(broker, alice))
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SCRAM-SHA-512", "PLAIN"})
  void aPasswordChangeEndsOnlyThatUsersSessions(String mechanism) throws Exception {
    Map<String, Object> alice = configureScram("alice", "old");
    alice.put("sasl.mechanism", mechanism);
    try (var broker = startBroker(true, true);
        Admin root = broker.createAdmin(configureScram("root", "root-secret"))) {
      setPassword(root, "alice", "old");
      try (Admin connected = broker.createAdmin(alice)) {
        connected.listTopics().names().get();
        setPassword(root, "bob", "other");
        assertThat(broker.callOnLoop(broker.service::getStats).listener().rejectedConnectionCount())
            .isZero();

        setPassword(root, "alice", "new");
        assertThatThrownBy(() -> connected.listTopics().names().get())
            .hasCauseInstanceOf(SaslAuthenticationException.class);
      }
      assertThat(listTopics(broker, configureScram("alice", "new"))).isEmpty();
    }
  }

  @Test
  void refusesToChangeOrDeleteTheBootstrapUsersPassword() throws Exception {
    try (var broker = startBroker(true, true);
        Admin root = broker.createAdmin(configureScram("root", "root-secret"))) {
      assertThatThrownBy(() -> setPassword(root, "root", "new"))
          .hasMessageContaining("password_file");
      var deletion = new UserScramCredentialDeletion("root", ScramMechanism.SCRAM_SHA_512);
      assertThatThrownBy(() -> root.alterUserScramCredentials(List.of(deletion)).all().get())
          .hasMessageContaining("password_file");
    }
  }

  @Test
  void deletesAStoredCredentialUnderTheBootstrapUsersName() throws Exception {
    try (var broker = startBroker(true, true);
        Admin root = broker.createAdmin(configureScram("root", "root-secret"))) {
      setPassword(root, "alice", "old");
      broker.runOnLoop(() -> {
        String credential =
            broker.controller.getImage().getSettings().get("scram/SCRAM-SHA-512/alice");
        broker.controller.updateSettings(
            Map.of("scram/SCRAM-SHA-512/root", credential), List.of(), _ -> {});
      });
      assertThat(root.describeUserScramCredentials().users().get()).contains("root");

      var deletion = new UserScramCredentialDeletion("root", ScramMechanism.SCRAM_SHA_512);
      root.alterUserScramCredentials(List.of(deletion)).all().get();

      assertThat(root.describeUserScramCredentials().users().get()).containsExactly("alice");
    }
  }

  @Test
  void parsesOnlyTheLoginsRequestsUntilItIsComplete() throws Exception {
    try (var broker = startBroker(false, true);
        var client = broker.connect()) {
      client.sendRequest(new ApiVersionsRequestData(), 2);
      client.sendRequest(new MetadataRequestData(), 12);
      assertThat(client.<ApiVersionsResponseData>receiveResponse().apiKeys()).isNotEmpty();
      assertThat(client.isClosedByBroker()).isTrue();
      assertThat(broker.callOnLoop(broker.service::getStats).listener().requestCount()).isOne();
    }
  }

  @Test
  void plainChecksTheScramPasswordAndIsOfferedOnlyOverTls() throws Exception {
    try (var broker = startBroker(true, true)) {
      broker.createTopic("t", 1);
      assertThat(listTopics(broker, configurePlain("root-secret"))).containsExactly("t");
      assertThatThrownBy(() -> listTopics(broker, configurePlain("wrong")))
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
    try (var broker = startBroker(false, true);
        var client = broker.connect()) {
      SaslHandshakeResponseData response =
          client.exchange(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
      assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_SASL_MECHANISM.code());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SCRAM_SHA_256", "SCRAM_SHA_512"})
  void changeOfEitherMechanismEndsThePlainLogin(ScramMechanism changed) throws Exception {
    Map<String, Object> alice = configureScram("alice", "old");
    alice.put("sasl.mechanism", "PLAIN");
    try (var broker = startBroker(true, true);
        Admin root = broker.createAdmin(configureScram("root", "root-secret"))) {
      setPassword(root, "alice", ScramMechanism.SCRAM_SHA_256, "old");
      setPassword(root, "alice", ScramMechanism.SCRAM_SHA_512, "old");
      try (Admin session = broker.createAdmin(alice)) {
        session.listTopics().names().get();
        setPassword(root, "alice", changed, "new");

        assertThatThrownBy(() -> session.listTopics().names().get())
            .hasCauseInstanceOf(SaslAuthenticationException.class)
            .hasMessageContaining("different passwords");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void halfCloseAfterAFailedBatchWithoutAcksSendsCloseNotify(String protocol) throws Exception {
    authority.write(directory.resolve("ca.pem"), directory.resolve("ca.key"));
    var tls =
        new ClientSecurityConfig.Tls(
            directory.resolve("broker.pem"), directory.resolve("broker.key"), null);
    try (var broker =
            new TestBroker(config -> {
              writeCertificate(authority, "broker", List.of(config.getBroker(1).host()));
              return config.withClientSecurity(
                  new ClientSecurityConfig(tls, false, null, List.of()));
            });
        var tcp = new Socket(broker.address.getAddress(), broker.address.getPort())) {
      long groupId = broker.createTopic("t", 1).getGroupId(0);
      tcp.setSoTimeout((int) TestBroker.TIMEOUT.toMillis());
      var socket =
          (SSLSocket)
              HttpsContext.createClientContext(directory.resolve("ca.pem"))
                  .getSocketFactory()
                  .createSocket(tcp, null, 0, false);
      socket.setEnabledProtocols(new String[] {protocol});
      RawClient client = new RawClient(socket);
      client.identifyAs("librdkafka", "2.0.2");
      client.sendRequest(
          RawClient.createProduce("unknown", 0, RawClient.createBatch(1)).setAcks((short) 0),
          RawClient.PRODUCE_VERSION);

      assertThat(tcp.getInputStream().readAllBytes()).as("the alert's record").isNotEmpty();
      client.sendRequest(
          RawClient.createProduce("t", 0, RawClient.createBatch(1)).setAcks((short) 0),
          RawClient.PRODUCE_VERSION);
      broker.waitUntil(() -> broker.partitions.getEndOffset(groupId) == 1);
    }
  }

  private Map<String, Object> configurePlain(String password) {
    Map<String, Object> config = configureScram("root", password);
    config.put("sasl.mechanism", "PLAIN");
    return config;
  }

  @Test
  void refusesAWrongPassword() throws Exception {
    try (var broker = startBroker(true, true)) {
      assertThatThrownBy(() -> listTopics(broker, configureScram("root", "wrong")))
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientCertificateIsItsSubjectsIdentity(boolean usesScram) throws Exception {
    try (var broker = startBroker(true, usesScram)) {
      broker.createTopic("t", 1);
      assertThat(listTopics(broker, configureCertificate(authority, "operator")))
          .containsExactly("t");
      assertThat(listTopics(broker, configureCertificate(authority, "guest"))).isEmpty();
    }
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws Exception {
    try (var broker = startBroker(true, false)) {
      Map<String, Object> config =
          configureCertificate(CertificateGenerator.createAuthority(null, VALIDITY), "operator");
      config.putAll(Map.of("default.api.timeout.ms", 2_000, "request.timeout.ms", 2_000));
      assertThatThrownBy(() -> listTopics(broker, config)).isInstanceOf(ExecutionException.class);
      assertThat(broker.callOnLoop(broker.service::getStats).listener().requestCount()).isZero();
    }
  }

  @Test
  void servesNothingBeforeAuthentication() throws Exception {
    try (var broker = startBroker(false, true);
        var client = broker.connect();
        var midExchange = broker.connect();
        var oversized = broker.connect()) {
      assertThat(
              client.<ApiVersionsResponseData>exchange(new ApiVersionsRequestData(), 0).errorCode())
          .isZero();
      midExchange.exchange(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 1);
      midExchange.exchange(
          new SaslAuthenticateRequestData()
              .setAuthBytes(ScramFormatter.toBytes("n,,n=root,r=nonce")),
          1);
      for (RawClient unauthenticated : List.of(client, midExchange)) {
        unauthenticated.sendRequest(new MetadataRequestData(), 12);
        assertThat(unauthenticated.isClosedByBroker()).isTrue();
      }
      oversized.sendBytes(new byte[] {0, 16, 0, 0});
      assertThat(oversized.isClosedByBroker()).isTrue();
    }
  }

  /** As old kafka-python sends the tokens, and as librdkafka before 2.6.1 writes the nonce. */
  @Test
  void acceptsBareTokensAndARepeatedClientNonce() throws Exception {
    try (var broker = startBroker(false, true);
        var client = broker.connect()) {
      client.exchange(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 0);
      client.sendFrame(ScramFormatter.toBytes("n,,n=root,r=nonce"));
      ServerFirstMessage challenge = new ServerFirstMessage(client.receiveFrame());
      var formatter =
          ScramCredentials.createFormatter(
              org.apache.kafka.common.security.scram.internals.ScramMechanism.SCRAM_SHA_256);
      var answer =
          new ClientFinalMessage(ScramFormatter.toBytes("n,,"), "nonce" + challenge.nonce());
      answer.proof(
          formatter.clientProof(
              formatter.saltedPassword("root-secret", challenge.salt(), challenge.iterations()),
              new ScramMessages.ClientFirstMessage("root", "nonce", Map.of()),
              challenge,
              answer));
      client.sendFrame(answer.toBytes());
      assertThat(new String(client.receiveFrame(), StandardCharsets.UTF_8)).startsWith("v=");
      assertThat(client.<MetadataResponseData>exchange(new MetadataRequestData(), 12).brokers())
          .hasSize(1);
    }
  }

  @Test
  void aListenerOffLoopbackNeedsAuthenticationOrInsecure() {
    var address = new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), 9092);
    assertThatThrownBy(() -> ClientSecurityConfig.NONE.checkBindAddress(address, false))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("insecure");
    ClientSecurityConfig.NONE.checkBindAddress(address, true);
    ClientSecurityConfig.NONE.checkBindAddress(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 9092), false);
    var tls = new ClientSecurityConfig.Tls(Path.of("a.crt"), Path.of("a.key"), null);
    new ClientSecurityConfig(tls, true, null, List.of()).checkBindAddress(address, false);
  }

  @Test
  void scramOffLoopbackNeedsTlsOrInsecure() {
    var address = new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), 9092);
    var scram = new ClientSecurityConfig(null, true, null, List.of());
    assertThatThrownBy(() -> scram.checkBindAddress(address, false))
        .hasMessageContaining("client_security.tls");
    scram.checkBindAddress(address, true);
    scram.checkBindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 9092), false);
  }

  @Test
  void aQuotaSlowsOnlyTheClientThatExceedsIt() throws Exception {
    try (var broker =
            new TestBroker(
                Tuning.DEFAULTS.with(Settings.KAFKA_PRODUCE_QUOTA_BYTES_PER_SECOND, 100_000L));
        var client = broker.connect();
        var producer = broker.createProducer(Map.of())) {
      broker.createTopic("t", 1);
      long startNanos = System.nanoTime();
      ProduceResponseData response =
          client.exchange(RawClient.createProduce("t", 0, RawClient.createBatch(150_000)), 9);
      assertThat(response.throttleTimeMs()).isBetween(490, 510);
      client.exchange(new MetadataRequestData(), 12);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofMillis(490));

      producer.send(new ProducerRecord<>("t", "small")).get();
      assertThat(producer.metrics().entrySet())
          .filteredOn(metric -> metric.getKey().name().equals("produce-throttle-time-max"))
          .singleElement()
          .matches(metric -> metric.getValue().metricValue().equals(0.0));
    }
  }

  @Test
  void deletesAGrantThatHasNotReachedTheBroker() throws Exception {
    AclBinding grant =
        createAcl("orders", PatternType.LITERAL, AclOperation.READ, AclPermissionType.ALLOW);
    List<AclBindingFilter> filters = List.of(grant.toFilter());
    try (var broker = startBroker(true, true);
        Admin root = broker.createAdmin(configureScram("root", "root-secret"))) {
      broker.runOnLoop(() -> broker.controller.isBrokerBehind = true);
      root.createAcls(List.of(grant)).all().get();

      broker.runOnLoop(() -> broker.controller.failsRefresh = true);
      assertThatThrownBy(() -> root.deleteAcls(filters).all().get())
          .hasMessageContaining("no controller leader");

      broker.runOnLoop(() -> broker.controller.failsRefresh = false);
      assertThat(root.deleteAcls(filters).all().get()).containsExactly(grant);
      assertThat(root.describeAcls(AclBindingFilter.ANY).values().get()).isEmpty();
    }
  }
}
