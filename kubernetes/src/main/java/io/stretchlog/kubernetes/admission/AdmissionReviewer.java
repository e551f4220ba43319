package io.stretchlog.kubernetes.admission;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.client.utils.KubernetesSerialization;
import io.stretchlog.kubernetes.resource.Claims;
import io.stretchlog.kubernetes.resource.Deadlines;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.kubernetes.resource.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * Finds the node that an admission request would stop, and asks the {@link PermitGate}. Every error
 * becomes a refusal. The chart's match conditions repeat the exemptions that must also hold while
 * no webhook replica runs.
 */
public final class AdmissionReviewer {

  private static final KubernetesSerialization SERIALIZATION = new KubernetesSerialization();
  private static final Verdict DRY_RUN =
      Verdict.allowWithWarning(
          "dry run: no Stretchlog permit was requested, and the real request may have to wait for"
              + " one");

  private final String namespace;
  private final ObjectReader reader;
  private final Function<NodePod, Optional<String>> evictionRefusalFinder;
  private final PermitGate gate;
  private final Duration timeout;

  /**
   * Creates a reviewer.
   *
   * @param evictionRefusalFinder returns why the API server would refuse to evict a pod
   * @param timeout must be shorter than the API server's, whose expiry would abort a drain
   */
  public AdmissionReviewer(
      String namespace,
      ObjectReader reader,
      Function<NodePod, Optional<String>> evictionRefusalFinder,
      PermitGate gate,
      Duration timeout) {
    this.namespace = namespace;
    this.reader = reader;
    this.evictionRefusalFinder = evictionRefusalFinder;
    this.gate = gate;
    this.timeout = timeout;
  }

  /** Decides on the {@code request} field of an AdmissionReview. */
  public Verdict reviewRequest(JsonNode request) {
    try {
      return Deadlines.callWithTimeout(timeout, () -> decideRequest(request));
    } catch (IOException e) {
      return Verdict.requireRetry(
          "no permit for " + getObjectName(request) + ": " + e.getMessage());
    }
  }

  /** A collection deletion has no {@code name}. */
  static String getObjectName(JsonNode request) {
    return request.at("/oldObject/metadata/name").asText(request.path("name").asText());
  }

  static String describeOperation(JsonNode request) {
    String subresource = request.path("subResource").asText();
    return request.path("operation").asText()
        + " "
        + request.at("/resource/resource").asText()
        + (subresource.isEmpty() ? "" : "/" + subresource);
  }

  private Verdict decideRequest(JsonNode request) throws IOException, InterruptedException {
    String requestNamespace = request.path("namespace").asText();
    if (!requestNamespace.equals(namespace)) {
      return Verdict.forbidRequest(
          "this webhook serves namespace '" + namespace + "', not '" + requestNamespace + "'");
    }
    String name = getObjectName(request);
    OptionalInt nodeId = Role.parseNodeId(name);
    if (name.isEmpty()) {
      return Verdict.forbidRequest("the admission request names no object");
    } else if (nodeId.isEmpty()) {
      return Verdict.ALLOWED;
    }
    String operation = describeOperation(request);
    return switch (operation) {
      case "CREATE pods/eviction" -> decideEviction(request, name);
      case "DELETE pods" -> decideStop(request, readOldPod(request), PermitReasons.DELETION);
      case "UPDATE pods" -> decideUpdate(request);
      case "DELETE persistentvolumeclaims" -> decideClaimDeletion(request, nodeId.getAsInt());
      default ->
          Verdict.forbidRequest("the webhook does not know the operation '" + operation + "'");
    };
  }

  private Verdict decideEviction(JsonNode request, String podName)
      throws IOException, InterruptedException {
    Pod pod = reader.findObject(Pod.class, podName);
    if (pod == null) {
      return Verdict.ALLOWED;
    }
    // The API server checks these only after the admission, when the permit would be confirmed.
    JsonNode preconditions = request.at("/object/deleteOptions/preconditions");
    JsonNode metadata = SERIALIZATION.convertValue(pod.getMetadata(), JsonNode.class);
    for (String field : List.of("uid", "resourceVersion")) {
      if (preconditions.hasNonNull(field)
          && !preconditions.get(field).equals(metadata.get(field))) {
        return Verdict.reportConflict(
            "the precondition requires %s %s, but pod %s has %s"
                .formatted(field, preconditions.get(field), podName, metadata.get(field)));
      }
    }
    return decideStop(request, pod, PermitReasons.EVICTION);
  }

  private Verdict decideUpdate(JsonNode request) throws IOException, InterruptedException {
    JsonNode oldSpec = request.at("/oldObject/spec");
    JsonNode newSpec = request.at("/object/spec");
    if (!oldSpec.path("activeDeadlineSeconds").equals(newSpec.path("activeDeadlineSeconds"))) {
      return Verdict.forbidRequest(
          "activeDeadlineSeconds would stop the node later, without a permit: delete the pod"
              + " instead");
    }
    if (oldSpec
        .path("containers")
        .findValuesAsText("image")
        .equals(newSpec.path("containers").findValuesAsText("image"))) {
      return Verdict.ALLOWED;
    }
    return decideStop(request, readOldPod(request), PermitReasons.IMAGE_CHANGE);
  }

  private Verdict decideStop(JsonNode request, Pod pod, String reason)
      throws IOException, InterruptedException {
    Optional<NodePod> nodePod = NodePod.convertPod(pod);
    if (nodePod.isEmpty() || nodePod.get().skipsPermit()) {
      return Verdict.ALLOWED;
    }
    // An immediate kill follows its confirmation closely enough; a later one does not.
    long gracePeriodSeconds = request.at("/options/gracePeriodSeconds").asLong();
    if (nodePod.get().isRunning()
        && gracePeriodSeconds > NodePod.KILL_GRACE_PERIOD_SECONDS
        && gracePeriodSeconds < nodePod.get().gracePeriodSeconds()) {
      return Verdict.forbidRequest(
          "gracePeriodSeconds %d could kill the node while it waits for the gate: omit it"
              .formatted(gracePeriodSeconds));
    }
    return isDryRun(request) ? DRY_RUN : admitStop(nodePod.get(), reason);
  }

  private Verdict admitStop(NodePod pod, String reason) throws IOException, InterruptedException {
    if (pod.isTerminating()) {
      return Verdict.ALLOWED;
    }
    String statefulSetName = pod.role().getStatefulSetName();
    if (pod.isRunning()
        && !pod.isManagedBy(reader.findObject(StatefulSet.class, statefulSetName))) {
      // Its permit would never end, and would block all regions.
      return Verdict.requireRetry(
          "StatefulSet "
              + statefulSetName
              + " was deleted, so pod "
              + pod.getName()
              + " would not be replaced");
    }
    PermitGate.Precondition precondition =
        reason.equals(PermitReasons.EVICTION)
            ? () -> requireEvictable(pod)
            : PermitGate.Precondition.NONE;
    if (pod.isScheduled() && !reason.equals(PermitReasons.IMAGE_CHANGE)) {
      var claim =
          reader.findObject(PersistentVolumeClaim.class, Role.formatClaimName(pod.getName()));
      if (claim != null && Claims.awaitsGatedWipe(claim)) {
        return gate.admitDiskDeletion(pod.nodeId(), pod.isRunning(), precondition);
      }
    }
    return gate.admitStop(pod, reason, precondition);
  }

  private void requireEvictable(NodePod pod) throws IOException {
    Optional<String> refusal = evictionRefusalFinder.apply(pod);
    if (refusal.isPresent()) {
      throw new IOException(refusal.get());
    }
  }

  private Verdict decideClaimDeletion(JsonNode request, int nodeId)
      throws IOException, InterruptedException {
    JsonNode metadata = request.at("/oldObject/metadata");
    if (metadata.hasNonNull("deletionTimestamp")
        || metadata
            .path("annotations")
            .path(Claims.SKIP_PERMIT_ANNOTATION)
            .asText()
            .equals("true")) {
      return Verdict.ALLOWED;
    }
    if (isDryRun(request)) {
      return DRY_RUN;
    }
    Pod pod =
        reader.findObject(
            Pod.class, getObjectName(request).replaceFirst("^" + Role.DATA_VOLUME + "-", ""));
    return gate.admitDiskDeletion(
        nodeId,
        pod != null && NodePod.convertPod(pod).filter(NodePod::isRunning).isPresent(),
        PermitGate.Precondition.NONE);
  }

  /** {@code kubectl drain --dry-run=server} sets the flag only inside the Eviction. */
  static boolean isDryRun(JsonNode request) {
    return request.path("dryRun").asBoolean()
        || !request.at("/object/deleteOptions/dryRun").isEmpty();
  }

  private static Pod readOldPod(JsonNode request) {
    return SERIALIZATION.convertValue(request.required("oldObject"), Pod.class);
  }
}
