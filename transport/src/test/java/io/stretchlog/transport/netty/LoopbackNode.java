package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionOptions;
import io.stretchlog.transport.SessionRecorder;
import io.stretchlog.transport.Transport;
import io.stretchlog.transport.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A node on a loopback socket, with a {@link SessionRecorder}. */
final class LoopbackNode implements AutoCloseable {
  /** Timeouts that a loaded test machine does not reach by accident. */
  static final SessionOptions RELAXED_OPTIONS = SessionOptions.DEFAULT.withHeartbeat(100, 20_000);

  final NettyEventLoop loop;
  final Transport transport;
  final SessionRecorder recorder;
  private final NettyTransport nettyTransport;
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  LoopbackNode(TransportConfig config) throws IOException {
    loop = NettyEventLoop.start("core", fatalErrors::add);
    nettyTransport = NettyTransport.bind(loop, config);
    transport = nettyTransport.getTransport();
    recorder = new SessionRecorder(transport);
    nettyTransport.start();
  }

  static TransportConfig createConfig(
      int nodeId, String region, TlsFiles tls, InetSocketAddress proxy) {
    PeerAddress address = new PeerAddress(nodeId, region, "127.0.0.1", 0);
    return new TransportConfig(
        "test",
        address,
        "127.0.0.1",
        1,
        RELAXED_OPTIONS,
        tls,
        proxy,
        "reno", /* Both kinds of node meet in every test. */
        nodeId % 2 == 0);
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(5)).atMost(Duration.ofSeconds(90)).until(condition);
  }

  PeerAddress getAddress() {
    return transport.getLocalNode().address();
  }

  void dial(PeerAddress peer) {
    loop.execute(() -> {
      transport.declarePeer(peer);
      transport.setInterest(Service.REPLICATION, peer.nodeId(), PeerInterest.FAST);
    });
  }

  void connectTo(LoopbackNode peer) {
    dial(peer.getAddress());
    waitUntil(() -> isConnectedTo(peer));
  }

  boolean isConnectedTo(LoopbackNode peer) {
    return recorder.isUp(peer.getAddress().nodeId()) && peer.recorder.isUp(getAddress().nodeId());
  }

  <T> T callOnLoop(Supplier<T> task) {
    assertThat(fatalErrors).isEmpty();
    return CompletableFuture.supplyAsync(task, loop).orTimeout(90, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    nettyTransport.close();
    loop.close();
    assertThat(fatalErrors).isEmpty();
  }
}
