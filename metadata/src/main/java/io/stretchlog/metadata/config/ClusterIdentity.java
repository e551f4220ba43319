package io.stretchlog.metadata.config;

import io.stretchlog.transport.Release;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values that {@code stretchlog init} fixes once.
 *
 * @param initialRelease the release that created the cluster, and whose security defaults it keeps;
 *     null for 0.1.0
 * @param controllerDiskIds only in a cluster that 0.1.0 created: by controller id, the disks of the
 *     controller group's first configuration, which its log does not record
 */
public record ClusterIdentity(
    String clusterId,
    @Nullable String initialRelease,
    @Nullable Map<Integer, Long> controllerDiskIds) {
  private static final Pattern CLUSTER_ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");

  public ClusterIdentity {
    if (!CLUSTER_ID.matcher(clusterId).matches()) {
      throw new ConfigException(
          "/cluster_id", "'" + clusterId + "' is not 1 to 64 letters, digits, '-' or '_'");
    }
    if (controllerDiskIds != null) {
      controllerDiskIds = Collections.unmodifiableMap(new TreeMap<>(controllerDiskIds));
    } else if (initialRelease == null) {
      throw new ConfigException(
          "the section has neither initial_release nor controller_disk_ids: restore it as"
              + " 'stretchlog init' wrote it");
    }
  }

  public static ClusterIdentity generate() {
    return new ClusterIdentity(UUID.randomUUID().toString(), Release.CURRENT.version(), null);
  }

  /** Returns 0, which is no disk's id, if the identity lists no disks. */
  public long getControllerDiskId(int controllerId) {
    if (controllerDiskIds == null) {
      return 0;
    }
    Long diskId = controllerDiskIds.get(controllerId);
    if (diskId == null) {
      throw new ConfigException(
          "identity.controller_disk_ids has no entry for controller " + controllerId);
    }
    return diskId;
  }
}
