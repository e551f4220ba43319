package io.stretchlog.cli;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.kubernetes.Operator;
import io.stretchlog.metadata.config.ConfigFile;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code stretchlog run operator}. */
final class OperatorOptions {
  @Option(names = "--region", paramLabel = "R", required = true, description = "The region's name.")
  private String region;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      required = true,
      description = "The namespace of the StretchlogRegion.")
  private String namespace;

  @Option(
      names = "--identity",
      paramLabel = "NAME",
      required = true,
      description = "This replica's name in the leader election.")
  private String identity;

  @Option(
      names = "--controller",
      paramLabel = "URL",
      required = true,
      description = "The admin API of the region's controller.")
  private URI controllerUri;

  @Option(
      names = "--scheduler-token-file",
      paramLabel = "FILE",
      description = "The region's scheduler token.")
  private @Nullable Path schedulerTokenFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "The region's admin token, for an installation that has no --scheduler-token-file yet.")
  private @Nullable Path adminTokenFile;

  @Option(
      names = "--webhook-token-file",
      paramLabel = "FILE",
      required = true,
      description = "The API server must call /validate/TOKEN.")
  private Path webhookTokenFile;

  @Option(
      names = "--admission-config-map",
      paramLabel = "NAME",
      description = "The ConfigMap through which the replicas share the requests that they admit.")
  private @Nullable String admissionConfigMapName;

  @Option(names = "--ca-file", paramLabel = "FILE", description = "The CAs of an https controller.")
  private @Nullable Path caFile;

  @Option(
      names = "--listen-address",
      paramLabel = "IP",
      description = "The webhook's address. Default: ${DEFAULT-VALUE}.")
  private String listenAddress = "127.0.0.1";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The webhook's port. Default: ${DEFAULT-VALUE}.")
  private int port = 8443;

  @Option(
      names = "--tls-directory",
      paramLabel = "D",
      required = true,
      description = "Holds the webhook's tls.crt and tls.key.")
  private Path tlsDirectory;

  Operator.Options convertOptions() {
    return new Operator.Options(
        region,
        namespace,
        identity,
        controllerUri,
        readSchedulerToken(),
        caFile,
        new InetSocketAddress(listenAddress, port),
        tlsDirectory,
        webhookTokenFile,
        admissionConfigMapName);
  }

  private @Nullable String readSchedulerToken() {
    if (schedulerTokenFile != null) {
      return ConfigFile.readToken(schedulerTokenFile);
    }
    return adminTokenFile == null
        ? null
        : AdminTokens.deriveSchedulerToken(ConfigFile.readToken(adminTokenFile), region);
  }
}
