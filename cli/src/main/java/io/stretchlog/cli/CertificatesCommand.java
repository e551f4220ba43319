package io.stretchlog.cli;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.local.Credentials;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.supervisor.AddedBrokers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stretchlog certificates}. */
@Command(name = "certificates", description = "Create peer TLS certificates and admin tokens.")
final class CertificatesCommand {
  @Command(
      name = "scheduler-token",
      description = "Print the token that can read, and act only on one region's nodes.")
  void printSchedulerToken(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--region",
              paramLabel = "R",
              required = true,
              description = "The scheduler's region.")
          String region,
      @Mixin Output output)
      throws IOException {
    ClusterConfig config = configOption.read();
    config.getRegion(region);
    String adminToken =
        config
            .readAdminToken(region)
            .orElseThrow(() -> new CommandException("the configuration has no admin_token_file"));
    String token = AdminTokens.deriveSchedulerToken(adminToken, region);
    output.print(Map.of("token", token), () -> output.printLine(token));
  }

  @Command(
      name = "create",
      description =
          "Create the missing files that peer_tls and admin_token_file name. Existing files are"
              + " kept.")
  void createCertificates(
      @Mixin ConfigOption configOption,
      @Option(
              names = {"--host", "--controller-host"},
              paramLabel = "HOST",
              description =
                  "A further name or address in the certificates, such as a load balancer's. May be"
                      + " repeated.")
          @Nullable List<String> extraHosts,
      @Mixin Output output)
      throws IOException {
    ClusterConfig config = AddedBrokers.applyTo(configOption.read());
    if (config.peerTls() == null && config.adminTokenFile() == null) {
      throw new CommandException(
          configOption.getFile()
              + " has neither peer_tls nor admin_token_file: add them to say where the files go");
    }
    List<String> created =
        Credentials.createMissing(config, extraHosts == null ? List.of() : extraHosts).stream()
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
