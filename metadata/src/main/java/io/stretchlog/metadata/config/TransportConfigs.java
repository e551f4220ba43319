package io.stretchlog.metadata.config;

import io.stretchlog.transport.SessionOptions;
import io.stretchlog.transport.netty.TransportConfig;
import io.stretchlog.transport.tls.TlsFiles;

/** Derives a node's transport settings from the configuration file. */
public final class TransportConfigs {
  private static final int HEARTBEATS_PER_TIMEOUT = 5;

  private TransportConfigs() {}

  /** Returns the settings of the broker or controller {@code nodeId}. */
  public static TransportConfig create(ClusterConfig config, int nodeId, long diskId) {
    NodeConfig node = config.getNode(nodeId);
    String region = config.getRegionOf(nodeId);
    Tuning tuning = config.getTuning(region);
    int timeoutMillis = tuning.get(Settings.TRANSPORT_HEARTBEAT_TIMEOUT_MS);
    String congestionControl = tuning.get(Settings.TRANSPORT_CONGESTION_CONTROL);
    HostPort proxy = config.getRegion(region).crossRegionProxy();
    return new TransportConfig(
        config.getIdentity().getPeerClusterId(),
        config.getPeerAddress(nodeId),
        node.getBindHost(),
        diskId,
        SessionOptions.DEFAULT
            .withHeartbeat(timeoutMillis / HEARTBEATS_PER_TIMEOUT, timeoutMillis)
            .withRelayEnabled(tuning.get(Settings.TRANSPORT_RELAY)),
        config
            .findPeerTls(nodeId)
            .map(tls ->
                new TlsFiles(
                    tls.certificateFile(),
                    tls.privateKeyFile(),
                    tls.caFile(),
                    config.findClientCaFile(nodeId).orElse(null)))
            .orElse(null),
        proxy == null ? null : proxy.toSocketAddress(),
        congestionControl.equals("system") ? null : congestionControl,
        tuning.get(Settings.TRANSPORT_LIVE_THREAD));
  }
}
