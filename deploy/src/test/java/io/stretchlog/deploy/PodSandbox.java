package io.stretchlog.deploy;

import io.fabric8.kubernetes.api.model.ConfigMap;
import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.EnvVar;
import io.fabric8.kubernetes.api.model.HTTPGetAction;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.Probe;
import io.fabric8.kubernetes.api.model.Volume;
import io.fabric8.kubernetes.api.model.VolumeMount;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.stretchlog.supervisor.process.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;

/**
 * Runs one pod's container as a process of the release archive, on a loopback address of its own.
 * There is no mount namespace: mount paths are rewritten in the arguments and the environment.
 */
final class PodSandbox {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\$|\\$\\(([A-Z_]+)\\)");

  /** Small heaps and a quick start, for fifteen JVMs on one machine. */
  private static final String JVM_OPTIONS =
      " -Xmx384m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";

  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .sslContext(createProbeContext())
          .build();

  final Pod pod;
  final String address;

  /** Null until the first start. */
  volatile ChildProcess child;

  volatile boolean isStopping;
  volatile boolean isReady;
  String image = "";
  int restartCount = -1;
  long sigtermNanos;
  String reportedStatus = "";

  private final ControlPlane controlPlane;
  private final Path directory;

  PodSandbox(ControlPlane controlPlane, Pod pod, String address) {
    this.controlPlane = controlPlane;
    this.pod = pod;
    this.address = address;
    directory =
        controlPlane.getDirectory().resolve("pods/" + getName() + "-" + pod.getMetadata().getUid());
  }

  String getName() {
    return pod.getMetadata().getName();
  }

  boolean isAlive() {
    return child != null && child.process().isAlive();
  }

  int getPort(String name) {
    return getContainer().getPorts().stream()
        .filter(port -> port.getName().equals(name))
        .findFirst()
        .orElseThrow()
        .getContainerPort();
  }

  /** The kubelet does not verify the certificate of a pod that it probes. */
  private static SSLContext createProbeContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create the TLS context of the probes", e);
    }
  }

  /** Runs the readiness probe, if there is one. */
  boolean probeReadiness() throws InterruptedException {
    Probe probe = getContainer().getReadinessProbe();
    if (probe == null || probe.getHttpGet() == null) {
      return probe == null
          || FreePorts.isListening(address, getPort(probe.getTcpSocket().getPort().getStrVal()));
    }
    HTTPGetAction action = probe.getHttpGet();
    try {
      return fetchStatusCode(
              action.getScheme(),
              action.getPort().getStrVal(),
              action.getPath(),
              Duration.ofSeconds(probe.getTimeoutSeconds()))
          == 200;
    } catch (IOException e) {
      return false;
    }
  }

  int fetchStatusCode(String scheme, String portName, String path, Duration timeout)
      throws IOException, InterruptedException {
    URI uri = URI.create(scheme + "://" + address + ":" + getPort(portName) + path);
    return HTTP.send(
            HttpRequest.newBuilder(uri).timeout(timeout).build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  /**
   * Returns whether the process listens on its first port: a broker's for clients, or the admin
   * API.
   */
  boolean isAcceptingConnections() {
    return isAlive()
        && FreePorts.isListening(address, getContainer().getPorts().getFirst().getContainerPort());
  }

  void startContainer(Release release, Path hostsFile) throws IOException {
    Map<String, String> directoryByMountPath = new HashMap<>();
    Map<String, String> environment = new LinkedHashMap<>();
    for (VolumeMount mount : getContainer().getVolumeMounts()) {
      Volume volume =
          pod.getSpec().getVolumes().stream()
              .filter(candidate -> candidate.getName().equals(mount.getName()))
              .findFirst()
              .orElseThrow();
      Path volumeDirectory = prepareVolume(volume);
      directoryByMountPath.put(mount.getMountPath(), volumeDirectory.toString());
      if (volume.getProjected() != null) {
        environment.put("KUBECONFIG", volumeDirectory.resolve("kubeconfig").toString());
      }
    }
    for (EnvVar variable : getContainer().getEnv()) {
      environment.put(
          variable.getName(),
          variable.getValueFrom() == null
              ? expandText(variable.getValue(), environment, directoryByMountPath)
              : readField(variable.getValueFrom().getFieldRef().getFieldPath()));
    }
    environment.merge(
        "STRETCHLOG_JVM_OPTIONS",
        JVM_OPTIONS + " -Djdk.net.hosts.file=" + hostsFile,
        String::concat);
    List<String> command =
        new ArrayList<>(List.of(release.home().resolve("bin/container-entrypoint").toString()));
    getContainer()
        .getArgs()
        .forEach(argument -> command.add(expandText(argument, environment, directoryByMountPath)));
    isStopping = false;
    isReady = false;
    restartCount++;
    child =
        ChildProcess.start(
            directory,
            controlPlane.getDirectory().resolve("logs/" + getName() + ".log"),
            environment,
            command);
  }

  Path getDataVolumeDirectory() throws IOException {
    return prepareVolume(
        pod.getSpec().getVolumes().stream()
            .filter(volume -> volume.getPersistentVolumeClaim() != null)
            .findFirst()
            .orElseThrow());
  }

  private Container getContainer() {
    return pod.getSpec().getContainers().getFirst();
  }

  private Path prepareVolume(Volume volume) throws IOException {
    KubernetesClient client = controlPlane.getClient();
    if (volume.getPersistentVolumeClaim() != null) {
      String volumeName =
          client
              .persistentVolumeClaims()
              .withName(volume.getPersistentVolumeClaim().getClaimName())
              .require()
              .getSpec()
              .getVolumeName();
      return Files.createDirectories(
          Path.of(
              client
                  .persistentVolumes()
                  .withName(volumeName)
                  .require()
                  .getSpec()
                  .getHostPath()
                  .getPath()));
    }
    Path volumeDirectory = Files.createDirectories(directory.resolve(volume.getName()));
    if (volume.getSecret() != null) {
      for (var entry :
          client
              .secrets()
              .withName(volume.getSecret().getSecretName())
              .require()
              .getData()
              .entrySet()) {
        Files.write(
            volumeDirectory.resolve(entry.getKey()), Base64.getDecoder().decode(entry.getValue()));
      }
    } else if (volume.getConfigMap() != null) {
      ConfigMap configMap = client.configMaps().withName(volume.getConfigMap().getName()).get();
      Map<String, String> data = configMap == null ? Map.of() : configMap.getData();
      for (var entry : data.entrySet()) {
        Files.writeString(volumeDirectory.resolve(entry.getKey()), entry.getValue());
      }
    } else if (volume.getProjected() != null) {
      // A real token of the pod's service account, so the chart's RBAC rules apply.
      String token =
          client
              .serviceAccounts()
              .withName(pod.getSpec().getServiceAccountName())
              .tokenRequest()
              .getStatus()
              .getToken();
      controlPlane.writeKubeconfig(volumeDirectory.resolve("kubeconfig"), token);
    }
    return volumeDirectory;
  }

  private String readField(String fieldPath) {
    return switch (fieldPath) {
      case "metadata.name" -> getName();
      case "status.podIP" -> address;
      default ->
          Objects.requireNonNullElse(
              pod.getMetadata()
                  .getLabels()
                  .get(fieldPath.replaceFirst("metadata\\.labels\\['(.*)']", "$1")),
              "");
    };
  }

  private static String expandText(
      String text, Map<String, String> environment, Map<String, String> directoryByMountPath) {
    String expanded =
        REFERENCE
            .matcher(text)
            .replaceAll(match ->
                Matcher.quoteReplacement(
                    match.group(1) == null
                        ? "$"
                        : environment.getOrDefault(match.group(1), match.group())));
    for (var mount : directoryByMountPath.entrySet()) {
      expanded = expanded.replace(mount.getKey(), mount.getValue());
    }
    return expanded;
  }
}
