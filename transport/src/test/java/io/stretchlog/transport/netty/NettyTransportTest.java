package io.stretchlog.transport.netty;

import static io.stretchlog.transport.netty.LoopbackNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.stretchlog.transport.Channel;
import io.stretchlog.transport.CompressionScopes;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.MessageHandler;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import io.stretchlog.transport.session.ConnectionKind;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transport on loopback sockets, with and without TLS. */
class NettyTransportTest {
  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private TestCertificates certificates;

  @BeforeEach
  void createAuthorities() throws IOException {
    certificates = new TestCertificates(directory);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesOfAllSizesArriveInOrderOnBothChannels(boolean tls) throws IOException {
    LoopbackNode first = startNode(1, "a", tls, null);
    LoopbackNode second = startNode(2, "b", tls, null);
    first.connectTo(second);

    for (Channel channel : Channel.values()) {
      second.loop.execute(() -> sendMixedSizes(second, 1, channel, 500));
      first.loop.execute(() -> first.recorder.sendNext(2, channel, Transport.MAX_MESSAGE_BYTES));
    }

    waitUntil(() -> first.recorder.receivedCount.get() == 1_000);
    waitUntil(() -> second.recorder.receivedCount.get() == 2);
    waitUntil(() -> first.recorder.writableCount.get() == 2);
    waitUntil(() -> first.callOnLoop(() -> first.transport.getQueuedBytes(2, Channel.BULK)) == 0);
    waitUntil(() -> first.callOnLoop(() -> first.transport.getRoundTripTime(2).minNanos()) > 0);
    assertThat(first.recorder.downCount).hasValue(0);
  }

  @Test
  void restartedPeerIsReconnectedByHostName() throws IOException {
    LoopbackNode first = startNode(1, "a", false, null);
    LoopbackNode second = startNode(2, "a", false, null);
    first.dial(new PeerAddress(2, "a", "localhost", second.getAddress().port()));
    waitUntil(() -> first.isConnectedTo(second));
    second.close();
    resources.remove(second);
    waitUntil(() -> !first.recorder.isUp(2));

    LoopbackNode restarted = startNode(2, "a", false, null);
    first.connectTo(restarted);
    assertThat(first.callOnLoop(() -> first.transport.getPeer(2)))
        .isEqualTo(restarted.transport.getLocalNode());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void pausedLiveReadingPushesBackOnTheSenderAndLosesNothing(int receiverId) throws IOException {
    LoopbackNode sender = startNode(1, "a", true, null);
    LoopbackNode receiver = startNode(receiverId, "b", true, null);
    sender.connectTo(receiver);
    receiver.loop.execute(() -> receiver.transport.setLiveReadingPaused(true));
    Supplier<Long> getSampleCount =
        () -> sender.callOnLoop(() -> sender.transport.getRoundTripTime(receiverId).sampleCount());

    for (int count = 0; count < 60; count++) {
      sender.callOnLoop(() -> sender.recorder.sendNext(receiverId, Channel.LIVE, 1 << 20));
    }
    long sampleCount = getSampleCount.get();
    waitUntil(() -> getSampleCount.get() > sampleCount + 5);
    assertThat(receiver.recorder.receivedCount).hasValueLessThan(20);

    receiver.loop.execute(() -> receiver.transport.setLiveReadingPaused(false));
    waitUntil(() -> receiver.recorder.receivedCount.get() == 60);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void pauseAlsoHoldsTheCompressedFramesThatHaveBeenRead(int receiverId) throws IOException {
    LoopbackNode sender = startNode(1, "a", false, null);
    LoopbackNode receiver = startNode(receiverId, "b", false, null);
    AtomicInteger receivedCount = new AtomicInteger();
    MessageHandler handler =
        (_, _, _) -> receiver.transport.setLiveReadingPaused(receivedCount.incrementAndGet() < 50);
    receiver.loop.execute(() -> receiver.transport.registerHandler(Service.BACKFILL, handler));
    sender.loop.execute(() -> sender.transport.raiseFeatureLevel(FeatureLevel.LEVEL_2));
    sender.connectTo(receiver);
    Supplier<Long> getSampleCount =
        () -> sender.callOnLoop(() -> sender.transport.getRoundTripTime(receiverId).sampleCount());
    receiver.loop.execute(() -> receiver.transport.setLiveReadingPaused(true));
    for (int count = 0; count < 50; count++) {
      sender.callOnLoop(() ->
          sender.transport.send(receiverId, Channel.LIVE, Service.BACKFILL, new ZeroPayload()));
    }
    waitUntil(() ->
        sender.callOnLoop(() -> sender.transport.getQueuedBytes(receiverId, Channel.LIVE)) == 0);

    receiver.loop.execute(() -> receiver.transport.setLiveReadingPaused(false));
    waitUntil(() -> receivedCount.get() > 0);
    long sampleCount = getSampleCount.get();
    waitUntil(() -> getSampleCount.get() > sampleCount + 5);

    assertThat(receivedCount).hasValueLessThan(10);
    waitUntil(() -> {
      receiver.loop.execute(() -> receiver.transport.setLiveReadingPaused(false));
      return receivedCount.get() == 50;
    });
  }

  /** 1 MiB that takes under 100 bytes on the link. */
  private static final class ZeroPayload implements Payload {
    @Override
    public int getSize() {
      return 1 << 20;
    }

    @Override
    public void writeTo(ByteBuffer target) {
      target.put(new byte[getSize()]);
    }

    @Override
    public CompressionScopes getCompressionScopes() {
      CompressionScopes scopes = new CompressionScopes();
      scopes.addSpan(getSize(), CompressionScopes.SHARED);
      return scopes;
    }
  }

  @Test
  void blockedCoreLoopPushesBackOnBulkSenderWhileHeartbeatsContinue() throws IOException {
    LoopbackNode first = startNode(1, "a", true, null);
    LoopbackNode second = startNode(2, "b", true, null);
    first.connectTo(second);
    first.loop.execute(() -> first.recorder.sendNext(2, Channel.BULK, 100));
    waitUntil(() -> second.recorder.receivedCount.get() == 1);
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    second.loop.execute(unblocked::join);

    for (int count = 0; count < 80; count++) {
      first.callOnLoop(() -> first.recorder.sendNext(2, Channel.BULK, 1 << 20));
    }
    Supplier<Long> getSampleCount =
        () -> first.callOnLoop(() -> first.transport.getRoundTripTime(2).sampleCount());
    long sampleCount = getSampleCount.get();
    waitUntil(() -> getSampleCount.get() > sampleCount + 5);
    boolean writable = first.callOnLoop(() -> first.transport.isWritable(2, Channel.BULK));
    unblocked.complete(null);

    assertThat(writable).isFalse();
    waitUntil(() -> second.recorder.receivedCount.get() == 81);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void relayedSessionReturnsToDirectPathWithoutEnding(boolean tls) throws IOException {
    TestProxy proxy = register(new TestProxy());
    TestProxy relayProxy = register(new TestProxy());
    LoopbackNode first = startNode(1, "a", tls, proxy.getAddress());
    LoopbackNode second = startNode(2, "b", tls, null);
    LoopbackNode relay = startNode(3, "c", tls, relayProxy.getAddress());
    proxy.blockedRegions.add("b");
    relay.loop.execute(() -> relay.transport.declarePeer(second.getAddress()));
    first.connectTo(relay);
    first.connectTo(second);
    assertThat(second.callOnLoop(second.transport::getStats).relayedSessionCount()).isEqualTo(1);
    assertThat(relayProxy.requestedRegions).containsExactly("b");

    proxy.blockedRegions.clear();
    AtomicInteger directRoundCount = new AtomicInteger();
    AtomicLong sentCount = new AtomicLong();
    waitUntil(() -> {
      for (Channel channel : Channel.values()) {
        first.callOnLoop(() -> sendMixedSizes(first, 2, channel, 5));
        second.callOnLoop(() -> sendMixedSizes(second, 1, channel, 5));
      }
      long expected = sentCount.addAndGet(10);
      waitUntil(() -> second.recorder.receivedCount.get() >= expected - 50);
      waitUntil(() -> first.recorder.receivedCount.get() >= expected - 50);
      boolean direct = second.callOnLoop(second.transport::getStats).relayedSessionCount() == 0;
      return direct && directRoundCount.incrementAndGet() > 20;
    });

    waitUntil(() -> first.recorder.receivedCount.get() == sentCount.get());
    waitUntil(() -> second.recorder.receivedCount.get() == sentCount.get());
    assertThat(first.recorder.downCount).hasValue(0);
  }

  @Test
  void untrustedPeerConnectsOnceCertificatesAreReloaded() throws IOException {
    LoopbackNode first = startNode(1, "a", true, null);
    certificates.authorities.put(
        "b", CertificateGenerator.createAuthority("b", TestCertificates.VALIDITY));
    LoopbackNode second = startNode(2, "b", true, null);
    LoopbackNode plaintext = startNode(3, "c", false, null);
    for (LoopbackNode peer : List.of(second, plaintext)) {
      first.dial(peer.getAddress());
      peer.dial(first.getAddress());
    }
    await().during(Duration.ofSeconds(1)).until(() -> first.recorder.upCount.get() == 0);

    certificates.writeFiles(1, "a");
    waitUntil(() -> first.isConnectedTo(second));
    assertThat(plaintext.recorder.upCount).hasValue(0);
  }

  @Test
  void garbageClosesOnlyItsOwnConnection() throws IOException {
    LoopbackNode first = startNode(1, "a", false, null);
    LoopbackNode second = startNode(2, "b", false, null);
    first.connectTo(second);
    Random random = new Random(1);
    for (int count = 0; count < 50; count++) {
      byte[] bytes = new byte[64];
      random.nextBytes(bytes);
      if (count % 5 != 4) {
        ConnectionKind kind = count % 5 == 3 ? null : ConnectionKind.values()[count % 5];
        new Preamble(kind, false).encode().readBytes(bytes, 0, Preamble.BYTES);
      }
      try (Socket socket = new Socket("127.0.0.1", second.getAddress().port())) {
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(bytes);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    assertThat(second.recorder.downCount).hasValue(0);
  }

  @Test
  void portInUseIsReportedWithItsAddress() throws IOException {
    LoopbackNode first = startNode(1, "a", false, null);
    TransportConfig config = TransportConfig.createPlaintext("test", first.getAddress(), 1);
    assertThatThrownBy(() -> NettyTransport.bind(first.loop, config))
        .hasMessageContaining("127.0.0.1:" + first.getAddress().port());
  }

  private static boolean sendMixedSizes(LoopbackNode node, int nodeId, Channel channel, int count) {
    boolean sent = true;
    for (int index = 0; index < count; index++) {
      int size = node.loop.getRandom().nextInt(1 << (5 + 3 * (index % 5)));
      sent &= node.recorder.sendNext(nodeId, channel, size);
    }
    return sent;
  }

  private LoopbackNode startNode(int nodeId, String region, boolean tls, InetSocketAddress proxy)
      throws IOException {
    TlsFiles files = tls ? certificates.writeFiles(nodeId, region) : null;
    return register(new LoopbackNode(LoopbackNode.createConfig(nodeId, region, files, proxy)));
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.add(resource);
    return resource;
  }
}
