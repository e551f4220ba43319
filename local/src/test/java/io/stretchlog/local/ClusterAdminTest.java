package io.stretchlog.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.controller.admin.AdminCall;
import io.stretchlog.controller.admin.AdminHttpServer;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes whose outcome is unknown, on a topic that is then created again. */
class ClusterAdminTest {
  private final AtomicInteger writeCount = new AtomicInteger();
  private AdminHttpServer server;
  private ClusterAdmin admin;

  @BeforeEach
  void startServer() throws IOException {
    server =
        new AdminHttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            "a",
            null,
            () -> MetadataImage.EMPTY,
            (request, callback) -> callback.accept(executeRequest(request).build()));
    server.start();
    admin =
        new ClusterAdmin(
            List.of(
                new AdminClient(
                    URI.create("http://localhost:" + server.getAddress().getPort()), null)));
  }

  @AfterEach
  void stopServer() {
    admin.close();
    server.close();
  }

  @Test
  void deletionIsNotRepeatedOnARecreatedTopic() throws IOException, InterruptedException {
    admin.deleteTopic("orders");
    assertThat(writeCount).hasValue(1);
  }

  @Test
  void alterationIsNotRepeatedOnARecreatedTopic() {
    assertThatThrownBy(() ->
            admin.alterTopic(
                "orders", new TopicInfo.AlterRequest(0, Map.of("retention.ms", "1"), List.of())))
        .hasMessageContainingAll("created again", "may have taken effect");
    assertThat(writeCount).hasValue(1);
  }

  /** The first write gets no result, and the topic has another id after it. */
  private Wire.ControllerResponse.Builder executeRequest(Wire.AdminRequest request) {
    UUID topicId = new UUID(0, writeCount.get());
    String body = request.getBody().toStringUtf8();
    if (body.contains("\"topicId\":\"") && !body.contains(topicId.toString())) {
      return MetadataCodec.encodeResult(
          new ControllerResult(ControllerError.UNKNOWN_TOPIC_OR_PARTITION, "another id"));
    }
    if (!request.getMethod().equals("GET") && writeCount.incrementAndGet() == 1) {
      return MetadataCodec.encodeResult(
          new ControllerResult(ControllerError.UNAVAILABLE, "no answer"));
    }
    return AdminCall.encodeSuccess(new TopicInfo("orders", topicId, 1, Map.of(), List.of()));
  }
}
