package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.disk.FileSystemDisk;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Decides whether the release in a {@code lib} directory is too old for a cluster. */
public final class ReleaseCheck {
  private static final String JAR_PREFIX = "stretchlog-cli-";

  private ReleaseCheck() {}

  /** Returns an error for a release before {@code minRelease}, which {@code reason} requires. */
  public static Optional<String> findError(Path libDirectory, String minRelease, String reason)
      throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(libDirectory, JAR_PREFIX + "*.jar")) {
      for (Path jar : jars) {
        String version = jar.getFileName().toString().replace(JAR_PREFIX, "").replace(".jar", "");
        if (Version.parse(version).compareTo(Version.parse(minRelease)) < 0) {
          return Optional.of(
              "%s holds release %s, but %s release %s or later"
                  .formatted(libDirectory, version, reason, minRelease));
        }
      }
    }
    return Optional.empty();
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
    Optional<String> error =
        findError(
            libDirectory,
            Release.getMinVersion(FeatureLevel.MAX_SUPPORTED),
            "since 'upgrade finalize' the data directories need");
    return error.filter(_ -> nodes.stream().anyMatch(ReleaseCheck::hasRaisedFormat));
  }

  private static boolean hasRaisedFormat(NodeConfig node) {
    try {
      return Files.isDirectory(node.dataDirectory())
          && DataDirectory.readFormatVersion(new FileSystemDisk(node.dataDirectory()))
              == FormatVersion.MAX_SUPPORTED;
    } catch (IOException e) {
      // A damaged directory says nothing of the feature level, and its node reports the damage.
      return false;
    }
  }
}
