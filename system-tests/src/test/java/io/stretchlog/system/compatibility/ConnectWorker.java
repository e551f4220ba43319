package io.stretchlog.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One Kafka Connect worker in distributed mode. */
record ConnectWorker(ClientProcess process, String url) implements AutoCloseable {
  static ConnectWorker start(Path directory, InetAddress host, Map<String, Object> clientSettings)
      throws IOException {
    String url;
    try (var reservation = new ServerSocket(0, 1, host)) {
      url = "http://" + host.getHostAddress() + ":" + reservation.getLocalPort();
    }
    Map<String, Object> settings = new HashMap<>();
    for (String prefix : List.of("", "producer.", "consumer.", "admin.")) {
      clientSettings.forEach((key, value) -> settings.put(prefix + key, value));
    }
    for (String store : List.of("config", "offset", "status")) {
      settings.put(store + ".storage.topic", "connect-" + store);
    }
    settings.put("group.id", "connect");
    settings.put("listeners", url);
    settings.put("plugin.discovery", "service_load");
    settings.put("key.converter", "org.apache.kafka.connect.storage.StringConverter");
    settings.put("value.converter", settings.get("key.converter"));
    List<String> command =
        ClientProcess.buildJavaCommand(
            "kafka",
            "org.apache.kafka.connect.cli.ConnectDistributed",
            ClientProcess.writeProperties(directory, settings).toString());
    return new ConnectWorker(new ClientProcess(directory, command), url);
  }

  /** Creates or reconfigures a connector. Retries while the worker starts or rebalances. */
  void putConnector(String name, Map<String, String> settings) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/connectors/" + name + "/config"))
            .header("Content-Type", "application/json")
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    new ObjectMapper().writeValueAsString(settings)))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      process.awaitAssertion(() -> {
        var response = client.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response::body).isIn(200, 201);
      });
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
