package io.stretchlog.local;

import io.stretchlog.broker.BucketClaim;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.metadata.config.RemoteStorageConfig;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.Processes;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The S3 servers of a local cluster: one SeaweedFS process per region, on loopback. */
record LocalObjectStorage(Path clusterDirectory) {
  private static final String BUCKET = "stretchlog";
  private static final String ACCESS_KEY_ID = "local";
  private static final String ARGUMENT_FILE = "arguments";
  private static final Pattern GRPC_PORT_OPTION = Pattern.compile("-(\\w+)\\.port\\.grpc=(\\d+)");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** The options that need a free port, besides that of the endpoint. */
  private static final List<String> PORT_OPTIONS =
      List.of(
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc",
          "s3.port.grpc");

  /** Gives each region without a bucket the files of a server, and its configuration. */
  ClusterConfig configureRegions(ClusterConfig original) throws IOException {
    ClusterConfig config = original;
    FreePorts ports =
        new FreePorts(
            original.getNodes().stream().flatMap(node -> node.getPorts().stream()).toList());
    for (String name : original.getRegionNames()) {
      RegionConfig region = config.getRegion(name);
      if (region.remoteStorage() == null) {
        RemoteStorageConfig bucket =
            createServerFiles(getDirectory(name), region.controller().host(), ports);
        config = config.withRegion(name, region.withRemoteStorage(bucket));
      }
    }
    return config;
  }

  private static RemoteStorageConfig createServerFiles(Path directory, String host, FreePorts ports)
      throws IOException {
    Files.createDirectories(directory);
    String secret = UUID.randomUUID().toString();
    StateFiles.writeText(
        directory.resolve("credentials"),
        "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n"
            .formatted(ACCESS_KEY_ID, secret));
    StateFiles.writeText(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "local", "actions": ["Admin"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY_ID, secret));
    int port = ports.allocate(host);
    // Paths are relative to the directory, because that of a socket has at most 107 bytes.
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-ip=" + host,
                "-ip.bind=" + host,
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=1000",
                "-volume.preStopSeconds=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=s3.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.port=" + port));
    for (String option : PORT_OPTIONS) {
      arguments.add("-" + option + "=" + ports.allocate(host));
    }
    Files.write(directory.resolve(ARGUMENT_FILE), arguments);
    return new RemoteStorageConfig(
        "http://" + new HostPort(host, port),
        "us-east-1",
        BUCKET,
        null,
        true,
        directory.resolve("credentials"),
        null,
        null);
  }

  /** Starts or resumes the servers, and claims each bucket that has no owner. */
  void start(ClusterConfig config) throws IOException, InterruptedException {
    Map<String, ProcessHandle> servers = new TreeMap<>();
    for (String region : listRegions()) {
      servers.put(region, startServer(region));
    }
    for (Map.Entry<String, ProcessHandle> server : servers.entrySet()) {
      claimBucket(config, server.getKey(), server.getValue());
    }
  }

  private ProcessHandle startServer(String region) throws IOException, InterruptedException {
    Optional<ProcessHandle> running = findServers(List.of(region)).stream().findFirst();
    if (running.isPresent()) {
      Processes.setPaused(running.get(), false);
      return running.get();
    }
    Path directory = getDirectory(region);
    List<String> command = new ArrayList<>(List.of("setsid", "weed", "server"));
    command.addAll(Files.readAllLines(getArgumentFile(region)));
    command.add("-dir=" + directory);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(region).toFile()));
    ProcessHandle server = builder.start().toHandle();
    StateFiles.writeText(directory.resolve("pid"), server.pid() + "\n");
    return server;
  }

  /** A server accepts connections some seconds before it can store an object. */
  private void claimBucket(ClusterConfig config, String region, ProcessHandle server)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        BucketClaim.createBucket(config, region);
        BucketClaim.claimBucket(config, region, /* replacesOwner= */ false);
        return;
      } catch (IOException e) {
        if (!server.isAlive() || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "SeaweedFS (the program weed, from the PATH) did not start: see "
                  + getLogFile(region),
              e);
        }
        Thread.sleep(200);
      }
    }
  }

  /** SeaweedFS takes over 20 s to obey SIGTERM. */
  void kill() throws IOException, InterruptedException {
    List<String> regions = listRegions();
    if (!regions.isEmpty()) {
      Processes.kill(findServers(regions));
    }
    for (String region : regions) {
      deleteSocketFiles(region);
    }
  }

  /** No option moves these files out of /tmp. */
  private void deleteSocketFiles(String region) throws IOException {
    for (String argument : Files.readAllLines(getArgumentFile(region))) {
      Matcher option = GRPC_PORT_OPTION.matcher(argument);
      if (option.matches()) {
        Files.deleteIfExists(Path.of("/tmp", option.replaceFirst("seaweedfs-$1-grpc-$2.sock")));
      }
    }
  }

  private List<ProcessHandle> findServers(List<String> regions) {
    return ProcessHandle.allProcesses()
        .filter(process -> {
          String command = process.info().commandLine().orElse("");
          return command.contains("weed server ")
              && regions.stream()
                  .anyMatch(region -> command.endsWith(" -dir=" + getDirectory(region)));
        })
        .toList();
  }

  private Path getDirectory(String region) {
    return clusterDirectory.resolve(region).resolve("object-storage");
  }

  /** Returns the regions that have a server. */
  private List<String> listRegions() {
    return LocalLayout.REGIONS.stream()
        .filter(region -> Files.exists(getArgumentFile(region)))
        .toList();
  }

  private Path getArgumentFile(String region) {
    return getDirectory(region).resolve(ARGUMENT_FILE);
  }

  private Path getLogFile(String region) {
    return getDirectory(region).resolve("weed.log");
  }
}
