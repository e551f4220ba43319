package io.stretchlog.supervisor.process;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts Stretchlog JVMs in the background. They run in their own session and write to a log file,
 * so they survive the process that started them.
 *
 * @param libDirectory a directory of jars as {@code bin/stretchlog} builds it; absent means the
 *     class path of this JVM
 */
public record JavaLauncher(@Nullable Path libDirectory) {
  /**
   * The command line's main class. It is named, not linked, because {@code cli} is a higher module.
   */
  public static final String CLI_MAIN_CLASS = "io.stretchlog.cli.Main";

  public JavaLauncher {
    if (libDirectory != null && !Files.isDirectory(libDirectory)) {
      throw new IllegalArgumentException(libDirectory + " is not a directory of Stretchlog jars");
    }
  }

  /** Returns a launcher for the version of Stretchlog that this JVM runs. */
  public static JavaLauncher forCurrentVersion() {
    String lib = System.getProperty("stretchlog.lib");
    return new JavaLauncher(lib == null ? null : Path.of(lib));
  }

  /** Starts {@code mainClassAndArguments}, appending its output to {@code logFile}. */
  public Process start(
      ProcessTag tag, List<String> jvmOptions, List<String> mainClassAndArguments, Path logFile)
      throws IOException {
    return start(tag, jvmOptions, mainClassAndArguments, logFile, Map.of());
  }

  /** Also adds {@code environment} to the variables that the process inherits. */
  public Process start(
      ProcessTag tag,
      List<String> jvmOptions,
      List<String> mainClassAndArguments,
      Path logFile,
      Map<String, String> environment)
      throws IOException {
    List<String> command = new ArrayList<>();
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(path -> Files.isExecutable(Path.of(path)))
        .findFirst()
        .ifPresent(command::add);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(tag.toJvmOption());
    command.addAll(readServerOptions());
    if (JavaLauncher.class.desiredAssertionStatus()) {
      // The servers of a test check which thread owns their state.
      command.add("-ea:io.stretchlog...");
    }
    command.addAll(jvmOptions);
    command.addAll(getClassPathOptions());
    command.addAll(mainClassAndArguments);
    Files.createDirectories(logFile.toAbsolutePath().getParent());
    LogFiles.rotateFile(logFile);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return builder
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
        .start();
  }

  private List<String> getClassPathOptions() {
    if (libDirectory == null) {
      return List.of("-cp", System.getProperty("java.class.path"));
    }
    List<String> options =
        new ArrayList<>(List.of("-Dstretchlog.lib=" + libDirectory, "-cp", libDirectory + "/*"));
    Path classArchive = libDirectory.resolve("classes.jsa");
    if (Files.exists(classArchive)) {
      options.add("-XX:SharedArchiveFile=" + classArchive);
    }
    return options;
  }

  private static List<String> readServerOptions() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(JavaLauncher.class.getResourceAsStream("server.options"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
