package io.stretchlog.kafka.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslHandler;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.PeerTlsConfig;
import io.stretchlog.transport.tls.ReloadingSslContext;
import io.stretchlog.transport.tls.ReloadingSslContext.Expiry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.plain.internals.PlainSaslServer;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.utils.internals.SecurityUtils;
import org.jspecify.annotations.Nullable;

/** A listener's encryption, authentication and authorization. */
public final class ClientSecurity implements AutoCloseable {
  private static final int MAX_QUEUED_TOKEN_COUNT = 1_024;

  private final ClientSecurityConfig config;
  private final @Nullable ReloadingSslContext tls;

  /** Signs and verifies for TLS handshakes. A connection queues at most one task. */
  private final ExecutorService handshakeExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("client-tls").daemon().factory());

  private final Set<String> superUserNames = new HashSet<>();

  /** By settings key. */
  private final Map<String, ScramCredential> bootstrapCredentials = new HashMap<>();

  private final Map<String, SaslMechanism> mechanisms = new TreeMap<>();
  private final List<Runnable> closeActions = new ArrayList<>();
  private volatile MetadataImage image = MetadataImage.EMPTY;
  private volatile AclSet acls = new AclSet(MetadataImage.EMPTY);

  /** Reads the certificate and password files, so it must not run on an event loop. */
  public ClientSecurity(ClusterConfig cluster, int nodeId) throws IOException {
    config = cluster.getClientSecurity();
    config
        .superUsers()
        .forEach(user -> superUserNames.add(SecurityUtils.parseKafkaPrincipal(user).getName()));
    ClientSecurityConfig.BootstrapUser user = config.bootstrapUser();
    if (user != null) {
      superUserNames.add(user.name());
      String password = user.readPassword();
      for (ScramMechanism mechanism : ScramMechanism.values()) {
        bootstrapCredentials.put(
            ScramCredentials.formatKey(user.name(), mechanism),
            ScramCredentials.createFormatter(mechanism)
                .generateCredential(password, mechanism.minIterations()));
      }
    }
    ClientSecurityConfig.Tls tlsFiles = config.tls();
    this.tls =
        tlsFiles == null
            ? null
            : startTls(
                tlsFiles.resolve(nodeId, cluster.getRegionOf(nodeId)),
                cluster.findPeerTls(nodeId).map(PeerTlsConfig::caFile).orElse(null),
                config.allowsSasl());
    addMechanisms();
  }

  private void addMechanisms() {
    if (config.scram()) {
      for (ScramMechanism scram : ScramMechanism.values()) {
        mechanisms.put(
            scram.mechanismName(),
            new SaslMechanism(() -> new ScramExchange(scram, this::findCredential), Runnable::run));
      }
      if (tls != null) {
        addWorkerMechanism(
            PlainSaslServer.PLAIN_MECHANISM, () -> new PlainExchange(this::findCredential));
      }
    }
    if (config.oauth() != null) {
      OauthValidator validator = new OauthValidator(config.oauth(), this::isOtherPrincipal);
      addWorkerMechanism(OauthValidator.MECHANISM, validator::startExchange);
      closeActions.add(validator::close);
    }
  }

  private void addWorkerMechanism(String name, Supplier<SaslExchange> exchangeFactory) {
    ExecutorService worker =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_TOKEN_COUNT),
            Thread.ofPlatform().name("sasl-" + name).daemon().factory());
    closeActions.add(worker::shutdownNow);
    mechanisms.put(name, new SaslMechanism(exchangeFactory, worker));
  }

  private static ReloadingSslContext startTls(
      ClientSecurityConfig.Tls files, @Nullable Path peerCaFile, boolean allowsSasl)
      throws IOException {
    ClientAuth clientAuth = ClientAuth.NONE;
    if (files.clientCaFile() != null) {
      clientAuth = allowsSasl ? ClientAuth.OPTIONAL : ClientAuth.REQUIRE;
    }
    return ReloadingSslContext.startServer(
        files.certificateFile(),
        files.privateKeyFile(),
        files.clientCaFile(),
        peerCaFile,
        clientAuth);
  }

  /** Takes users and ACLs from {@code metadata} from now on. Runs on the event loop. */
  public void followMetadata(MetadataSource metadata) {
    image = metadata.getImage();
    acls = new AclSet(image);
    metadata.addListener((_, newImage, delta) -> {
      image = newImage;
      if (changesSettings(delta, AclSet.KEY_PREFIX)) {
        acls = new AclSet(newImage);
      }
    });
  }

  private static boolean changesSettings(MetadataDelta delta, String keyPrefix) {
    return Stream.concat(delta.settings().keySet().stream(), delta.removedSettings().stream())
        .anyMatch(key -> key.startsWith(keyPrefix));
  }

  /**
   * Runs {@code listener} after a SCRAM credential has been set or deleted. {@code metadata} is the
   * source of {@link #followMetadata}, or a later mirror of it.
   */
  public static void addCredentialRemovalListener(MetadataSource metadata, Runnable listener) {
    metadata.addListener((_, _, delta) -> {
      if (changesSettings(delta, ScramCredentials.KEY_PREFIX)) {
        listener.run();
      }
    });
  }

  @Override
  public void close() {
    handshakeExecutor.shutdown();
    closeActions.forEach(Runnable::run);
    if (tls != null) {
      tls.close();
    }
  }

  /** Returns null for a plaintext listener. May be called on any thread. */
  public @Nullable SslHandler createTlsHandler(ByteBufAllocator allocator) {
    return tls == null ? null : tls.getContext().newHandler(allocator, handshakeExecutor);
  }

  /** Returns null for a plaintext listener. May be called on any thread. */
  public @Nullable Expiry getCertificateExpiry() {
    return tls == null ? null : tls.getExpiry();
  }

  /** Returns the state of a new connection. May be called on any thread. */
  public Authentication startAuthentication(Executor loop) {
    return new Authentication(config.requiresAuthentication(), mechanisms, loop);
  }

  private @Nullable ScramCredential findCredential(String userName, ScramMechanism mechanism) {
    ScramCredential credential =
        bootstrapCredentials.get(ScramCredentials.formatKey(userName, mechanism));
    return credential != null
        ? credential
        : ScramCredentials.findCredential(image, userName, mechanism);
  }

  /** Returns whether {@code name} belongs to a SCRAM user, or can be a certificate's subject. */
  private boolean isOtherPrincipal(String name) {
    return (config.scram()
            && Stream.of(ScramMechanism.values())
                .anyMatch(mechanism -> findCredential(name, mechanism) != null))
        || (config.tls() != null
            && config.tls().clientCaFile() != null
            && isDistinguishedName(name));
  }

  private static boolean isDistinguishedName(String name) {
    try {
      return new X500Principal(name).getName().equals(name);
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Returns whether the password of {@code userName} comes from the configuration's file. */
  public boolean isBootstrapUser(String userName) {
    return config.bootstrapUser() != null && config.bootstrapUser().name().equals(userName);
  }

  /** Returns whether clients authenticate, and so whether ACLs apply. */
  public boolean isEnforcing() {
    return config.requiresAuthentication();
  }

  public AclSet getAcls() {
    return acls;
  }

  public boolean isAuthorized(
      KafkaPrincipal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      String name) {
    return !isEnforcing()
        || superUserNames.contains(principal.getName())
        || acls.isAllowed(principal.getName(), address, operation, type, name);
  }
}
