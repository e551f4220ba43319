package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.supervisor.process.UngatedStopSignal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Stands in for {@code stretchlog run ROLE --config FILE --id ID}: listens on its peer port. */
final class FakeNode {
  /** While this file is in its data directory, the node does not exit on SIGTERM. */
  static final String HUNG_FILE = "hung";

  private FakeNode() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    NodeConfig node =
        ConfigFile.read(Path.of(arguments[3])).getNode(Integer.parseInt(arguments[5]));
    UngatedStopSignal.setHandler(() -> System.exit(0));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              while (Files.exists(node.dataDirectory().resolve(HUNG_FILE))) {
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
              }
            }));
    try (ServerSocket listener =
        new ServerSocket(node.peerPort(), 1000, InetAddress.ofLiteral(node.host()))) {
      Thread.sleep(Duration.ofMinutes(5));
    }
  }
}
