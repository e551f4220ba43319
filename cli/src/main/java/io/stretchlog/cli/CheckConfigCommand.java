package io.stretchlog.cli;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.supervisor.AddedBrokers;
import io.stretchlog.supervisor.CredentialCheck;
import io.stretchlog.supervisor.DataDirectoryCheck;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stretchlog check-config}. */
@Command(
    name = "check-config",
    description = "Validate a configuration file and its credentials, and list its nodes.")
final class CheckConfigCommand implements Callable<Integer> {
  private record NodeRow(
      int id, String region, String role, String peerAddress, String dataDirectory) {}

  @Mixin private final ConfigOption configOption = new ConfigOption();
  @Mixin private final Output output = new Output();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "Check this node's credentials, all of which must be readable. Default: check the"
              + " readable credentials of all nodes.")
  private @Nullable Integer nodeId;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = AddedBrokers.applyTo(configOption.read());
    config.checkClusterWideSettings();
    checkCredentials(config);
    for (NodeConfig node : config.getNodes()) {
      if (config.getRegion(config.getRegionOf(node.id())).supervisor() != null) {
        DataDirectoryCheck.requireExclusive(config, configOption.getFile(), node);
      }
    }
    List<NodeRow> nodes =
        config.getNodes().stream()
            .map(node ->
                new NodeRow(
                    node.id(),
                    config.getRegionOf(node.id()),
                    node instanceof BrokerConfig ? "broker" : "controller",
                    node.getPeerAddress().toString(),
                    node.dataDirectory().toString()))
            .toList();
    output.print(
        nodes,
        () ->
            output.printTable(
                "ID REGION ROLE PEER-ADDRESS DATA-DIRECTORY",
                nodes,
                node ->
                    List.of(
                        node.id(),
                        node.region(),
                        node.role(),
                        node.peerAddress(),
                        node.dataDirectory())));
    if (config.identity() == null) {
      output.printNotice(
          "The file is valid, but has no identity section yet: run 'stretchlog init'.");
    }
    return 0;
  }

  private void checkCredentials(ClusterConfig config) {
    CredentialCheck check = new CredentialCheck();
    if (nodeId == null) {
      config.getNodes().forEach(node -> check.checkNode(config, node));
      check.unreadableFiles.forEach(file ->
          output.printNotice("not checked: " + file + " is missing or unreadable on this machine"));
    } else {
      check.checkLocalNode(config, config.getNode(nodeId));
    }
    check.warnings.forEach(warning -> output.printNotice("warning: " + warning));
    if (!check.errors.isEmpty()) {
      throw new CommandException(String.join("\n", check.errors));
    }
  }
}
