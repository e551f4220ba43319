package io.stretchlog.cli;

import static io.stretchlog.cli.CommandResult.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code check-config --id} fails wherever the node, or a replacement of its disk, would. */
class CheckConfigTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1|client_port: 4|client_port: 4, listen_address: 192.0.2.1|does not authenticate clients",
        "11|admin_token_file:|#|admin_token_file is missing",
        "1|data_directory: broker|data_directory: controller/broker|which a replacement of its"
            + " disk",
        "1|credentials_file: s3|credentials_file: broker/s3|which a replacement of its disk"
      })
  void unusableConfigurationIsRefused(
      int nodeId, String validText, String invalidText, String expectedMessage) throws IOException {
    String text =
        """
        peer_tls: {certificate_file: "{node_id}.crt", private_key_file: "{node_id}.key", ca_file: ca.crt}
        admin_token_file: "{region}.token"
        regions:
          a:
            supervisor: {data_directory: supervisor}
            remote_storage: {endpoint: "http://127.0.0.1:1", signing_region: test, bucket: test, credentials_file: s3}
            controller: {id: 11, host: 127.0.0.1, peer_port: 1, admin_port: 2, data_directory: controller}
            brokers: [{id: 1, host: 127.0.0.1, peer_port: 3, client_port: 4, data_directory: broker}]
          b: {controller: {id: 12, host: 127.0.0.2, peer_port: 1, admin_port: 2, data_directory: controller}}
          c: {controller: {id: 13, host: 127.0.0.3, peer_port: 1, admin_port: 2, data_directory: controller}}
        """;
    for (Path parent : List.of(directory, Files.createDirectory(directory.resolve("broker")))) {
      Files.writeString(
          parent.resolve("s3"), "[default]\naws_access_key_id = a\naws_secret_access_key = b\n");
    }
    Path file = Files.writeString(directory.resolve("cluster.yaml"), text);
    run("certificates", "create", "--config", file).assertSuccess();
    run("check-config", "--config", file, "--id", nodeId).assertSuccess();

    Files.writeString(file, text.replace(validText, invalidText));
    run("check-config", "--config", file, "--id", nodeId).assertFailure(1, expectedMessage);
  }
}
