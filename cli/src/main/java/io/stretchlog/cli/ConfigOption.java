package io.stretchlog.cli;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option of the commands that need no running cluster. */
class ConfigOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The cluster's configuration file.")
  private Path file;

  Path getFile() {
    return file;
  }

  ClusterConfig read() {
    return ConfigFile.read(file);
  }
}
