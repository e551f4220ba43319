package io.stretchlog.cli;

import io.stretchlog.admin.AdminException;
import io.stretchlog.metadata.config.ConfigException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code stretchlog} command. Exits with 0 on success, 1 on failure and 2 on wrong usage. */
@Command(
    name = "stretchlog",
    description = "A Kafka-protocol message log that survives the loss of a region.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100,
    sortOptions = false)
public final class Main {
  /** In the order of the help text. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          StatusCommand.class,
          StatusPageCommand.class,
          TopicCommand.class,
          GroupCommand.class,
          TopCommand.class,
          LatencyCommand.class,
          EventsCommand.class,
          BrokerCommand.class,
          RollingRestartCommand.class,
          StopClusterCommand.class,
          UpgradeCommand.class,
          PermitCommand.class,
          MoveCommand.class,
          RecoverCommand.class,
          RecoverControllersCommand.class,
          SupervisorCommand.class,
          MigrationCommand.class,
          BenchCommand.class,
          RunCommand.class,
          InitCommand.class,
          RestoreCommand.class,
          RemoteStorageCommand.class,
          CertificatesCommand.class,
          TokenCommand.class,
          CheckConfigCommand.class,
          LoadBalancerConfigCommand.class,
          SettingsCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // A rescheduled node keeps its name and changes its address. The JDK would cache the old
    // address for 30 s and a failed lookup for 10 s, whatever the DNS record says.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    System.exit(
        execute(
            new PrintWriter(System.out, true, StandardCharsets.UTF_8),
            new PrintWriter(System.err, true, StandardCharsets.UTF_8),
            arguments));
  }

  /** Runs one command in this JVM and returns its exit code. */
  public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    // Building a command's model is most of the start-up time, so only the named one is built.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(command ->
                arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    (named.isEmpty() ? COMMANDS : named).forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Duration.class, Durations::parse)
        .setOut(out)
        .setErr(err)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((error, unused) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, command, unused) -> reportFailure(error, err))
        .execute(arguments);
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command
        .getErr()
        .println("error: " + String.valueOf(error.getMessage()).replaceFirst("^Error: ", ""));
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command
          .getErr()
          .println(
              "Run '" + command.getCommandSpec().qualifiedName() + " --help' for the options.");
    } else {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, PrintWriter err) {
    Throwable cause =
        error instanceof UncheckedIOException wrapper
            ? Objects.requireNonNull(wrapper.getCause())
            : error;
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + ": no such file or directory";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e ->
              e.getFile() + ": the file exists and is not a directory";
          case AdminException e when e.getHttpStatus() == 401 ->
              e.getMessage() + ": pass --token-file FILE, or set STRETCHLOG_ADMIN_TOKEN";
          case IOException _, ConfigException _, CommandException _, IllegalArgumentException _ ->
              cause.getMessage();
          default -> null;
        };
    if (message == null || System.getenv("STRETCHLOG_DEBUG") != null) {
      // An unexpected exception is a defect, and its stack trace belongs in the report.
      error.printStackTrace(err);
    }
    err.println(
        "error: "
            + Objects.requireNonNullElse(message, error.toString())
                .lines()
                .map(Output::escapeControlCharacters)
                .collect(Collectors.joining("\n  ")));
    return CommandLine.ExitCode.SOFTWARE;
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "stretchlog "
            + Objects.requireNonNullElse(
                Main.class.getPackage().getImplementationVersion(), "(development build)")
      };
    }
  }
}
