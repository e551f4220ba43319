package io.stretchlog.cli;

import io.stretchlog.local.Credentials;
import io.stretchlog.metadata.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stretchlog certificates}. */
@Command(name = "certificates", description = "Create peer TLS certificates and admin tokens.")
final class CertificatesCommand {
  @Command(
      name = "create",
      description =
          "Create the missing files that peer_tls and admin_token_file name. Existing files are"
              + " kept.")
  void createCertificates(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--controller-host",
              paramLabel = "HOST",
              description =
                  "A further name or address in the controllers' certificates, for"
                      + " controller.admin_tls. May be repeated.")
          @Nullable List<String> controllerHosts,
      @Mixin Output output)
      throws IOException {
    ClusterConfig config = configOption.read();
    if (config.peerTls() == null && config.adminTokenFile() == null) {
      throw new CommandException(
          configOption.getFile()
              + " has neither peer_tls nor admin_token_file: add them to say where the files go");
    }
    List<String> created =
        Credentials.createMissing(config, controllerHosts == null ? List.of() : controllerHosts)
            .stream()
            .map(Path::toString)
            .toList();
    output.print(
        created,
        () -> {
          created.forEach(output::printLine);
          output.printLine("Created " + created.size() + " files.");
        });
  }
}
