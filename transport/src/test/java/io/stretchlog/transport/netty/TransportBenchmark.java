package io.stretchlog.transport.netty;

import io.stretchlog.transport.Channel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.SessionOptions;
import io.stretchlog.transport.TransportStats;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Measurements on real sockets; docs/peer-protocol.md has the commands. {@code idle SECONDS} keeps
 * 33 cross-region sessions with default timeouts and counts those that end. {@code stream SECONDS
 * LIVE|BULK BYTES tls|plaintext [CONGESTION_CONTROL]} saturates one channel.
 */
public final class TransportBenchmark {
  private static final int IDLE_PEER_COUNT = 10;
  private static final int WARM_UP_MILLIS = 10_000;

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    TestCertificates certificates = new TestCertificates(Files.createTempDirectory("certificates"));
    int seconds = Integer.parseInt(arguments[1]);
    if (arguments[0].equals("idle")) {
      measureIdleSessions(certificates, seconds);
    } else {
      measureStream(arguments[4].equals("tls") ? certificates : null, seconds, arguments);
    }
  }

  private static void measureIdleSessions(TestCertificates certificates, int seconds)
      throws Exception {
    List<LoopbackNode> nodes = new ArrayList<>();
    for (int nodeId = 0; nodeId < IDLE_PEER_COUNT; nodeId++) {
      nodes.add(startNode(nodeId, certificates, null));
    }
    for (LoopbackNode node : nodes) {
      nodes.stream()
          .map(LoopbackNode::getAddress)
          .filter(peer -> !peer.region().equals(node.getAddress().region()))
          .forEach(node::dial);
    }
    Thread.sleep(WARM_UP_MILLIS);
    int startCount = countEndedSessions(nodes);
    Duration startCpu = getCpuTime();
    Thread.sleep(Duration.ofSeconds(seconds));
    System.out.printf(
        "%d sessions started, %d ended during warm-up, %d ended in %d s, %.2f%% of a core per"
            + " node%n",
        nodes.stream().mapToInt(node -> node.recorder.upCount.get()).sum() / 2,
        startCount,
        countEndedSessions(nodes) - startCount,
        seconds,
        getCpuTime().minus(startCpu).toMillis() / 10.0 / seconds / nodes.size());
    nodes.forEach(LoopbackNode::close);
  }

  private static void measureStream(TestCertificates certificates, int seconds, String[] arguments)
      throws Exception {
    Channel channel = Channel.valueOf(arguments[2]);
    Payload payload = Payload.of(new byte[Integer.parseInt(arguments[3])]);
    String congestionControl = arguments.length > 5 ? arguments[5] : null;
    try (LoopbackNode sender = startNode(0, certificates, congestionControl);
        LoopbackNode receiver = startNode(1, certificates, congestionControl)) {
      SessionListener fillChannel =
          new SessionListener() {
            @Override
            public void onWritable(NodeInfo peer, Channel writable) {
              while (sender.transport.isWritable(1, channel)) {
                sender.transport.send(1, channel, Service.BACKFILL, payload);
              }
            }

            @Override
            public void onSessionUp(NodeInfo peer) {
              onWritable(peer, channel);
            }
          };
      sender.loop.execute(() -> sender.transport.addSessionListener(fillChannel));
      sender.connectTo(receiver);
      Thread.sleep(WARM_UP_MILLIS / 2);
      long startBytes = receiver.callOnLoop(receiver.transport::getStats).receivedBytes();
      Thread.sleep(Duration.ofSeconds(seconds));
      TransportStats stats = receiver.callOnLoop(receiver.transport::getStats);
      System.out.printf(
          "%.2f MB/s, %d sessions ended%n",
          (stats.receivedBytes() - startBytes) / 1e6 / seconds, stats.endedSessionCount());
    }
  }

  private static LoopbackNode startNode(
      int nodeId, TestCertificates certificates, String congestionControl) throws IOException {
    String region = List.of("a", "b", "c").get(nodeId % 3);
    return new LoopbackNode(
        new TransportConfig(
            "benchmark",
            new PeerAddress(nodeId, region, System.getProperty("host", "127.0.0.1"), 0),
            System.getProperty("bindHost", "127.0.0.1"),
            nodeId,
            SessionOptions.DEFAULT,
            certificates == null ? null : certificates.writeFiles(nodeId, region),
            null,
            congestionControl,
            false));
  }

  private static int countEndedSessions(List<LoopbackNode> nodes) {
    return (nodes.stream().mapToInt(node -> node.recorder.downCount.get()).sum() + 1) / 2;
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
