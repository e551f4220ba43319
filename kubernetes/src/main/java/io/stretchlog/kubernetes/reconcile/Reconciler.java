package io.stretchlog.kubernetes.reconcile;

import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.dsl.base.PatchContext;
import io.fabric8.kubernetes.client.dsl.base.PatchType;
import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.kubernetes.resource.Claims;
import io.stretchlog.kubernetes.resource.Deadlines;
import io.stretchlog.kubernetes.resource.Evictions;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.kubernetes.resource.RegionAdminClient;
import io.stretchlog.kubernetes.resource.RegionSpec;
import io.stretchlog.kubernetes.resource.RegionStatus;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.kubernetes.resource.StretchlogRegion;
import io.stretchlog.metadata.config.ConfigException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a region towards its resource, one pass at a time. Each pass starts from what the API
 * server and the controller report, so another replica can take over at any point. Not thread-safe.
 */
public final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private final KubernetesClient client;
  private final AdminClient controller;
  private final RegionAdminClient regionClient;
  private final Workloads workloads;
  private final ProgressRecorder progressRecorder;
  private final StopPlanner stopPlanner = new StopPlanner();

  /** {@code client} must default to the region's namespace. */
  public Reconciler(KubernetesClient client, AdminClient controller, String region) {
    this.client = client;
    this.controller = controller;
    regionClient = new RegionAdminClient(controller, region);
    workloads = new Workloads(client);
    progressRecorder = new ProgressRecorder(client);
  }

  /** Runs one pass, and returns whether the region has reached its desired state. */
  public boolean reconcileRegion() {
    StretchlogRegion resource =
        client.resources(StretchlogRegion.class).withName(StretchlogRegion.NAME).get();
    return resource == null || new Pass(resource).runPass();
  }

  private interface RemoteCall {
    void execute() throws IOException;
  }

  /** The observations and results of one pass. */
  private final class Pass {
    private final StretchlogRegion resource;
    private final RegionSpec spec;
    private final Conditions conditions;
    private final List<NodePod> pods = workloads.listPods();
    private final Map<Integer, String> stopReasons = new TreeMap<>();
    private final Set<Integer> repairNodeIds = new HashSet<>();
    private final Map<Role, StatefulSet> statefulSets = new EnumMap<>(Role.class);
    private final List<String> failures = new ArrayList<>();
    private final List<String> outages = new ArrayList<>();
    private @Nullable ClusterStatus status;

    Pass(StretchlogRegion resource) {
      this.resource = resource;
      spec = resource.getSpec();
      conditions =
          new Conditions(
              resource.getStatus() == null ? List.of() : resource.getStatus().conditions(),
              resource.getMetadata().getGeneration());
    }

    boolean runPass() {
      pods.stream()
          .filter(pod -> pod.isReady() && !pod.isTerminating() && !pod.restartState().wasReady())
          .forEach(pod ->
              executeCall(
                  "annotate ready pod " + pod.getName(), () -> workloads.recordReadiness(pod)));
      readControllerStatus();
      try {
        applySpec();
      } catch (ConfigException e) {
        conditions.addCondition("Valid", "InvalidSpec", List.of(String.valueOf(e.getMessage())));
      }
      // Permits are served even if the spec is invalid, because an open one blocks the other
      // regions.
      Map<String, PersistentVolumeClaim> deletedClaims = workloads.listDeletedClaims();
      for (NodePod pod : pods) {
        PersistentVolumeClaim claim = deletedClaims.get(Role.formatClaimName(pod.getName()));
        // An unscheduled pod is already the replacement, and does not keep the claim.
        if (claim != null && pod.isScheduled()) {
          stopReasons.put(
              pod.nodeId(),
              Claims.awaitsGatedWipe(claim)
                  ? PermitReasons.DISK_REPLACEMENT
                  : PermitReasons.FORCED_DISK_REPLACEMENT);
        }
      }
      stopPlanner
          .planActions(spec.region(), pods, stopReasons, repairNodeIds, status, System.nanoTime())
          .forEach(this::executeAction);
      recordProgress();
      statefulSets.forEach(this::collectOutages);
      conditions.addCondition("Available", "NodesUnavailable", outages);
      conditions.addCondition("PermitsReleased", "PermitsOpen", describePermits());
      conditions.addCondition("Reconciled", "RequestFailed", failures);
      return writeStatus();
    }

    private void readControllerStatus() {
      try {
        ClusterStatus response = Deadlines.callWithTimeout(STATUS_TIMEOUT, regionClient::getStatus);
        if (response.isStale()) {
          outages.add("this region's controller cannot reach a majority of the controllers");
        } else {
          status = response;
        }
      } catch (IOException e) {
        outages.add("this region's controller gave no status: " + e.getMessage());
      }
    }

    private void recordProgress() {
      try {
        progressRecorder.recordProgress(workloads.listClaims(), status);
      } catch (KubernetesClientException e) {
        failures.add("cannot record the progress of the disks: " + describeFailure(e));
      }
    }

    private void applySpec() {
      Map<Role, StatefulSet> current = workloads.readStatefulSets();
      statefulSets.putAll(current);
      pods.stream().filter(this::hasRecovered).forEach(this::recordRevision);
      Manifests manifests = new Manifests(resource);
      current.forEach((role, statefulSet) -> {
        int firstId = statefulSet.getSpec().getOrdinals().getStart();
        if (firstId != manifests.getFirstId(role)) {
          throw new ConfigException(
              "the first "
                  + role.getLabel()
                  + " id cannot change from "
                  + firstId
                  + " to "
                  + manifests.getFirstId(role));
        }
      });
      conditions.addCondition("Valid", "", List.of());
      try {
        Optional<String> bootstrapWait =
            Bootstrap.advanceBootstrap(
                client, resource, manifests, current.containsKey(Role.CONTROLLER));
        conditions.addCondition(
            "Initialized", "AwaitingBootstrap", bootstrapWait.stream().toList());
        if (bootstrapWait.isEmpty()) {
          applyStatefulSets(manifests, current);
          expandVolumes();
        }
      } catch (KubernetesClientException e) {
        conditions.addCondition("Applied", "RequestFailed", List.of(describeFailure(e)));
      }
    }

    private boolean hasRecovered(NodePod pod) {
      return status != null
          && isServing(pod.nodeId())
          && status.permits().stream()
              .noneMatch(permit -> permit.nodeId() == pod.nodeId() && permit.state().isActive());
    }

    private void recordRevision(NodePod pod) {
      StatefulSet statefulSet = statefulSets.get(pod.role());
      RevisionHistory recorded = RevisionHistory.parseAnnotation(statefulSet, pod.nodeId());
      RevisionHistory updated = recorded.addRevision(pod.revision());
      if (pod.isManagedBy(statefulSet) && !updated.equals(recorded)) {
        executeCall(
            "record the revision of pod " + pod.getName(),
            () -> workloads.recordHistory(pod, updated));
      }
    }

    private void applyStatefulSets(Manifests manifests, Map<Role, StatefulSet> current) {
      pods.stream()
          .filter(pod -> pod.ownerUid() != null && !pod.isManagedBy(current.get(pod.role())))
          .forEach(pod ->
              executeCall(
                  "release pod " + pod.getName() + " from its deleted StatefulSet",
                  () -> workloads.releasePod(pod)));
      StatefulSet brokers = current.get(Role.BROKER);
      ScalePlan plan =
          ScalePlan.computePlan(
              spec.region(),
              spec.brokers(),
              brokers == null ? 0 : brokers.getSpec().getReplicas(),
              pods,
              status);
      plan.recommissionIds()
          .forEach(id ->
              executeCall("recommission broker " + id, () -> controller.recommissionBroker(id)));
      plan.decommissionIds()
          .forEach(id ->
              executeCall("decommission broker " + id, () -> controller.decommissionBroker(id)));
      List<String> scaleWaits = new ArrayList<>(plan.waits());
      List<String> rolloutWaits = new ArrayList<>();
      for (Role role : Role.values()) {
        int firstId = manifests.getFirstId(role);
        int replicaCount = role == Role.BROKER ? plan.replicaCount() : 1;
        StatefulSet desired = manifests.buildStatefulSet(role, replicaCount, current.get(role));
        Optional<String> revision = workloads.applyStatefulSet(role, desired, current.get(role));
        statefulSets.put(role, desired);
        if (revision.isEmpty()) {
          rolloutWaits.add(
              "StatefulSet " + role.getStatefulSetName() + " has not observed its new spec");
          continue;
        }
        for (NodePod pod : pods.stream().filter(candidate -> candidate.role() == role).toList()) {
          if (pod.nodeId() >= firstId + replicaCount) {
            stopReasons.put(pod.nodeId(), PermitReasons.SCALE_DOWN);
            scaleWaits.add("pod " + pod.getName() + " has not stopped");
          } else if (!pod.revision().equals(revision.get())) {
            stopReasons.put(pod.nodeId(), PermitReasons.ROLLOUT);
            if (RevisionHistory.parseAnnotation(current.get(role), pod.nodeId())
                .isRepair(pod.revision(), revision.get())) {
              repairNodeIds.add(pod.nodeId());
            }
            rolloutWaits.add(
                "pod "
                    + pod.getName()
                    + (pod.awaitsRestart(status)
                        ? " is restarting on an old revision"
                        : " runs an old revision"));
          }
        }
      }
      conditions.addCondition("Scaled", "ScalingDown", scaleWaits);
      conditions.addCondition("UpToDate", "RollingOut", rolloutWaits);
    }

    /**
     * Skips the claims of removed brokers, because a file system grows only while it is mounted.
     */
    private void expandVolumes() {
      List<PersistentVolumeClaim> allClaims = workloads.listClaims();
      List<String> waits = new ArrayList<>();
      for (Role role : Role.values()) {
        String storageSize = spec.getPodOptions(role).storageSize();
        List<PersistentVolumeClaim> claims =
            allClaims.stream().filter(claim -> hasPod(claim, role)).toList();
        claims.stream()
            .filter(claim -> VolumeExpansion.needsLargerRequest(claim, storageSize))
            .forEach(claim ->
                executeCall(
                    "expand volume claim " + claim.getMetadata().getName(),
                    () -> workloads.expandClaim(claim, storageSize)));
        waits.addAll(VolumeExpansion.describeWaits(claims, storageSize));
      }
      conditions.addCondition("VolumesExpanded", "Expanding", waits);
    }

    private boolean hasPod(PersistentVolumeClaim claim, Role role) {
      return pods.stream()
          .filter(pod -> pod.role() == role)
          .anyMatch(
              pod -> Role.formatClaimName(pod.getName()).equals(claim.getMetadata().getName()));
    }

    private void collectOutages(Role role, StatefulSet statefulSet) {
      int firstId = statefulSet.getSpec().getOrdinals().getStart();
      IntStream.range(firstId, firstId + statefulSet.getSpec().getReplicas())
          .filter(id -> !isServing(id))
          .forEach(id -> outages.add("pod " + role.formatPodName(id) + " is not serving"));
    }

    private boolean isServing(int nodeId) {
      return pods.stream()
          .anyMatch(pod ->
              pod.nodeId() == nodeId
                  && pod.isReady()
                  && !pod.isTerminating()
                  && (status == null
                      || pod.findNode(status)
                          .filter(node -> node.isUp() && node.region().equals(spec.region()))
                          .isPresent()));
    }

    private void executeAction(StopPlanner.Action action) {
      switch (action) {
        case StopPlanner.RequestPermit(var request) ->
            executeCall(
                "request a permit for node " + request.nodeId(),
                () -> regionClient.requestPermit(request));
        case StopPlanner.RenewLease(long permitId) ->
            executeCall(
                "renew the lease of permit " + permitId, () -> controller.getPermit(permitId));
        case StopPlanner.WithdrawPermit(long permitId) ->
            executeCall("withdraw permit " + permitId, () -> controller.withdrawPermit(permitId));
        case StopPlanner.DeleteStoppedPod(NodePod pod) ->
            executeCall(
                "delete stopped pod " + pod.getName(), () -> workloads.deletePod(pod, false));
        case StopPlanner.ConfirmAndDelete(long permitId, NodePod pod) ->
            executeCall(
                "delete pod " + pod.getName() + " under permit " + permitId,
                () -> {
                  // The webhook confirms too, but the reconciler must be safe without it.
                  boolean isHung = controller.confirmPermit(permitId).isExempt();
                  workloads.deletePod(pod, isHung || pod.isTerminating());
                });
        case StopPlanner.ConfirmAndEvict(long permitId, NodePod pod) ->
            executeCall(
                "evict pod " + pod.getName() + " under permit " + permitId,
                () -> {
                  controller.confirmPermit(permitId);
                  new Evictions(client).evictPod(pod);
                });
        case StopPlanner.ConfirmPermit(long permitId) ->
            executeCall("confirm permit " + permitId, () -> controller.confirmPermit(permitId));
        case StopPlanner.KillPod(NodePod pod) ->
            executeCall("kill pod " + pod.getName(), () -> workloads.deletePod(pod, true));
      }
    }

    private void executeCall(String description, RemoteCall call) {
      try {
        call.execute();
        LOG.info("Done: {}", description);
      } catch (IOException | KubernetesClientException e) {
        failures.add("cannot " + description + ": " + describeFailure(e));
      }
    }

    private List<String> describePermits() {
      Stream<PermitInfo> permits = status == null ? Stream.empty() : status.permits().stream();
      return permits
          .filter(permit -> permit.region().equals(spec.region()))
          .map(permit ->
              "permit %d of node %d (%s) is %s%s"
                  .formatted(
                      permit.permitId(),
                      permit.nodeId(),
                      permit.reason(),
                      permit.state(),
                      permit.blockers().isEmpty() ? "" : ": " + permit.describeBlockers()))
          .toList();
    }

    private boolean writeStatus() {
      List<NodePod> brokers = pods.stream().filter(pod -> pod.role() == Role.BROKER).toList();
      RegionStatus updated =
          new RegionStatus(
              resource.getMetadata().getGeneration(),
              brokers.size(),
              (int) brokers.stream().filter(pod -> isServing(pod.nodeId())).count(),
              conditions.finishConditions());
      if (!updated.equals(resource.getStatus())) {
        client
            .resources(StretchlogRegion.class)
            .withName(StretchlogRegion.NAME)
            .subresource("status")
            .patch(
                PatchContext.of(PatchType.JSON_MERGE),
                client.getKubernetesSerialization().asJson(Map.of("status", updated)));
      }
      return updated.conditions().getLast().getStatus().equals("True");
    }
  }

  private static String describeFailure(Exception error) {
    return error instanceof KubernetesClientException e && e.getStatus() != null
        ? e.getStatus().getMessage()
        : String.valueOf(error.getMessage());
  }
}
