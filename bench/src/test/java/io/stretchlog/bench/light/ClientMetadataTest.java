package io.stretchlog.bench.light;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientMetadataTest {
  private static final int ACCEPT_TIMEOUT_MILLIS = 10_000;

  @Test
  void clientsOfOneLoopAskDifferentBrokers() throws IOException {
    try (ServerSocket first = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
        ServerSocket second = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      ClientLoop loop =
          new ClientLoop(
              Map.of(
                  "bootstrap.servers",
                  "127.0.0.1:%d,127.0.0.1:%d"
                      .formatted(first.getLocalPort(), second.getLocalPort())));
      try {
        new ClientMetadata(loop).refreshMetadata();
        new ClientMetadata(loop).refreshMetadata();
        for (ServerSocket broker : List.of(first, second)) {
          broker.setSoTimeout(ACCEPT_TIMEOUT_MILLIS);
          try (Socket connection = broker.accept()) {
            assertThat(connection.isConnected()).isTrue();
          }
        }
      } finally {
        // Closes the connections.
        loop.requestStop();
        loop.run();
      }
    }
  }
}
