package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the cluster of an admin command. */
final class ClusterOptions {
  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster's configuration file.")
  private @Nullable Path configFile;

  @Option(
      names = "--controller",
      paramLabel = "URL",
      split = ",",
      description = "The admin API of one or more controllers.")
  private List<String> controllerUrls = List.of();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The admin token for --controller. Default: $STRETCHLOG_ADMIN_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The certificate authorities for an https --controller. Default: the JDK's.")
  private @Nullable Path caFile;

  @Option(
      names = "--via",
      paramLabel = "REGION",
      description = "With --dir or --config: use only this region's controller.")
  private @Nullable String viaRegion;

  ClusterAdmin connect() throws IOException {
    if (!hasControllerUrls()) {
      ClusterConfig config = readConfig();
      return ClusterAdmin.create(
          config, viaRegion == null ? config.getRegionNames() : List.of(viaRegion));
    }
    String token = readToken();
    return new ClusterAdmin(
        listControllerUris().stream().map(uri -> new AdminClient(uri, token, caFile)).toList());
  }

  boolean hasControllerUrls() {
    checkOneTarget();
    return !controllerUrls.isEmpty();
  }

  List<URI> listControllerUris() {
    return controllerUrls.stream().map(ClusterOptions::parseUrl).toList();
  }

  /** Returns the token for {@code --controller}. */
  @Nullable String readToken() {
    return tokenFile == null
        ? System.getenv("STRETCHLOG_ADMIN_TOKEN")
        : ConfigFile.readToken(tokenFile);
  }

  <T> T call(ClusterAdmin.Call<T> call) throws IOException, InterruptedException {
    try (ClusterAdmin admin = connect()) {
      return admin.call(call);
    }
  }

  void run(ClusterAdmin.Action action) throws IOException, InterruptedException {
    try (ClusterAdmin admin = connect()) {
      admin.run(action);
    }
  }

  ClusterStatus getStatus() throws IOException, InterruptedException {
    try (ClusterAdmin admin = connect()) {
      return admin.getStatus();
    }
  }

  /** Returns the configuration file's content, for commands that act on a supervisor. */
  ClusterConfig readConfig() throws IOException {
    checkOneTarget();
    if (directory != null) {
      return ConfigFile.read(LocalCluster.open(directory).getConfigFile());
    }
    if (configFile == null) {
      throw new CommandException(
          "this command acts on a supervisor: run it on the supervisor's machine with --config FILE"
              + " or --dir D");
    }
    return ConfigFile.read(configFile);
  }

  /** Returns the nodes and supervisors of the cluster that {@code --dir} names, if it is given. */
  List<ProcessHandle> listLocalProcesses() throws IOException {
    return directory == null
        ? List.of()
        : LocalCluster.open(directory).getInfo().listServerPids().stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .toList();
  }

  boolean isLocalCluster() {
    return directory != null;
  }

  private void checkOneTarget() {
    if (Stream.of(directory != null, configFile != null, !controllerUrls.isEmpty())
            .filter(given -> given)
            .count()
        != 1) {
      throw new CommandException(
          "name the cluster with exactly one of --dir D, --config FILE and --controller URL");
    }
  }

  private static URI parseUrl(String url) {
    // Only an explicit "http://" may send the token in the clear.
    URI uri = URI.create(url.contains("://") ? url.strip() : "https://" + url.strip());
    if (uri.getHost() == null || !List.of("http", "https").contains(uri.getScheme())) {
      throw new CommandException(
          "--controller '" + url + "' is not a URL such as https://host:9080");
    }
    return uri;
  }
}
