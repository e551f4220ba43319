package io.stretchlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminTokens;
import io.stretchlog.admin.ClusterStopInfo;
import io.stretchlog.admin.ControllerRecoveryInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminHttpServerTest {
  private static final String TOKEN = "token-of-region-a-0123456789";

  @Test
  void viewerHasNoAuthorityOverItsRegion() throws IOException {
    List<Boolean> authorities = new CopyOnWriteArrayList<>();
    try (AdminHttpServer server =
        createServer(
            MetadataImage.EMPTY,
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

  @ParameterizedTest
  @ValueSource(strings = {ClusterStopInfo.PATH, ControllerRecoveryInfo.PATH})
  void changeWithoutTheLeaderNeedsAConfirmedNameOrTheRegionsToken(String path) throws Exception {
    List<String> executedBy = new CopyOnWriteArrayList<>();
    var leaderResult = new AtomicReference<>(ControllerResult.SUCCESS);
    String namedToken = AdminTokens.deriveOperatorToken(TOKEN, "ann");
    try (AdminHttpServer server =
        createServer(
            MetadataImage.EMPTY,
            (request, callback) -> {
              boolean isChange = request.getPath().equals(path);
              if (isChange) {
                executedBy.add(request.getActor().getPrincipal());
              }
              callback.accept(
                  MetadataCodec.encodeResult(
                          isChange ? ControllerResult.SUCCESS : leaderResult.get())
                      .build());
            })) {
      server.start();
      assertThat(sendRequest(server, "POST", path, namedToken)).isEqualTo(200);
      leaderResult.set(new ControllerResult(ControllerError.FORBIDDEN, "revoked"));
      assertThat(sendRequest(server, "POST", path, namedToken)).isEqualTo(403);
      leaderResult.set(new ControllerResult(ControllerError.UNAVAILABLE, "no leader"));
      assertThat(sendRequest(server, "POST", path, namedToken)).isEqualTo(503);
      assertThat(sendRequest(server, "POST", path, TOKEN)).isEqualTo(200);
    }
    assertThat(executedBy).containsExactly("operator:ann", "admin:a");
  }

  @Test
  void revokedTokenReadsNothingThatTheServerAnswersByItself() throws Exception {
    MetadataImage image =
        MetadataImage.EMPTY.apply(
            new MetadataDelta.Builder(MetadataImage.EMPTY)
                .putSetting("token/revoked/ann", "true")
                .build());
    String revokedToken = AdminTokens.deriveOperatorToken(TOKEN, "ann");
    try (AdminHttpServer server =
        createServer(
            image,
            (request, callback) ->
                callback.accept(
                    MetadataCodec.encodeResult(TokenRoutes.findRefusal(image, request)).build()))) {
      server.addConstant("/v1/constant", List.of());
      server.start();
      assertThat(sendRequest(server, "GET", "/v1/constant", revokedToken)).isEqualTo(403);
      assertThat(sendRequest(server, "GET", "/v1/constant", TOKEN)).isEqualTo(200);
      assertThat(Stream.of(revokedToken, "wrong", AdminTokens.deriveViewerToken(TOKEN)))
          .map(token -> server.mayRead("Bearer " + token))
          .containsExactly(false, false, true);
    }
  }

  private static AdminHttpServer createServer(MetadataImage image, AdminHttpServer.Backend backend)
      throws IOException {
    return new AdminHttpServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        null,
        "a",
        TOKEN,
        () -> image,
        backend);
  }

  private static int sendRequest(AdminHttpServer server, String method, String path, String token)
      throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://localhost:" + server.getAddress().getPort() + path))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .header("Authorization", "Bearer " + token)
              .build();
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
