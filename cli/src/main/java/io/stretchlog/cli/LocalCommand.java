package io.stretchlog.cli;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalInfo;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.local.wan.LinkStats;
import io.stretchlog.local.wan.WanSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog local}: runs a cluster on this machine and injects faults into it. */
@Command(
    name = "local",
    description = "Run a three-region cluster on this machine, and inject faults.")
final class LocalCommand {
  private static final String NODE_ID = "A broker or controller id.";
  private static final String REGION = "a, b or c.";

  static final class Target {
    @Option(
        names = "--dir",
        paramLabel = "D",
        required = true,
        description = "The cluster's directory.")
    private Path directory;

    LocalCluster open() throws IOException {
      return LocalCluster.open(directory);
    }
  }

  static final class WanOptions {
    @Option(
        names = "--rtt-ms",
        split = ",",
        paramLabel = "MS",
        description =
            "Round-trip times of the links a-b, a-c and b-c, or one for all. Default: 20,30,40.")
    private @Nullable List<Double> rttMs;

    @Option(
        names = "--jitter-ms",
        paramLabel = "MS",
        description = "Random extra one-way delay, up to this much. Default: 0.")
    private @Nullable Double jitterMs;

    @Option(
        names = "--link-mbit",
        paramLabel = "M",
        description = "Capacity of each link direction in Mbit/s. Default: 0, unlimited.")
    private @Nullable Double linkMbit;

    @Option(
        names = "--loss-percent",
        paramLabel = "P",
        description = "Packet loss, modelled as retransmission delay. Default: 0.")
    private @Nullable Double lossPercent;

    WanSettings applyTo(WanSettings current) {
      List<Double> rtts = Objects.requireNonNullElse(rttMs, current.rttMs());
      return new WanSettings(
          rtts.size() == 1 ? Collections.nCopies(3, rtts.getFirst()) : rtts,
          Objects.requireNonNullElse(jitterMs, current.jitterMs()),
          Objects.requireNonNullElse(linkMbit, current.linkMbit()),
          Objects.requireNonNullElse(lossPercent, current.lossPercent()));
    }
  }

  static final class UpOptions {
    @Option(
        names = "--brokers-per-region",
        paramLabel = "N",
        description = "For a new cluster. Default: 2.")
    private @Nullable Integer brokersPerRegion;

    @Option(
        names = "--peer-tls",
        negatable = true,
        description = "Mutual TLS between nodes. Default: on.")
    private @Nullable Boolean peerTls;

    @Option(
        names = "--load-balancer",
        negatable = true,
        description =
            "HAProxy, which must be installed, between clients and brokers. Default: off.")
    private @Nullable Boolean loadBalancer;

    @Option(
        names = "--object-storage",
        description = "An S3 server for each region: SeaweedFS's weed, which must be in the PATH.")
    private boolean addsObjectStorage;

    @Option(
        names = "--set",
        paramLabel = "SETTING=VALUE",
        description = "Override a setting; see 'stretchlog settings'.")
    private Map<String, String> settings = Map.of();

    @Option(
        names = "--jvm-option",
        paramLabel = "OPTION",
        description = "An extra JVM option for every node.")
    private @Nullable List<String> jvmOptions;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        defaultValue = "3m",
        description = "How long to wait for readiness. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    LocalOptions toLocalOptions() {
      LocalOptions options = new LocalOptions().setTimeout(timeout);
      Optional.ofNullable(brokersPerRegion).ifPresent(options::setBrokersPerRegion);
      Optional.ofNullable(peerTls).ifPresent(options::setPeerTls);
      Optional.ofNullable(loadBalancer).ifPresent(options::setLoadBalancer);
      Optional.ofNullable(jvmOptions).ifPresent(options::setJvmOptions);
      if (addsObjectStorage) {
        options.addObjectStorage();
      }
      settings.forEach(options::setTuning);
      return options;
    }
  }

  @Command(
      name = "up",
      description = {
        "Start regions a, b and c in the background; return when they are ready.",
        "If D holds a cluster, start what is down and end all faults; omitted options keep their"
            + " values."
      })
  void startCluster(
      @Mixin Target target, @Mixin UpOptions options, @Mixin WanOptions wan, @Mixin Output output)
      throws IOException, InterruptedException {
    Progress progress = new Progress(output, null);
    output.printNotice("Starting the cluster in " + target.directory + "...");
    LocalInfo info =
        LocalCluster.start(target.directory, options.toLocalOptions().changeWan(wan::applyTo))
            .getInfo();
    output.print(
        info,
        () -> {
          output.printTable(
              "REGION BOOTSTRAP CONTROLLER",
              info.regions().entrySet(),
              region ->
                  List.of(
                      region.getKey(),
                      region.getValue().bootstrap(),
                      region.getValue().controllerUrl()));
          info.regions().values().stream()
              .findFirst()
              .ifPresent(region -> output.printLine("Status page: " + region.statusPageUrl()));
          output.printLine(
              "Ready after "
                  + progress.formatElapsed()
                  + ". Stop it with 'stretchlog local down --dir "
                  + target.directory
                  + "'.");
        });
  }

  @Command(name = "info", description = "Print addresses, process ids and directories as JSON.")
  void printInfo(@Mixin Target target, @Mixin Output output) throws IOException {
    output.printJson(target.open().getInfo());
  }

  @Command(name = "down", description = "Stop every process. The data stays.")
  void stopCluster(
      @Mixin Target target,
      @Option(names = "--kill", description = "Use SIGKILL instead of an orderly shutdown.")
          boolean kill,
      @Mixin Output output)
      throws IOException, InterruptedException {
    if (kill) {
      target.open().killAll();
    } else {
      target.open().stop();
    }
    output.printMessage("The cluster is down; its data is in " + target.directory + ".");
  }

  @Command(name = "isolate", description = "Silently cut a region off from the other two.")
  void isolateRegion(
      @Parameters(paramLabel = "R", description = REGION) String region,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException {
    target.open().isolate(region);
    output.printMessage("Region " + region + " is isolated.");
  }

  @Command(name = "cut", description = "Silently cut the link between two regions.")
  void cutLink(
      @Parameters(paramLabel = "R1", description = REGION) String from,
      @Parameters(paramLabel = "R2", description = REGION) String to,
      @Option(names = "--one-way", description = "Block only what R1 sends to R2.") boolean oneWay,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException {
    if (oneWay) {
      target.open().cutOneWay(from, to);
    } else {
      target.open().cut(from, to);
    }
    output.printMessage("The link " + from + (oneWay ? " -> " : " <-> ") + to + " is cut.");
  }

  @Command(name = "heal", description = "End all cuts.")
  void healLinks(@Mixin Target target, @Mixin Output output) throws IOException {
    target.open().heal();
    output.printMessage("All links are up.");
  }

  @Command(
      name = "wan",
      description = "Show the links and their byte counters, or change their conditions.")
  void configureWan(@Mixin Target target, @Mixin WanOptions wan, @Mixin Output output)
      throws IOException {
    LocalCluster cluster = target.open();
    cluster.changeWan(wan::applyTo);
    WanSettings settings = cluster.readWanSettings();
    List<LinkStats> links = cluster.getLinkStats();
    output.print(
        new TreeMap<>(Map.of("settings", settings, "links", links)),
        () -> {
          output.printLine(
              "Round trips "
                  + settings.rttMs()
                  + " ms, jitter "
                  + settings.jitterMs()
                  + " ms, loss "
                  + settings.lossPercent()
                  + "%, capacity "
                  + (settings.linkMbit() == 0 ? "unlimited" : settings.linkMbit() + " Mbit/s"));
          output.printTable(
              "FROM TO CUT BYTES RETRANSMISSIONS",
              links,
              link ->
                  List.of(
                      link.from(),
                      link.to(),
                      link.cut(),
                      link.bytes(),
                      link.retransmissionCount()));
        });
  }

  @Command(
      name = "kill-region",
      description = "SIGKILL a region's supervisor, controller and brokers.")
  void killRegion(
      @Parameters(paramLabel = "R", description = REGION) String region,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().killRegion(region);
    output.printMessage("Region " + region + " is down.");
  }

  @Command(name = "start-region", description = "Start a region's supervisor and nodes.")
  void startRegion(
      @Parameters(paramLabel = "R", description = REGION) String region,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().startRegion(region);
    output.printMessage(
        "Region " + region + " is running; 'stretchlog status' shows when it has caught up.");
  }

  @Command(name = "kill-node", description = "SIGKILL a node. Its supervisor restarts it.")
  void killNode(
      @Parameters(paramLabel = "ID", description = NODE_ID) int nodeId,
      @Option(names = "--hold", description = "Keep it down until 'start-node'.") boolean hold,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    if (hold) {
      target.open().getNode(nodeId).killAndHold();
    } else {
      target.open().getNode(nodeId).kill();
    }
    output.printMessage("Killed node " + nodeId + ".");
  }

  @Command(name = "start-node", description = "Start a node that is held down.")
  void startNode(
      @Parameters(paramLabel = "ID", description = NODE_ID) int nodeId,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().getNode(nodeId).start();
    output.printMessage("Started node " + nodeId + ".");
  }

  @Command(name = "pause-node", description = "SIGSTOP a node.")
  void pauseNode(
      @Parameters(paramLabel = "ID", description = NODE_ID) int nodeId,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().getNode(nodeId).pause();
    output.printMessage("Paused node " + nodeId + ".");
  }

  @Command(name = "resume-node", description = "SIGCONT a node.")
  void resumeNode(
      @Parameters(paramLabel = "ID", description = NODE_ID) int nodeId,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().getNode(nodeId).resume();
    output.printMessage("Resumed node " + nodeId + ".");
  }

  @Command(
      name = "wipe-disk",
      description = "Kill a node and restart it with an empty disk, without a permit.")
  void wipeDisk(
      @Parameters(paramLabel = "ID", description = NODE_ID) int nodeId,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().getNode(nodeId).wipeDisk();
    output.printMessage("Deleted the data of node " + nodeId + ".");
  }

  @Command(
      name = "snapshot-disk",
      description = "Copy a node's data directory, pausing the node meanwhile.")
  void snapshotDisk(
      @Parameters(paramLabel = "ID", description = NODE_ID) int nodeId,
      @Option(
              names = "--name",
              paramLabel = "NAME",
              defaultValue = "default",
              description = "The snapshot's name.")
          String name,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().getNode(nodeId).snapshotDisk(name);
    output.printMessage("Saved snapshot '" + name + "' of node " + nodeId + ".");
  }

  @Command(
      name = "restore-disk",
      description = "Kill a node and restart it from a snapshot of its disk.")
  void restoreDisk(
      @Parameters(paramLabel = "ID", description = NODE_ID) int nodeId,
      @Option(
              names = "--name",
              paramLabel = "NAME",
              defaultValue = "default",
              description = "The snapshot's name.")
          String name,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException, InterruptedException {
    target.open().getNode(nodeId).restoreDisk(name);
    output.printMessage("Restored snapshot '" + name + "' of node " + nodeId + ".");
  }
}
