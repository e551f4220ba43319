package io.stretchlog.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the archive is complete and runs without the checkout. */
class ReleaseArchiveIT {
  private static final Pattern VERSIONED_NAME =
      Pattern.compile("stretchlog[-:](\\d+\\.\\d+\\.\\d+)");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):#]+)[)#]");

  @TempDir Path directory;

  @Test
  void unpackedArchiveValidatesItsExamples() {
    Release release = Release.unpack(directory);
    Path home = release.home();
    assertThat(release.startCommand(directory, "--version").awaitSuccess())
        .matches("stretchlog [0-9.]+\n");
    for (String example : new String[] {"cluster.yaml", "kubernetes-cluster.yaml"}) {
      release
          .startCommand(
              directory,
              "check-config",
              "--config",
              home.resolve("docs/examples/" + example).toString())
          .awaitSuccess();
    }
    assertThat(home.resolve("bin/container-entrypoint")).isExecutable();
    assertThat(home.resolve("deploy/systemd/stretchlog.service")).isRegularFile();
    assertThat(home.resolve("deploy/image/Dockerfile")).isRegularFile();
    assertThat(home.resolve("deploy/helm/stretchlog/crds/stretchlogregion.yaml")).isRegularFile();
    assertThat(home.resolve(".build")).doesNotExist();
  }

  @Test
  void brokerStartsWithASmallHeapOnALargeMachine() {
    assertThat(
            printBrokerHelp(
                Release.unpack(directory), "-XX:MaxRAM=256g -XX:+PrintCommandLineFlags"))
        .contains("-XX:InitialHeapSize=" + (32 << 20) + " ");
  }

  @Test
  void brokerUsesTheClassArchiveThatTheReleaseCreates() {
    Release release = Release.unpack(directory);
    release.startCommand(directory, "--create-class-archives").awaitSuccess();

    assertThat(printBrokerHelp(release, "-Xlog:class+load"))
        .contains("io.stretchlog.cli.Main source: shared objects file");
  }

  @Test
  void brokerClassPathDoesNotDependOnTheOrderOfTheDirectory() {
    String output = printBrokerHelp(Release.unpack(directory), "-XshowSettings:properties");

    assertThat(Pattern.compile("/\\S+\\.jar").matcher(output).results().map(MatchResult::group))
        .hasSizeGreaterThan(10)
        .isSorted();
  }

  private String printBrokerHelp(Release release, String jvmOptions) {
    return ChildProcess.start(
            directory,
            directory.resolve("help.log"),
            Map.of("STRETCHLOG_JVM_OPTIONS", jvmOptions),
            List.of(release.home().resolve("bin/stretchlog").toString(), "run", "broker", "--help"))
        .awaitSuccess();
  }

  @Test
  void manualNamesThisVersionAndLinksOnlyToFilesOfTheArchive() throws IOException {
    Release release = Release.unpack(directory);
    String version =
        release.startCommand(directory, "--version").awaitSuccess().strip().split(" ", 2)[1];
    List<Path> pages = new ArrayList<>(List.of(release.home().resolve("README.md")));
    try (Stream<Path> files = Files.list(release.home().resolve("docs"))) {
      files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
    }
    List<String> versions = new ArrayList<>();
    List<Path> targets = new ArrayList<>();
    for (Path page : pages) {
      String text = Files.readString(page);
      VERSIONED_NAME.matcher(text).results().forEach(match -> versions.add(match.group(1)));
      RELATIVE_LINK
          .matcher(text)
          .results()
          .forEach(match -> targets.add(page.resolveSibling(match.group(1))));
    }

    assertThat(versions).containsOnly(version);
    assertThat(targets).isNotEmpty().allSatisfy(target -> assertThat(target).exists());
  }
}
