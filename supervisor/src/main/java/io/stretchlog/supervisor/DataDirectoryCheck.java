package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds what a supervisor would destroy, besides one node's data, if it wiped that node's disk. */
public final class DataDirectoryCheck {
  private DataDirectoryCheck() {}

  /**
   * Throws {@link ConfigException} if the node's data directory contains another data directory,
   * the configuration file, or a file that the configuration names.
   */
  public static void requireExclusive(ClusterConfig config, Path configFile, NodeConfig node) {
    Path directory = resolveLinks(node.dataDirectory());
    List<Path> paths = new ArrayList<>(List.of(configFile));
    for (NodeConfig other : config.getNodes()) {
      String region = config.getRegionOf(other.id());
      if (other.host().equals(node.host()) || region.equals(config.getRegionOf(node.id()))) {
        paths.addAll(listSharedPaths(config, other.id(), region));
        if (other.id() != node.id()) {
          paths.add(other.dataDirectory());
        }
      }
    }
    for (Path path : paths) {
      // A link inside the directory would be deleted too, wherever it leads.
      if (path.toAbsolutePath().startsWith(node.dataDirectory())
          || resolveLinks(path).startsWith(directory)) {
        throw new ConfigException(
            "the data_directory "
                + node.dataDirectory()
                + " of node "
                + node.id()
                + " contains "
                + path
                + ", which a replacement of its disk would delete: give the node a directory of its"
                + " own");
      }
    }
  }

  /** Throws {@link ConfigException} if a wipe would fail halfway, for lack of permissions. */
  static void requireDeletable(NodeConfig node) {
    try {
      for (Path path : StateFiles.listContent(node.dataDirectory())) {
        if (!Files.isWritable(path.getParent()) && Files.exists(path)) {
          throw new AccessDeniedException(path.toString());
        }
      }
    } catch (IOException e) {
      throw new ConfigException("cannot empty the data_directory of node " + node.id() + ": " + e);
    }
  }

  private static List<Path> listSharedPaths(ClusterConfig config, int nodeId, String region) {
    List<Path> paths = new ArrayList<>();
    Optional.ofNullable(config.getRegion(region).supervisor())
        .ifPresent(supervisor -> paths.add(supervisor.dataDirectory()));
    Optional.ofNullable(config.getRegion(region).remoteStorage())
        .ifPresent(storage -> paths.add(storage.credentialsFile()));
    config.findAdminTokenFile(region).ifPresent(paths::add);
    config
        .findPeerTls(nodeId)
        .ifPresent(tls ->
            paths.addAll(List.of(tls.certificateFile(), tls.privateKeyFile(), tls.caFile())));
    ClientSecurityConfig security = config.getClientSecurity();
    if (security.bootstrapUser() != null) {
      paths.add(security.bootstrapUser().passwordFile());
    }
    if (security.tls() != null) {
      ClientSecurityConfig.Tls tls = security.tls().resolve(nodeId, region);
      paths.addAll(List.of(tls.certificateFile(), tls.privateKeyFile()));
      Optional.ofNullable(tls.clientCaFile()).ifPresent(paths::add);
    }
    return paths;
  }

  private static Path resolveLinks(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException e) {
      // It does not exist yet, or not on this machine.
      return path.toAbsolutePath().normalize();
    }
  }
}
