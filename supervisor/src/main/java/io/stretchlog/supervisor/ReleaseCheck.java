package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.disk.FileSystemDisk;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides whether the release in a {@code lib} directory can run in a cluster. */
public final class ReleaseCheck {
  private static final Pattern CLI_JAR = Pattern.compile("stretchlog-cli-(.+)\\.jar");

  private ReleaseCheck() {}

  /** Returns an error for a release before {@code minRelease}, which {@code reason} requires. */
  public static Optional<String> findError(Path libDirectory, String minRelease, String reason)
      throws IOException {
    return findVersion(libDirectory)
        .filter(version -> compareVersions(version, minRelease) < 0)
        .map(version ->
            "%s holds release %s, but %s release %s or later"
                .formatted(libDirectory, version, reason, minRelease));
  }

  /** Returns an error if the release cannot run beside one of {@code runningVersions}. */
  public static Optional<String> findPeerError(Path libDirectory, Set<String> runningVersions)
      throws IOException {
    // A release that already runs is allowed, so that a refused node can return to it.
    return findVersion(libDirectory)
        .filter(version -> !runningVersions.contains(version))
        .flatMap(version ->
            runningVersions.stream()
                .filter(running -> !canRunTogether(version, running))
                .findFirst()
                .map(running ->
                    "%s holds release %s, which cannot run beside release %s: run release %s on every node first"
                        .formatted(
                            libDirectory, version, running, Release.OLDEST_COMPATIBLE.version())));
  }

  /**
   * Returns an error if the release cannot read the data directories of {@code nodes}. It asks no
   * controller, because a node starts without one.
   */
  static Optional<String> findFormatError(Path libDirectory, List<NodeConfig> nodes)
      throws IOException {
    if (!Files.isDirectory(libDirectory)) {
      return Optional.empty();
    }
    int level =
        nodes.stream().mapToInt(ReleaseCheck::readPreparedLevel).max().orElse(FeatureLevel.INITIAL);
    return level == FeatureLevel.INITIAL
        ? Optional.empty()
        : findError(
            libDirectory,
            Release.getMinVersion(level),
            "since 'upgrade finalize' the data directories need");
  }

  private static int readPreparedLevel(NodeConfig node) {
    try {
      return Files.isDirectory(node.dataDirectory())
          ? FormatVersion.toFeatureLevel(
              DataDirectory.readFormatVersion(new FileSystemDisk(node.dataDirectory())))
          : FeatureLevel.INITIAL;
    } catch (IOException e) {
      // A damaged directory says nothing of the feature level, and its node reports the damage.
      return FeatureLevel.INITIAL;
    }
  }

  private static boolean canRunTogether(String firstVersion, String secondVersion) {
    String oldest = Release.OLDEST_COMPATIBLE.version();
    return compareVersions(firstVersion, oldest) * compareVersions(secondVersion, oldest) >= 0;
  }

  private static int compareVersions(String first, String second) {
    return Integer.signum(Version.parse(first).compareTo(Version.parse(second)));
  }

  private static Optional<String> findVersion(Path libDirectory) throws IOException {
    try (Stream<Path> files = Files.list(libDirectory)) {
      return files
          .map(file -> CLI_JAR.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(matcher -> matcher.group(1))
          .min(ReleaseCheck::compareVersions);
    }
  }
}
