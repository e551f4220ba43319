package io.stretchlog.kubernetes.resource;

import io.fabric8.kubernetes.api.model.DeleteOptionsBuilder;
import io.fabric8.kubernetes.api.model.policy.v1.EvictionBuilder;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientException;
import java.util.List;
import java.util.Optional;

/** The Eviction API. The API server checks disruption budgets only after the webhook's review. */
public final class Evictions {
  private final KubernetesClient client;

  /** {@code client} must default to the region's namespace. */
  public Evictions(KubernetesClient client) {
    this.client = client;
  }

  /** Evicts exactly this pod, and never its replacement. */
  public void evictPod(NodePod pod) {
    sendEviction(pod, List.of());
  }

  /** Returns why the API server would refuse to evict {@code pod} now, from a dry run. */
  public Optional<String> findRefusal(NodePod pod) {
    try {
      sendEviction(pod, List.of("All"));
      return Optional.empty();
    } catch (KubernetesClientException e) {
      return Optional.of(
          String.valueOf(e.getStatus() == null ? e.getMessage() : e.getStatus().getMessage()));
    }
  }

  private void sendEviction(NodePod pod, List<String> dryRunStages) {
    client.raw(
        "/api/v1/namespaces/" + client.getNamespace() + "/pods/" + pod.getName() + "/eviction",
        "POST",
        new EvictionBuilder()
            .withNewMetadata()
            .withName(pod.getName())
            .endMetadata()
            .withDeleteOptions(
                new DeleteOptionsBuilder()
                    .withDryRun(dryRunStages)
                    .withNewPreconditions()
                    .withUid(pod.uid())
                    .endPreconditions()
                    .build())
            .build());
  }
}
