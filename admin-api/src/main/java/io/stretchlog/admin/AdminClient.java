package io.stretchlog.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.PeerTlsConfig;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe client of one controller's admin API. Methods throw {@link
 * AdminException} if the controller answers with an error, and {@link IOException} if it does not
 * answer.
 *
 * <p>A scheduler stops a node like this: {@link #requestPermit}, poll {@link #getPermit} until
 * {@code GRANTED}, call {@link #confirmPermit} until it succeeds, and only then stop the process.
 * The controller releases the permit when the new process is in sync.
 */
public final class AdminClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private volatile URI baseUri;
  private volatile @Nullable String token;
  private final ReloadingHttpClient http;

  /**
   * Creates a client of {@code http://host:port}; {@code token} is null if the API is
   * unauthenticated.
   */
  public AdminClient(URI baseUri, @Nullable String token) {
    this(baseUri, token, null);
  }

  /**
   * Creates a client that, for an {@code https} address, trusts {@code caFile} instead of the JDK's
   * authorities.
   */
  public AdminClient(URI baseUri, @Nullable String token, @Nullable Path caFile) {
    this.baseUri = baseUri;
    this.token = token;
    try {
      http = new ReloadingHttpClient(caFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private AdminClient(ClusterConfig config, String region, @Nullable String token) {
    this(config.getAdminUri(region), token, findCaFile(config, region));
  }

  private static @Nullable Path findCaFile(ClusterConfig config, String region) {
    return config
        .findPeerTls(config.getRegion(region).controller().id())
        .map(PeerTlsConfig::caFile)
        .filter(file -> config.findAdminTls(region).isPresent() || Files.isReadable(file))
        .orElse(null);
  }

  /** Returns a client of the region's controller that may do everything. */
  public static AdminClient createForOperator(ClusterConfig config, String region) {
    return new AdminClient(config, region, config.readAdminToken(region).orElse(null));
  }

  /** Returns a client of the region's controller that may act only on that region's nodes. */
  public static AdminClient createForScheduler(ClusterConfig config, String region) {
    return new AdminClient(config, region, readSchedulerToken(config, region));
  }

  /** Follows a controller that has restarted with another {@code admin_token_file}. */
  public void reloadSchedulerToken(ClusterConfig config, String region) {
    token = readSchedulerToken(config, region);
  }

  private static @Nullable String readSchedulerToken(ClusterConfig config, String region) {
    return config
        .readAdminToken(region)
        .map(adminToken -> AdminTokens.deriveSchedulerToken(adminToken, region))
        .orElse(null);
  }

  /** Follows a controller that has restarted with another {@code controller.admin_tls}. */
  public void setScheme(String scheme) {
    baseUri = URI.create(scheme + ":" + baseUri.getRawSchemeSpecificPart());
  }

  /** Sets the {@code host:port} of the controller. */
  public void setAddress(String address) {
    baseUri = URI.create(baseUri.getScheme() + "://" + address);
  }

  /** Follows a controller that restarts with the URL and the {@code ca_file} of {@code config}. */
  public void reloadEndpoint(ClusterConfig config, String region) {
    baseUri = config.getAdminUri(region);
    http.setCaFile(findCaFile(config, region));
  }

  /** Answers even without a controller leader; see {@link ClusterStatus#isStale}. */
  public ClusterStatus getStatus() throws IOException {
    return send("GET", "/v1/status", null, ClusterStatus.class);
  }

  public NodeLiveness getNodeLiveness(int nodeId) throws IOException {
    return send("GET", "/v1/nodes/" + nodeId, null, NodeLiveness.class);
  }

  /** A cheap test of whether this controller reaches a leader; fails with UNAVAILABLE if not. */
  public LeaderInfo getLeader() throws IOException {
    return send("GET", "/v1/leader", null, LeaderInfo.class);
  }

  public List<TopicInfo> listTopics() throws IOException {
    return List.of(send("GET", "/v1/topics", null, TopicInfo[].class));
  }

  public TopicInfo getTopic(String name) throws IOException {
    return send("GET", "/v1/topics/" + encode(name), null, TopicInfo.class);
  }

  public TopicUsage getTopicUsage(String name) throws IOException {
    return send("GET", "/v1/topics/" + encode(name) + "/usage", null, TopicUsage.class);
  }

  public GroupList listGroups() throws IOException {
    return send("GET", GroupList.PATH, null, GroupList.class);
  }

  public GroupInfo getGroup(String name) throws IOException {
    return send("GET", GroupList.PATH + "/" + encode(name), null, GroupInfo.class);
  }

  /** Returns the newest page of the audit events that precede {@code endSequence}, if given. */
  public EventList listEvents(@Nullable Long endSequence) throws IOException {
    String suffix = endSequence == null ? "" : "/before/" + endSequence;
    return send("GET", EventList.PATH + suffix, null, EventList.class);
  }

  /** Returns this controller's own view, which needs no leader. */
  public LatencyInfo getLatency() throws IOException {
    return send("GET", LatencyInfo.PATH, null, LatencyInfo.class);
  }

  /** Returns this controller's own view, which needs no leader. */
  public StatusHistory getHistory() throws IOException {
    return send("GET", StatusHistory.PATH, null, StatusHistory.class);
  }

  public LiveSettingList listSettings() throws IOException {
    return send("GET", LiveSettingList.PATH, null, LiveSettingList.class);
  }

  public LiveSettingList changeSettings(LiveSettingList.ChangeRequest request) throws IOException {
    return send("POST", LiveSettingList.PATH, request, LiveSettingList.class);
  }

  public RevokedTokens listRevokedTokens() throws IOException {
    return send("GET", RevokedTokens.PATH, null, RevokedTokens.class);
  }

  public RevokedTokens revokeToken(String name) throws IOException {
    return send("POST", RevokedTokens.PATH, new RevokedTokens.Request(name), RevokedTokens.class);
  }

  public BrokerUsage getBrokerUsage() throws IOException {
    return send("GET", BrokerUsage.PATH, null, BrokerUsage.class);
  }

  public TrafficInfo getTraffic() throws IOException {
    return send("GET", TrafficInfo.PATH, null, TrafficInfo.class);
  }

  /** Returns once the topic is recorded. Its partitions elect their leaders shortly afterwards. */
  public TopicInfo createTopic(String name, int partitionCount, Map<String, String> configs)
      throws IOException {
    return send(
        "POST",
        "/v1/topics",
        new TopicInfo.CreateRequest(name, partitionCount, configs),
        TopicInfo.class);
  }

  public TopicInfo alterTopic(String name, TopicInfo.AlterRequest request) throws IOException {
    return send("POST", "/v1/topics/" + encode(name), request, TopicInfo.class);
  }

  public void deleteTopic(String name) throws IOException {
    send("DELETE", "/v1/topics/" + encode(name), null, Object.class);
  }

  /** Like {@link #deleteTopic(String)}, but fails with 404 unless the topic has {@code topicId}. */
  public void deleteTopic(String name, UUID topicId) throws IOException {
    send(
        "DELETE", "/v1/topics/" + encode(name), new TopicInfo.DeleteRequest(topicId), Object.class);
  }

  public PermitInfo requestPermit(PermitRequest request) throws IOException {
    return send("POST", "/v1/permits", request, PermitInfo.class);
  }

  /** Also renews the request's lease; see {@link PermitRequest#LEASE_DURATION}. */
  public PermitInfo getPermit(long permitId) throws IOException {
    return send("GET", "/v1/permits/" + permitId, null, PermitInfo.class);
  }

  /**
   * Returns the permits of all regions that are not final. A supervisor polls this for restarts.
   */
  public List<PermitInfo> listPermits() throws IOException {
    return List.of(send("GET", "/v1/permits", null, PermitInfo[].class));
  }

  /**
   * Runs the last check of a granted permit, and returns it as {@code STOPPING}. Every call checks
   * again.
   *
   * @throws AdminException {@code BLOCKED} if the node must not stop yet; {@code CONFLICT} if the
   *     permit was withdrawn or its process has been replaced
   */
  public PermitInfo confirmPermit(long permitId) throws IOException {
    return send("POST", "/v1/permits/" + permitId + "/confirm", null, PermitInfo.class);
  }

  /**
   * Withdraws a permit. A granted one is {@code WITHDRAWING} until its process confirms.
   *
   * @throws AdminException {@code CONFLICT} if the node is already stopping or has stopped
   */
  public PermitInfo withdrawPermit(long permitId) throws IOException {
    return send("DELETE", "/v1/permits/" + permitId, null, PermitInfo.class);
  }

  /**
   * Withdraws a {@code STOPPING} permit. The caller asserts that no scheduler will act on it.
   *
   * @throws AdminException {@code CONFLICT} if its process is unreachable or has been replaced
   */
  public PermitInfo revokePermit(long permitId) throws IOException {
    return send("POST", "/v1/permits/" + permitId + "/revoke", null, PermitInfo.class);
  }

  /** Requests a restart of every node of {@code region}, or of all regions if it is null. */
  public RollingRestartInfo startRollingRestart(@Nullable String region) throws IOException {
    return send(
        "POST",
        "/v1/rolling-restarts",
        new RollingRestartInfo.Request(region),
        RollingRestartInfo.class);
  }

  public RollingRestartInfo getRollingRestart(long id) throws IOException {
    return send("GET", "/v1/rolling-restarts/" + id, null, RollingRestartInfo.class);
  }

  /** Withdraws the restarts that have not begun. */
  public RollingRestartInfo cancelRollingRestart(long id) throws IOException {
    return send("DELETE", "/v1/rolling-restarts/" + id, null, RollingRestartInfo.class);
  }

  public List<MoveInfo> listMoves() throws IOException {
    return List.of(send("GET", "/v1/moves", null, MoveInfo[].class));
  }

  public void startMove(MoveInfo.Request request) throws IOException {
    send("POST", "/v1/moves", request, Object.class);
  }

  public void cancelMove(String topic, int partition) throws IOException {
    send("DELETE", "/v1/moves/" + encode(topic) + "/" + partition, null, Object.class);
  }

  /**
   * Starts to move all replicas off a broker; its state becomes {@code DECOMMISSIONED} at the end.
   */
  public void decommissionBroker(int brokerId) throws IOException {
    send("POST", "/v1/brokers/" + brokerId + "/decommission", null, Object.class);
  }

  /** Cancels or reverses a decommission. */
  public void recommissionBroker(int brokerId) throws IOException {
    send("DELETE", "/v1/brokers/" + brokerId + "/decommission", null, Object.class);
  }

  public void setRebalancing(boolean isEnabled) throws IOException {
    send("POST", "/v1/rebalancing", new MoveInfo.Rebalancing(isEnabled), Object.class);
  }

  /** The last resort for partitions that have lost their majority for good. */
  public ControllerRecoveryInfo recoverControllers(ControllerRecoveryInfo.Request request)
      throws IOException {
    return send("POST", ControllerRecoveryInfo.PATH, request, ControllerRecoveryInfo.class);
  }

  public RecoveryInfo recoverFromSingleCopy(RecoveryInfo.Request request) throws IOException {
    return send("POST", "/v1/recoveries", request, RecoveryInfo.class);
  }

  /** Returns this controller's own view, which needs no leader. */
  public UpgradeStatus getUpgradeStatus() throws IOException {
    return send("GET", UpgradeStatus.PATH, null, UpgradeStatus.class);
  }

  /**
   * Raises the feature level. Idempotent.
   *
   * @throws AdminException {@code BLOCKED} unless every node supports the level
   */
  public UpgradeStatus finalizeUpgrade() throws IOException {
    return send("POST", UpgradeStatus.FINALIZE_PATH, null, UpgradeStatus.class);
  }

  /** Stops every node that this controller reaches, without the gate. */
  public ClusterStopInfo stopCluster() throws IOException {
    return send("POST", ClusterStopInfo.PATH, null, ClusterStopInfo.class);
  }

  @Override
  public void close() {
    http.close();
  }

  private String suggestScheme(IOException error) {
    if (error instanceof SSLException) {
      return ". Pass its CA with --ca-file, or use http:// if it has no TLS";
    }
    boolean hasConnected =
        !(error instanceof ConnectException || error instanceof HttpTimeoutException);
    return hasConnected && baseUri.getScheme().equals("http")
        ? ". If it uses TLS, use https:// and --ca-file"
        : "";
  }

  private static String encode(String segment) {
    return URLEncoder.encode(segment, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private <T> T send(String method, String path, @Nullable Object body, Class<T> responseType)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(baseUri.resolve(path))
            .timeout(REQUEST_TIMEOUT)
            .header("Content-Type", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    HttpResponse<byte[]> response;
    try {
      response = http.getClient().send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(method + " " + path + " was interrupted");
    } catch (IOException e) {
      throw new IOException(
          "the controller at "
              + baseUri
              + " did not answer "
              + method
              + " "
              + path
              + ": "
              + e
              + suggestScheme(e),
          e);
    }
    if (response.statusCode() != 200) {
      throw new AdminException(
          response.statusCode(), JSON.readValue(response.body(), ErrorResponse.class));
    }
    return JSON.readValue(response.body(), responseType);
  }
}
