package io.stretchlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminTokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class AdminHttpServerTest {
  private static final String TOKEN = "token-of-region-a-0123456789";

  @Test
  void viewerHasNoAuthorityOverItsRegion() throws IOException {
    List<Boolean> authorities = new CopyOnWriteArrayList<>();
    try (AdminHttpServer server =
        new AdminHttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            "a",
            TOKEN,
            (request, callback) -> {
              authorities.add(new AdminCall(request, List.of(), _ -> {}).hasAuthority("a"));
              callback.accept(AdminCall.encodeSuccess(List.of()).build());
            })) {
      server.start();
      URI uri = URI.create("http://localhost:" + server.getAddress().getPort());
      for (String token :
          List.of(
              TOKEN,
              AdminTokens.deriveSchedulerToken(TOKEN, "a"),
              AdminTokens.deriveViewerToken(TOKEN))) {
        try (AdminClient client = new AdminClient(uri, token)) {
          client.listPermits();
        }
      }
    }
    assertThat(authorities).containsExactly(true, true, false);
  }
}
