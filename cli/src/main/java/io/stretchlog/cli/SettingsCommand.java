package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.LiveSettingList;
import io.stretchlog.metadata.config.Settings;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog settings}. */
@Command(
    name = "settings",
    description = "List the keys of the configuration's tuning section, or change live settings.",
    subcommands = {
      SettingsCommand.Show.class,
      SettingsCommand.SetValues.class,
      SettingsCommand.Reset.class
    })
final class SettingsCommand implements Callable<Integer> {
  private record SettingRow(String name, Object defaultValue, String description) {}

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    List<SettingRow> settings =
        Settings.getAll().stream()
            .map(setting ->
                new SettingRow(setting.name(), setting.defaultValue(), setting.description()))
            .toList();
    output.print(
        settings,
        () ->
            output.printTable(
                "SETTING DEFAULT DESCRIPTION",
                settings,
                setting ->
                    List.of(
                        setting.name(), setting.defaultValue().toString(), setting.description())));
    return 0;
  }

  private static void printValues(Output output, LiveSettingList list) throws IOException {
    output.print(
        list,
        () ->
            output.printTable(
                "SETTING REGION VALUE",
                list.settings(),
                entry ->
                    List.of(entry.name(), Objects.toString(entry.region(), "*"), entry.value())));
  }

  @Command(name = "show", description = "List the values that override the configuration files.")
  static final class Show extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      printValues(output, cluster.call(AdminClient::listSettings));
    }
  }

  private abstract static class Change extends AdminCommand {
    @Option(
        names = "--for-region",
        paramLabel = "REGION",
        description = "Change only this region's value. Default: the cluster's.")
    private @Nullable String region;

    void changeValues(Map<String, String> values, List<String> resetNames)
        throws IOException, InterruptedException {
      var request = new LiveSettingList.ChangeRequest(region, values, resetNames);
      printValues(output, cluster.call(client -> client.changeSettings(request)));
    }
  }

  @Command(name = "set", description = "Change settings without a restart: all of them, or none.")
  static final class SetValues extends Change {
    @Parameters(
        arity = "1..*",
        paramLabel = "NAME=VALUE",
        description =
            "Such as backfill.max_bytes_per_second=10000000 or topic.retention.ms=86400000.")
    private List<String> assignments = List.of();

    @Override
    void execute() throws IOException, InterruptedException {
      Map<String, String> values = new LinkedHashMap<>();
      for (String assignment : assignments) {
        String[] parts = assignment.split("=", 2);
        if (parts.length < 2) {
          throw new CommandException("'" + assignment + "' is not NAME=VALUE");
        }
        if (values.put(parts[0], parts[1]) != null) {
          throw new CommandException(parts[0] + " is given twice");
        }
      }
      changeValues(values, List.of());
    }
  }

  @Command(name = "reset", description = "Remove values that 'settings set' has stored.")
  static final class Reset extends Change {
    @Parameters(arity = "1..*", paramLabel = "NAME", description = "The settings.")
    private List<String> names = List.of();

    @Override
    void execute() throws IOException, InterruptedException {
      changeValues(Map.of(), names);
    }
  }
}
