package io.stretchlog.metadata.config;

import io.stretchlog.transport.Release;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that {@code stretchlog init} fixes once, and those that {@code stretchlog restore}
 * adds.
 *
 * @param initialRelease the release that created the cluster, and whose security defaults it keeps;
 *     null for 0.1.0
 * @param controllerDiskIds only in a cluster that 0.1.0 created: by controller id, the disks of the
 *     controller group's first configuration, which its log does not record
 * @param instanceIds one for each {@code restore --new-cluster} that has led to this cluster, whose
 *     own is the last; null in an original
 * @param confirmedControllers the hashes of the controllers' addresses at the last {@code restore}.
 *     Unlike addresses, they stay behind when the file is edited for another copy
 */
public record ClusterIdentity(
    String clusterId,
    @Nullable String initialRelease,
    @Nullable Map<Integer, Long> controllerDiskIds,
    @Nullable List<String> instanceIds,
    @Nullable List<Long> confirmedControllers) {
  /** The instance id of a cluster that is not a restored copy. */
  public static final String ORIGINAL_INSTANCE_ID = "";

  private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9_-]{1,64}");

  public ClusterIdentity {
    checkId("/cluster_id", clusterId);
    if (instanceIds != null) {
      instanceIds.forEach(id -> checkId("/instance_ids", id));
    }
    if (controllerDiskIds != null) {
      controllerDiskIds = Collections.unmodifiableMap(new TreeMap<>(controllerDiskIds));
    } else if (initialRelease == null) {
      throw new ConfigException(
          "the section has neither initial_release nor controller_disk_ids: restore it as"
              + " 'stretchlog init' wrote it");
    }
  }

  /** Creates the identity of a cluster that has never been restored. */
  public ClusterIdentity(
      String clusterId,
      @Nullable String initialRelease,
      @Nullable Map<Integer, Long> controllerDiskIds) {
    this(clusterId, initialRelease, controllerDiskIds, null, null);
  }

  private static void checkId(String keyPath, @Nullable String id) {
    if (id == null || !ID_PATTERN.matcher(id).matches()) {
      throw new ConfigException(keyPath, "'" + id + "' is not 1 to 64 letters, digits, '-' or '_'");
    }
  }

  public static ClusterIdentity generate() {
    return new ClusterIdentity(UUID.randomUUID().toString(), Release.CURRENT.version(), null);
  }

  public String getInstanceId() {
    return listLineage().getLast();
  }

  /** Returns the instance ids from the original's to this cluster's. */
  public List<String> listLineage() {
    List<String> lineage = new ArrayList<>(List.of(ORIGINAL_INSTANCE_ID));
    lineage.addAll(Objects.requireNonNullElse(instanceIds, List.of()));
    return lineage;
  }

  /** Returns the cluster id of a peer handshake, which every release compares for equality. */
  public String getPeerClusterId() {
    return getInstanceId().equals(ORIGINAL_INSTANCE_ID)
        ? clusterId
        : clusterId + "/" + getInstanceId();
  }

  /**
   * Returns the identity of a copy. Repeating the call with one {@code instanceId} changes nothing.
   */
  public ClusterIdentity withInstanceId(String instanceId) {
    checkId("", instanceId);
    if (instanceId.equals(getInstanceId())) {
      return this;
    }
    if (listLineage().contains(instanceId)) {
      throw new ConfigException(
          "the instance id '"
              + instanceId
              + "' belongs to a cluster that this one was copied from");
    }
    List<String> ids =
        Stream.concat(listLineage().stream().skip(1), Stream.of(instanceId)).toList();
    return new ClusterIdentity(
        clusterId, initialRelease, controllerDiskIds, ids, confirmedControllers);
  }

  public ClusterIdentity withConfirmedControllers(List<Long> addressHashes) {
    return new ClusterIdentity(
        clusterId, initialRelease, controllerDiskIds, instanceIds, addressHashes);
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
