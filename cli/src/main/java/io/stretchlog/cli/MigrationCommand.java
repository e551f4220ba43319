package io.stretchlog.cli;

import io.stretchlog.cli.migration.Finding;
import io.stretchlog.cli.migration.Finding.Severity;
import io.stretchlog.cli.migration.MigrationCheck;
import io.stretchlog.cli.migration.MigrationCheck.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stretchlog migration}. */
@Command(
    name = "migration",
    description = "Prepare a migration from Apache Kafka.",
    subcommands = MigrationCommand.Check.class)
final class MigrationCommand {
  private static final int MAX_PRINTED_NAMES = 10;

  private MigrationCommand() {}

  @Command(
      name = "check",
      description = {
        "Read a Kafka cluster, and list what would behave differently in Stretchlog.",
        "Exits with 1 if there is a blocker, or if a part of the cluster cannot be read."
      })
  static final class Check implements Callable<Integer> {
    @Option(
        names = "--source",
        required = true,
        paramLabel = "HOST:PORT",
        description = "The Kafka cluster's bootstrap addresses, separated by commas.")
    private String source;

    @Option(
        names = "--command-config",
        paramLabel = "FILE",
        description = "Kafka client properties, for TLS and SASL.")
    private @Nullable Path propertiesFile;

    @Option(
        names = "--timeout",
        defaultValue = "30s",
        paramLabel = "DURATION",
        description = "The timeout of each query (default: ${DEFAULT-VALUE}).")
    private Duration timeout;

    @Mixin private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Report report = readReport();
      output.print(report, () -> printReport(report));
      return report.countFindings(Severity.DIFFERENCE) == report.findings().size()
          ? ExitCode.OK
          : ExitCode.SOFTWARE;
    }

    private Report readReport() throws IOException, InterruptedException {
      Properties properties =
          propertiesFile == null ? new Properties() : Utils.loadProps(propertiesFile.toString());
      String timeoutMillis = Long.toString(timeout.toMillis());
      properties.setProperty(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, source);
      properties.setProperty(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, timeoutMillis);
      properties.setProperty(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, timeoutMillis);
      try {
        Admin admin = Admin.create(properties);
        try {
          return MigrationCheck.checkCluster(admin);
        } finally {
          admin.close(Duration.ZERO);
        }
      } catch (ExecutionException | KafkaException e) {
        Throwable cause = e;
        while (cause.getCause() != null) {
          cause = cause.getCause();
        }
        throw new IOException(
            "cannot read the Kafka cluster at %s: %s: %s\nCheck --source, and the TLS and SASL properties of --command-config."
                .formatted(source, cause.getClass().getSimpleName(), cause.getMessage()),
            e);
      }
    }

    private void printReport(Report report) {
      for (Finding finding : report.findings()) {
        List<String> names = finding.resourceNames();
        int printedCount = Math.min(names.size(), MAX_PRINTED_NAMES);
        output.printLine(finding.severity() + ": " + finding.message());
        output.printLine(
            "  %s: %s%s"
                .formatted(
                    finding.resourceType(),
                    String.join(", ", names.subList(0, printedCount)),
                    printedCount == names.size()
                        ? ""
                        : " and " + (names.size() - printedCount) + " more (see --json)"));
      }
      output.printLine(
          "Read %d topics, %d partitions and %d groups. Blockers: %d, unchecked: %d, differences: %d."
              .formatted(
                  report.topicCount(),
                  report.partitionCount(),
                  report.groupCount(),
                  report.countFindings(Severity.BLOCKER),
                  report.countFindings(Severity.UNCHECKED),
                  report.countFindings(Severity.DIFFERENCE)));
    }
  }
}
