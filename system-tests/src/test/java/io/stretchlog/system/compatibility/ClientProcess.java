package io.stretchlog.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionTimeoutException;
import org.awaitility.core.TerminalFailureException;
import org.awaitility.core.ThrowingRunnable;

/** A client, tool or Apache Kafka process whose output goes to files. */
final class ClientProcess implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Filled by {@code clients/install}. */
  static final Path INSTALL_DIRECTORY = Path.of("../.build/clients").toAbsolutePath();

  private static final int MAX_REPORTED_CHARACTERS = 3_000;

  private final List<String> command;
  private final Path outputFile;
  private final Path errorFile;
  private final Process process;
  private final BufferedWriter input;

  ClientProcess(Path logDirectory, List<String> command) throws IOException {
    this.command = command;
    outputFile = Files.createTempFile(logDirectory, "output", ".log");
    errorFile = Files.createTempFile(logDirectory, "error", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("NODE_PATH", INSTALL_DIRECTORY.resolve("node_modules").toString());
    process = builder.start();
    input = process.outputWriter();
  }

  /** Returns a command that runs {@code mainClass} with the installed jars of {@code library}. */
  static List<String> buildJavaCommand(String library, String mainClass, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                "%s/classes:%1$s/%s/*".formatted(INSTALL_DIRECTORY, library),
                mainClass));
    command.addAll(List.of(arguments));
    return command;
  }

  /** Writes {@code settings} to a new properties file in {@code directory}. */
  static Path writeProperties(Path directory, Map<String, Object> settings) throws IOException {
    return Files.write(
        Files.createTempFile(directory, "settings", ".properties"),
        settings.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toList());
  }

  /** Retries {@code assertion} while the process runs. A failure includes the process's output. */
  void awaitAssertion(ThrowingRunnable assertion) {
    try {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(500))
          .failFast(() -> !isAlive())
          .ignoreExceptions()
          .untilAsserted(assertion);
    } catch (ConditionTimeoutException | TerminalFailureException e) {
      throw new AssertionError(toString(), e);
    }
  }

  void writeLine(String line) {
    try {
      input.write(line + "\n");
      input.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(toString(), e);
    }
  }

  /** Returns the complete lines of standard output so far. */
  List<String> readLines() {
    String text = readFile(outputFile);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
  }

  String readErrors() {
    return readFile(errorFile);
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Ends the input and returns the exit code. */
  int awaitExit() throws IOException, InterruptedException {
    input.close();
    assertThat(process.waitFor(TIMEOUT)).as(() -> "exit of " + this).isTrue();
    return process.exitValue();
  }

  /** Ends the input, requires exit code 0 and returns standard output. */
  List<String> awaitSuccess() throws IOException, InterruptedException {
    assertThat(awaitExit()).as(() -> "exit code of " + this).isZero();
    return readLines();
  }

  private static String readFile(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String readTail(Path file) {
    String text = readFile(file);
    return text.substring(Math.max(0, text.length() - MAX_REPORTED_CHARACTERS));
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }

  @Override
  public String toString() {
    return "%s%noutput: %s%nerrors: %s"
        .formatted(command, readTail(outputFile), readTail(errorFile));
  }
}
