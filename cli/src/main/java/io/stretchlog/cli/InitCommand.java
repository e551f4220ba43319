package io.stretchlog.cli;

import io.stretchlog.controller.ControllerServer;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stretchlog init}. */
@Command(
    name = "init",
    description = {
      "Fix a new cluster's identity and format its controllers' disks, once.",
      "First run it without --controller-id, which appends the identity to FILE, and copy FILE to"
          + " every machine. Then run it with --controller-id on each controller's machine."
    })
final class InitCommand implements Callable<Integer> {
  @Mixin private final ConfigOption configOption = new ConfigOption();
  @Mixin private final Output output = new Output();

  @Option(
      names = "--controller-id",
      paramLabel = "ID",
      split = ",",
      description =
          "Format this controller's data directory for a new cluster. A replacement disk needs no"
              + " formatting.")
  private List<Integer> controllerIds = List.of();

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.read();
    if (controllerIds.isEmpty()) {
      appendIdentity(config);
      return 0;
    }
    controllerIds.forEach(config::getController);
    for (int controllerId : controllerIds) {
      ControllerServer.formatDataDirectory(config, controllerId);
    }
    output.printMessage("Formatted the data directories of controllers " + controllerIds + ".");
    return 0;
  }

  private void appendIdentity(ClusterConfig config) throws IOException {
    Path file = configOption.getFile();
    if (config.identity() != null) {
      output.printMessage(
          file
              + " already has the identity of cluster "
              + config.getClusterId()
              + "; nothing was changed.");
      return;
    }
    ClusterIdentity identity = ClusterIdentity.generate();
    String original = Files.readString(file);
    String section =
        "\n# Written by \"stretchlog init\". Keep it unchanged for the life of the cluster.\n"
            + ConfigFile.formatIdentity(identity);
    String addition = original.contains("\r\n") ? section.replace("\n", "\r\n") : section;
    try {
      ConfigFile.parse(original + addition, file);
    } catch (ConfigException e) {
      output.printJson(
          Map.of(
              "identity",
              Map.of(
                  "cluster_id",
                  identity.clusterId(),
                  "initial_release",
                  String.valueOf(identity.initialRelease()))));
      throw new CommandException(
          "cannot append to "
              + file
              + " ("
              + e.getMessage()
              + "): add the identity section above to it yourself");
    }
    Files.writeString(file, addition, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    output.printMessage(
        "Added the identity of cluster "
            + identity.clusterId()
            + " to "
            + file
            + ". Next, run 'stretchlog init --config FILE --controller-id ID' on each controller's"
            + " machine.");
  }
}
