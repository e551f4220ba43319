package io.stretchlog.deploy;

import io.fabric8.kubernetes.api.model.DeleteOptionsBuilder;
import io.fabric8.kubernetes.api.model.PersistentVolumeBuilder;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.dsl.base.PatchContext;
import io.fabric8.kubernetes.client.dsl.base.PatchType;
import io.fabric8.kubernetes.client.informers.SharedIndexInformer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Does the work of a cluster's kubelets and of its volume provisioner, on one thread. */
final class StandInKubelet implements AutoCloseable {
  /** The pull of this image fails. */
  static final String MISSING_IMAGE = "stretchlog:missing";

  private static final Duration SYNC_INTERVAL = Duration.ofMillis(200);

  private final ControlPlane controlPlane;
  private final KubernetesClient client;
  private final Release release;
  private final Consumer<PodSandbox> beforeStop;
  private final ServiceProxy proxy;
  private final SharedIndexInformer<Pod> pods;
  private final SharedIndexInformer<PersistentVolumeClaim> claims;
  private final Map<String, PodSandbox> sandboxByUid = new ConcurrentHashMap<>();
  private final Set<String> provisionedClaimUids = new HashSet<>();
  private final Thread thread;
  private volatile boolean isClosed;
  private volatile boolean areSignalsDelayed;
  private int nextPodOctet = 64;

  /** {@code beforeStop} runs just before a live process gets its signal. */
  StandInKubelet(ControlPlane controlPlane, Release release, Consumer<PodSandbox> beforeStop) {
    this.controlPlane = controlPlane;
    this.release = release;
    this.beforeStop = beforeStop;
    client = controlPlane.getClient();
    proxy = new ServiceProxy(controlPlane, sandboxByUid.values());
    pods = client.pods().inform();
    claims = client.persistentVolumeClaims().inform();
    thread = Thread.ofPlatform().daemon().start(this::runSyncLoop);
  }

  void registerNode(String name) {
    client
        .resource(
            """
            apiVersion: v1
            kind: Node
            metadata: {name: %1$s, labels: {kubernetes.io/hostname: %1$s}}
            status:
              allocatable: {cpu: "64", memory: 256Gi, pods: "110"}
              conditions: [{type: Ready, status: "True"}]
            """
                .formatted(name))
        .create();
  }

  /** While set, no process gets a signal, as under a kubelet that is slow to see a deletion. */
  void setSignalsDelayed(boolean isDelayed) {
    areSignalsDelayed = isDelayed;
  }

  Collection<PodSandbox> getSandboxes() {
    return sandboxByUid.values();
  }

  @Override
  public void close() throws InterruptedException {
    isClosed = true;
    thread.join(Duration.ofMinutes(1));
    proxy.close();
    client.close();
  }

  private interface Step {
    void execute() throws IOException, InterruptedException;
  }

  private void runSyncLoop() {
    while (!isClosed) {
      claims.getStore().list().forEach(claim -> runStep(() -> provisionVolume(claim)));
      List<Pod> scheduled =
          pods.getStore().list().stream()
              .filter(pod -> pod.getSpec().getNodeName() != null)
              .toList();
      scheduled.forEach(pod -> runStep(() -> syncPod(pod)));
      // A forced deletion removes the pod before its process has ended.
      sandboxByUid.keySet().stream()
          .filter(
              uid -> scheduled.stream().noneMatch(pod -> pod.getMetadata().getUid().equals(uid)))
          .forEach(uid -> {
            if (stopContainer(sandboxByUid.get(uid), 0)) {
              sandboxByUid.remove(uid);
            }
          });
      runStep(proxy::syncServices);
      runStep(() -> Thread.sleep(SYNC_INTERVAL));
    }
  }

  /** Like a kubelet, it retries a failed step at the next sync. */
  private static void runStep(Step step) {
    try {
      step.execute();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!(e instanceof KubernetesClientException failure
          && (failure.getCode() == 404 || failure.getCode() == 409))) {
        System.err.println("stand-in kubelet: " + e);
      }
    }
  }

  private void provisionVolume(PersistentVolumeClaim claim) {
    String uid = claim.getMetadata().getUid();
    if (claim.getSpec().getVolumeName() == null && !provisionedClaimUids.contains(uid)) {
      Path directory = controlPlane.getDirectory().resolve("volumes/" + uid);
      client
          .resource(
              new PersistentVolumeBuilder()
                  .withNewMetadata()
                  .withName("pvc-" + uid)
                  .endMetadata()
                  .withNewSpec()
                  .withAccessModes("ReadWriteOnce")
                  .withStorageClassName(claim.getSpec().getStorageClassName())
                  .withCapacity(claim.getSpec().getResources().getRequests())
                  .withNewHostPath()
                  .withPath(directory.toString())
                  .endHostPath()
                  .withNewClaimRef()
                  .withNamespace(ControlPlane.NAMESPACE)
                  .withName(claim.getMetadata().getName())
                  .withUid(uid)
                  .endClaimRef()
                  .endSpec()
                  .build())
          .create();
      provisionedClaimUids.add(uid);
    }
  }

  private void syncPod(Pod pod) throws IOException, InterruptedException {
    String uid = pod.getMetadata().getUid();
    PodSandbox sandbox =
        sandboxByUid.computeIfAbsent(
            uid,
            unused -> new PodSandbox(controlPlane, pod, controlPlane.getAddress(nextPodOctet++)));
    String image = pod.getSpec().getContainers().getFirst().getImage();
    if (pod.isMarkedForDeletion()) {
      if (stopContainer(sandbox, pod.getMetadata().getDeletionGracePeriodSeconds())) {
        client.raw(
            "/api/v1/namespaces/" + ControlPlane.NAMESPACE + "/pods/" + sandbox.getName(),
            "DELETE",
            new DeleteOptionsBuilder()
                .withGracePeriodSeconds(0L)
                .withNewPreconditions()
                .withUid(uid)
                .endPreconditions()
                .build());
      }
    } else if (sandbox.isAlive() && (sandbox.isStopping || !image.equals(sandbox.image))) {
      stopContainer(sandbox, pod.getSpec().getTerminationGracePeriodSeconds());
    } else if (sandbox.isAlive()) {
      sandbox.isReady = sandbox.isReady || sandbox.probeReadiness();
      reportStatus(sandbox, "Running", "{\"running\":{}}");
    } else {
      sandbox.isReady = false;
      if (image.equals(MISSING_IMAGE)) {
        reportStatus(sandbox, "Pending", "{\"waiting\":{\"reason\":\"ImagePullBackOff\"}}");
      } else if (sandbox.child != null
          && sandbox.child.process().exitValue() == 0
          && !pod.getSpec().getRestartPolicy().equals("Always")) {
        reportStatus(sandbox, "Succeeded", "{\"terminated\":{\"exitCode\":0}}");
      } else if (sandbox.child != null && pod.getSpec().getRestartPolicy().equals("Never")) {
        reportStatus(sandbox, "Failed", "{\"terminated\":{\"exitCode\":1}}");
      } else {
        sandbox.startContainer(
            image.equals(Release.PREVIOUS_IMAGE) ? Release.PREVIOUS : release,
            proxy.getHostsFile());
        sandbox.image = image;
      }
    }
  }

  /** Sends SIGTERM, and SIGKILL after the grace period. Returns whether the process has ended. */
  private boolean stopContainer(PodSandbox sandbox, long gracePeriodSeconds) {
    if (!sandbox.isAlive()) {
      return true;
    }
    if (areSignalsDelayed) {
      return false;
    }
    if (!sandbox.isStopping) {
      sandbox.isStopping = true;
      sandbox.isReady = false;
      beforeStop.accept(sandbox);
      sandbox.sigtermNanos = System.nanoTime();
      sandbox.child.process().destroy();
    } else if (System.nanoTime() - sandbox.sigtermNanos
        > TimeUnit.SECONDS.toNanos(gracePeriodSeconds)) {
      sandbox.child.process().destroyForcibly();
    }
    return false;
  }

  private void reportStatus(PodSandbox sandbox, String phase, String containerState) {
    String patch =
        """
        {"metadata": {"uid": "%s"}, "status": {"phase": "%s", "podIP": "%s", "conditions": [{"type": "Ready", "status": "%s"}],
         "containerStatuses": [{"name": "%s", "image": "%s", "imageID": "", "ready": %s, "restartCount": %d, "state": %s}]}}
        """
            .formatted(
                sandbox.pod.getMetadata().getUid(),
                phase,
                sandbox.address,
                sandbox.isReady ? "True" : "False",
                sandbox.pod.getSpec().getContainers().getFirst().getName(),
                sandbox.image,
                sandbox.isReady,
                Math.max(0, sandbox.restartCount),
                containerState);
    if (!patch.equals(sandbox.reportedStatus)) {
      client
          .pods()
          .withName(sandbox.getName())
          .subresource("status")
          .patch(PatchContext.of(PatchType.JSON_MERGE), patch);
      sandbox.reportedStatus = patch;
    }
  }
}
