package io.stretchlog.kubernetes.reconcile;

import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.ContainerBuilder;
import io.fabric8.kubernetes.api.model.ContainerPort;
import io.fabric8.kubernetes.api.model.ContainerPortBuilder;
import io.fabric8.kubernetes.api.model.EnvVar;
import io.fabric8.kubernetes.api.model.EnvVarBuilder;
import io.fabric8.kubernetes.api.model.ObjectMeta;
import io.fabric8.kubernetes.api.model.ObjectMetaBuilder;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaimBuilder;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodBuilder;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.PodSpecBuilder;
import io.fabric8.kubernetes.api.model.Probe;
import io.fabric8.kubernetes.api.model.ProbeBuilder;
import io.fabric8.kubernetes.api.model.Quantity;
import io.fabric8.kubernetes.api.model.Volume;
import io.fabric8.kubernetes.api.model.VolumeBuilder;
import io.fabric8.kubernetes.api.model.VolumeMount;
import io.fabric8.kubernetes.api.model.VolumeMountBuilder;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.api.model.apps.StatefulSetBuilder;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.RegionSpec;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.kubernetes.resource.StretchlogRegion;
import io.stretchlog.metadata.DiskProgress;
import io.stretchlog.metadata.config.ConfigException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds the Kubernetes objects of a region from its resource. */
final class Manifests {
  static final String INIT_POD_NAME = "stretchlog-init";

  /** The image's user. */
  private static final long USER_ID = 10001;

  private static final String PROGRESS_VOLUME = "progress";
  private static final String PROGRESS_DIRECTORY = "/etc/stretchlog/progress";

  /**
   * A node refuses SIGTERM while the gate is blocked. {@link TerminationPlanner} ends a hung one.
   */
  private static final long TERMINATION_GRACE_SECONDS = Duration.ofDays(365).toSeconds();

  private static final int PROBE_PERIOD_SECONDS = 2;

  private record SecretMount(String volumeName, String secretName, String directory) {}

  private final StretchlogRegion resource;
  private final RegionSpec spec;
  private final NodeConfigs configs;

  /** Throws {@link ConfigException} if the resource is invalid. */
  Manifests(StretchlogRegion resource) {
    this.resource = resource;
    spec = resource.getSpec();
    configs = new NodeConfigs(spec);
  }

  int getFirstId(Role role) {
    return role == Role.BROKER ? spec.brokers().firstId() : configs.getController().id();
  }

  /**
   * The strategy {@code OnDelete} leaves every restart to the reconciler, and so to permits. The
   * claim template is immutable, so it keeps the size that it has in {@code current}.
   */
  StatefulSet buildStatefulSet(Role role, int replicaCount, @Nullable StatefulSet current) {
    PersistentVolumeClaim template = buildClaim(role, Role.DATA_VOLUME);
    if (current != null) {
      template
          .getSpec()
          .setResources(
              current.getSpec().getVolumeClaimTemplates().getFirst().getSpec().getResources());
    }
    Map<String, String> labels = createLabels(role.getLabel());
    return new StatefulSetBuilder()
        .withMetadata(buildOwnedMetadata(role.getStatefulSetName(), labels))
        .withNewSpec()
        .withReplicas(replicaCount)
        .withNewOrdinals(getFirstId(role))
        .withServiceName("stretchlog")
        .withPodManagementPolicy("Parallel")
        .withNewUpdateStrategy()
        .withType("OnDelete")
        .endUpdateStrategy()
        .withNewSelector()
        .withMatchLabels(labels)
        .endSelector()
        .withNewTemplate()
        .withNewMetadata()
        .withLabels(labels)
        .withAnnotations(spec.getPodOptions(role).annotations())
        .endMetadata()
        .withSpec(buildPodSpec(role, buildServerContainer(role)))
        .endTemplate()
        .withVolumeClaimTemplates(template)
        .endSpec()
        .build();
  }

  /**
   * Returns the claim that the controller's StatefulSet will adopt. It has no owner, so it outlives
   * the resource.
   */
  PersistentVolumeClaim buildControllerClaim() {
    return buildClaim(Role.CONTROLLER, getControllerClaimName());
  }

  /** Returns the pod that formats the controller's disk. */
  Pod buildInitPod() {
    Container container =
        createContainerBuilder(Role.CONTROLLER)
            .withArgs(
                "init",
                "--config",
                NodeConfigs.CONFIG_FILE,
                "--controller-id",
                Integer.toString(getFirstId(Role.CONTROLLER)))
            .build();
    return new PodBuilder()
        .withMetadata(buildOwnedMetadata(INIT_POD_NAME, createLabels("init")))
        .withNewSpecLike(buildPodSpec(Role.CONTROLLER, container))
        .withRestartPolicy("OnFailure")
        .addNewVolume()
        .withName(Role.DATA_VOLUME)
        .withNewPersistentVolumeClaim(getControllerClaimName(), false)
        .endVolume()
        .endSpec()
        .build();
  }

  private String getControllerClaimName() {
    return Role.formatClaimName(Role.CONTROLLER.formatPodName(getFirstId(Role.CONTROLLER)));
  }

  static Map<String, String> createLabels(String component) {
    return new TreeMap<>(
        Map.of("app.kubernetes.io/name", "stretchlog", "app.kubernetes.io/component", component));
  }

  private ObjectMeta buildOwnedMetadata(String name, Map<String, String> labels) {
    return new ObjectMetaBuilder()
        .withName(name)
        .withLabels(labels)
        .addNewOwnerReference()
        .withApiVersion(resource.getApiVersion())
        .withKind(resource.getKind())
        .withName(resource.getMetadata().getName())
        .withUid(resource.getMetadata().getUid())
        .withController(true)
        .endOwnerReference()
        .build();
  }

  private PersistentVolumeClaim buildClaim(Role role, String name) {
    RegionSpec.PodOptions options = spec.getPodOptions(role);
    return new PersistentVolumeClaimBuilder()
        .withNewMetadata()
        .withName(name)
        .withLabels(createLabels(role.getLabel()))
        .endMetadata()
        .withNewSpec()
        .withAccessModes("ReadWriteOnce")
        .withStorageClassName(options.storageClassName())
        .withNewResources()
        .addToRequests("storage", new Quantity(options.storageSize()))
        .endResources()
        .endSpec()
        .build();
  }

  private PodSpec buildPodSpec(Role role, Container container) {
    RegionSpec.PodOptions options = spec.getPodOptions(role);
    List<Volume> volumes = new ArrayList<>();
    volumes.add(new VolumeBuilder().withName("run").withNewEmptyDir().endEmptyDir().build());
    // Optional, so that a pod starts without the operator.
    volumes.add(
        new VolumeBuilder()
            .withName(PROGRESS_VOLUME)
            .withNewConfigMap()
            .withName(ProgressRecorder.CONFIG_MAP_NAME)
            .withOptional(true)
            .endConfigMap()
            .build());
    for (SecretMount mount : listSecretMounts(role)) {
      volumes.add(
          new VolumeBuilder()
              .withName(mount.volumeName())
              .withNewSecret()
              .withSecretName(mount.secretName())
              .withDefaultMode(0440)
              .endSecret()
              .build());
    }
    return new PodSpecBuilder()
        .withContainers(container)
        .withVolumes(volumes)
        .withImagePullSecrets(spec.imagePullSecrets())
        .withAutomountServiceAccountToken(false)
        .withEnableServiceLinks(false)
        .withTerminationGracePeriodSeconds(TERMINATION_GRACE_SECONDS)
        .withNodeSelector(options.nodeSelector())
        .withTolerations(options.tolerations())
        .withAffinity(options.affinity())
        .withPriorityClassName(options.priorityClassName())
        .withNewSecurityContext()
        .withRunAsNonRoot(true)
        .withRunAsUser(USER_ID)
        .withFsGroup(USER_ID)
        .withFsGroupChangePolicy("OnRootMismatch")
        .withNewSeccompProfile()
        .withType("RuntimeDefault")
        .endSeccompProfile()
        .endSecurityContext()
        .build();
  }

  /**
   * All probes are local to the process. Liveness restarts only a hung node, which needs no permit.
   */
  private Container buildServerContainer(Role role) {
    List<ContainerPort> ports =
        role == Role.BROKER
            ? List.of(
                buildPort("client", NodeConfigs.BROKER_CLIENT_PORT),
                buildPort("peer", NodeConfigs.BROKER_PEER_PORT),
                buildPort("http", NodeConfigs.BROKER_HTTP_PORT))
            : List.of(
                buildPort("admin", configs.getController().adminPort()),
                buildPort("peer", configs.getController().peerPort()));
    return createContainerBuilder(role)
        .withArgs("run", role.getLabel(), "--config", NodeConfigs.CONFIG_FILE, "--id", "$(NODE_ID)")
        .withPorts(ports)
        .withStartupProbe(buildHealthProbe(role, Duration.ofMinutes(30)))
        .withLivenessProbe(buildHealthProbe(role, Duration.ofMinutes(1)))
        .withReadinessProbe(buildProbe(role, "/readyz", Duration.ofSeconds(6)))
        .build();
  }

  /**
   * The configuration is part of the pod, so a change makes a new revision and cannot reach a
   * running pod.
   */
  private ContainerBuilder createContainerBuilder(Role role) {
    RegionSpec.PodOptions options = spec.getPodOptions(role);
    List<VolumeMount> mounts = new ArrayList<>();
    mounts.add(
        new VolumeMountBuilder()
            .withName(Role.DATA_VOLUME)
            .withMountPath(NodeConfigs.VOLUME_DIRECTORY)
            .build());
    mounts.add(
        new VolumeMountBuilder()
            .withName("run")
            .withMountPath(NodeConfigs.CONFIG_DIRECTORY)
            .build());
    mounts.add(
        new VolumeMountBuilder()
            .withName(PROGRESS_VOLUME)
            .withMountPath(PROGRESS_DIRECTORY)
            .build());
    for (SecretMount mount : listSecretMounts(role)) {
      mounts.add(
          new VolumeMountBuilder()
              .withName(mount.volumeName())
              .withMountPath(mount.directory())
              .withReadOnly(true)
              .build());
    }
    return new ContainerBuilder()
        .withName(NodePod.CONTAINER_NAME)
        .withImage(spec.image())
        .withEnv(
            buildFieldVariable("POD_NAME", "metadata.name"),
            buildFieldVariable("POD_IP", "status.podIP"),
            buildFieldVariable("NODE_ID", "metadata.labels['apps.kubernetes.io/pod-index']"),
            new EnvVar(DiskProgress.FILE_VARIABLE, PROGRESS_DIRECTORY + "/$(NODE_ID)", null),
            new EnvVar(DiskProgress.READ_ONLY_VARIABLE, "true", null),
            new EnvVar("STRETCHLOG_LOG_FORMAT", "json", null),
            // Netty unpacks its native library into the temporary directory, and the root file
            // system is read-only.
            new EnvVar(
                "STRETCHLOG_JVM_OPTIONS",
                ("-Djava.io.tmpdir=" + NodeConfigs.CONFIG_DIRECTORY + " " + options.jvmOptions())
                    .strip(),
                null),
            new EnvVar("STRETCHLOG_CONFIG_FILE", NodeConfigs.CONFIG_FILE, null),
            new EnvVar("STRETCHLOG_CONFIG", configs.formatConfig(role), null))
        .withVolumeMounts(mounts)
        .withResources(options.resources())
        .withTerminationMessagePolicy("FallbackToLogsOnError")
        .withNewSecurityContext()
        .withAllowPrivilegeEscalation(false)
        .withReadOnlyRootFilesystem(true)
        .withNewCapabilities()
        .withDrop("ALL")
        .endCapabilities()
        .endSecurityContext();
  }

  private List<SecretMount> listSecretMounts(Role role) {
    List<SecretMount> mounts = new ArrayList<>();
    RegionSpec.Secrets secrets = spec.secrets();
    if (configs.hasPeerTls()) {
      mounts.add(new SecretMount("peer-tls", secrets.peerTls(), NodeConfigs.PEER_TLS_DIRECTORY));
    }
    if (role == Role.CONTROLLER && configs.hasAdminToken()) {
      mounts.add(
          new SecretMount("admin-token", secrets.adminToken(), NodeConfigs.ADMIN_TOKEN_DIRECTORY));
    }
    if (role == Role.BROKER && secrets.clientSecurity() != null) {
      mounts.add(
          new SecretMount(
              "client-security", secrets.clientSecurity(), NodeConfigs.CLIENT_SECURITY_DIRECTORY));
    }
    if (role == Role.BROKER && secrets.remoteStorage() != null) {
      mounts.add(
          new SecretMount(
              "remote-storage", secrets.remoteStorage(), NodeConfigs.REMOTE_STORAGE_DIRECTORY));
    }
    return mounts;
  }

  /** A process that fails this probe hangs, so the pod's grace period must not apply. */
  private Probe buildHealthProbe(Role role, Duration failureDuration) {
    return buildProbe(role, "/healthz", failureDuration)
        .edit()
        .withTerminationGracePeriodSeconds(NodePod.KILL_GRACE_PERIOD_SECONDS)
        .build();
  }

  private Probe buildProbe(Role role, String path, Duration failureDuration) {
    return new ProbeBuilder()
        .withNewHttpGet()
        .withNewPort(role == Role.BROKER ? "http" : "admin")
        .withScheme(role == Role.CONTROLLER && configs.hasAdminTls() ? "HTTPS" : null)
        .withPath(path)
        .endHttpGet()
        .withPeriodSeconds(PROBE_PERIOD_SECONDS)
        .withTimeoutSeconds(PROBE_PERIOD_SECONDS)
        .withFailureThreshold((int) failureDuration.toSeconds() / PROBE_PERIOD_SECONDS)
        .build();
  }

  private static ContainerPort buildPort(String name, int port) {
    return new ContainerPortBuilder()
        .withName(name)
        .withContainerPort(port)
        .withProtocol("TCP")
        .build();
  }

  private static EnvVar buildFieldVariable(String name, String fieldPath) {
    return new EnvVarBuilder()
        .withName(name)
        .withNewValueFrom()
        .withNewFieldRef("v1", fieldPath)
        .endValueFrom()
        .build();
  }
}
