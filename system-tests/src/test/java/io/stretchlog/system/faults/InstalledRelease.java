package io.stretchlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.supervisor.process.JavaLauncher;
import io.stretchlog.transport.Release;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A release's command line, run in its own process. */
record InstalledRelease(Path launcher, Path libDirectory) {
  private static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();

  static InstalledRelease findInBuildDirectory(String name) throws IOException {
    Path directory = REPOSITORY.resolve(".build").resolve(name);
    assertThat(directory).as("the output of system-tests/build-previous-release").exists();
    return new InstalledRelease(
        directory.resolve("bin/stretchlog"), directory.resolve("lib").toRealPath());
  }

  /** Creates {@code libDirectory} with one jar that refers to this JVM's class path. */
  static InstalledRelease installCurrent(Path libDirectory) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar =
        Files.createDirectories(libDirectory)
            .resolve("stretchlog-cli-" + Release.CURRENT.version() + ".jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    try (InputStream options = JavaLauncher.class.getResourceAsStream("server.options")) {
      Files.copy(options, libDirectory.resolve("server.options"));
    }
    return new InstalledRelease(REPOSITORY.resolve("bin/stretchlog"), libDirectory);
  }

  /** Runs a command that must exit with {@code expectedExitCode}, and returns its output. */
  String runCommand(int expectedExitCode, String arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(launcher.toString());
    Path outputFile = Files.createTempFile("stretchlog-command", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder.environment().put("STRETCHLOG_LIB", libDirectory.toString());
    Process process = builder.start();
    try {
      boolean hasExited = process.waitFor(RecordedClients.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      String output = Files.readString(outputFile);
      assertThat(hasExited ? process.exitValue() : null)
          .as("exit code of %s, which printed:%n%s", command, output)
          .isEqualTo(expectedExitCode);
      return output;
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
    }
  }
}
