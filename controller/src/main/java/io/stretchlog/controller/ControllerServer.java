package io.stretchlog.controller;

import io.stretchlog.agent.NodeRuntime;
import io.stretchlog.agent.StopControl;
import io.stretchlog.controller.admin.AdminHttpServer;
import io.stretchlog.controller.admin.StatusPage;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.PeerTlsConfig;
import io.stretchlog.monitoring.MonitoringEndpoints;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.disk.FileSystemDisk;
import io.stretchlog.transport.tls.HttpsContext;
import io.stretchlog.transport.tls.PemFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller process: a {@link ControllerNode} on a real disk and sockets, with the admin API.
 */
public final class ControllerServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerServer.class);

  private final NodeRuntime runtime;
  private final ControllerNode node;
  private final AdminHttpServer http;

  private ControllerServer(
      ClusterConfig config,
      ControllerConfig controller,
      @Nullable String adminToken,
      NodeRuntime runtime)
      throws IOException {
    this.runtime = runtime;
    ControllerOptions options = ControllerOptions.create(config, controller.id());
    ControllerNode started =
        runtime.callOnLoop(() -> {
          ControllerNode created =
              new ControllerNode(
                  runtime.getLoop(),
                  runtime.getTransport(),
                  runtime.getStorage(),
                  options,
                  ReplicationOptions.createForHeap(Runtime.getRuntime().maxMemory()),
                  runtime::fail);
          created.addReportSource(runtime::extendReport);
          created.start();
          runtime.bindDirectory(created.getMetadata().getImage());
          return created;
        });
    node = started;
    ControllerMonitor monitor = runtime.callOnLoop(() -> new ControllerMonitor(runtime, started));
    String region = config.getRegionOf(controller.id());
    PeerTlsConfig tlsFiles = config.findAdminTls(region).orElse(null);
    try {
      http =
          new AdminHttpServer(
              new InetSocketAddress(controller.getBindHost(), controller.adminPort()),
              tlsFiles == null
                  ? null
                  : new HttpsContext(
                      tlsFiles.certificateFile(),
                      tlsFiles.privateKeyFile(),
                      PemFiles::readPrivateKey),
              region,
              adminToken,
              started.getMetadata()::getImage,
              (request, callback) ->
                  runtime.getLoop().execute(() -> started.executeAdminRequest(request, callback)));
    } catch (IOException e) {
      runtime.awaitOnLoop(started::close);
      throw e;
    }
    new MonitoringEndpoints(runtime.getLoop(), "controller", region, controller.id(), monitor)
        .addCertificates("peer", runtime::getCertificateExpiry)
        .showNamesIf(http::mayRead)
        .registerHandlers(http::addHandler);
    http.addHandler("/", new StatusPage());
    http.addConstant(
        StatusPage.Links.PATH,
        new StatusPage.Links(
            region,
            config.getRegionNames().stream()
                .collect(
                    Collectors.toMap(
                        name -> name, name -> config.getAdminUri(name).resolve("/").toString()))));
    http.start();
    LOGGER.info(
        "Controller {} serves the admin API at {}", controller.id(), config.getAdminUri(region));
    if (tlsFiles == null
        && !config.insecure()
        && !http.getAddress().getAddress().isLoopbackAddress()) {
      LOGGER.warn(
          "Admin tokens cross the network unencrypted: set controller.admin_tls as"
              + " docs/upgrading.md describes");
      runtime.getLoop().execute(started::reportExposedAdminTokens);
    }
    runtime.startTransport();
  }

  /** Starts a controller. On an empty directory it has a new disk id, and joins as a learner. */
  public static ControllerServer start(ClusterConfig config, int nodeId) throws IOException {
    ControllerConfig controller = config.getController(nodeId);
    String adminToken = config.readAdminToken(config.getRegionOf(nodeId)).orElse(null);
    NodeRuntime runtime = NodeRuntime.open(config, nodeId);
    try {
      return new ControllerServer(config, controller, adminToken, runtime);
    } catch (IOException | RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  /** Formats an empty data directory for a new cluster: see {@link ClusterFormation}. */
  public static void formatDataDirectory(ClusterConfig config, int nodeId) throws IOException {
    String clusterId = config.getClusterId();
    FileSystemDisk disk = new FileSystemDisk(config.getController(nodeId).dataDirectory());
    ClusterFormation.markDirectory(disk);
    DataDirectory.initialize(
        disk, clusterId, nodeId, config.getRegionOf(nodeId), new SecureRandom());
  }

  /** Returns the node, which may be used only on the runtime's loop. */
  public ControllerNode getNode() {
    return node;
  }

  public NodeRuntime getRuntime() {
    return runtime;
  }

  /** Waits for {@link #close}; throws as soon as the controller has failed. */
  public void awaitTermination() throws IOException {
    runtime.awaitTermination();
  }

  /** May be called on any thread. */
  public StopControl getStopControl() {
    return node.getStopControl();
  }

  /** Hands over the leadership, then stops. */
  @Override
  public synchronized void close() throws IOException {
    try (runtime;
        http) {
      if (!runtime.isTerminated()) {
        runtime.awaitOnLoop(node::prepareToStop);
        runtime.awaitOnLoop(node::close);
      }
    }
  }
}
