package io.stretchlog.transport.netty;

import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.SessionOptions;
import io.stretchlog.transport.tls.TlsFiles;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyTransport}.
 *
 * @param address the advertised address; port 0 binds and advertises a free port
 * @param bindHost the local address to listen on
 * @param tls null for plaintext
 * @param crossRegionProxy a SOCKS5 proxy for connections to other regions; its user name is the
 *     destination region
 * @param congestionControl the Linux TCP algorithm between regions, such as {@code bbr}; null for
 *     the system's default
 * @param hasLiveThread whether the sockets of live connections have their own thread
 */
public record TransportConfig(
    String clusterId,
    PeerAddress address,
    String bindHost,
    long diskId,
    SessionOptions sessionOptions,
    @Nullable TlsFiles tls,
    @Nullable InetSocketAddress crossRegionProxy,
    @Nullable String congestionControl,
    boolean hasLiveThread) {
  /** Returns a plaintext configuration with default options. */
  public static TransportConfig createPlaintext(
      String clusterId, PeerAddress address, long diskId) {
    return new TransportConfig(
        clusterId,
        address,
        address.host(),
        diskId,
        SessionOptions.DEFAULT,
        null,
        null,
        null,
        false);
  }
}
