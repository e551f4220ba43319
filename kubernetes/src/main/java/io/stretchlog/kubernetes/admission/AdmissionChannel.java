package io.stretchlog.kubernetes.admission;

import io.fabric8.kubernetes.api.model.ConfigMap;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.dsl.Resource;
import io.fabric8.kubernetes.client.dsl.base.PatchContext;
import io.fabric8.kubernetes.client.dsl.base.PatchType;
import io.fabric8.kubernetes.client.informers.ResourceEventHandler;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Carries admissions between the operator's replicas through a ConfigMap, because the two webhook
 * calls for one request can reach different replicas. It has one key per pod or volume claim.
 */
public final class AdmissionChannel implements AdmissionTable.Publisher {
  private final KubernetesClient client;
  private final Resource<ConfigMap> configMap;

  public AdmissionChannel(KubernetesClient client, String configMapName) {
    this.client = client;
    configMap = client.configMaps().withName(configMapName);
  }

  @Override
  public void publishAdmission(String objectName, String fingerprint) throws IOException {
    // The nonce makes a repeated admission a change.
    String value = UUID.randomUUID() + " " + fingerprint;
    try {
      configMap.patch(
          PatchContext.of(PatchType.JSON_MERGE),
          client.getKubernetesSerialization().asJson(Map.of("data", Map.of(objectName, value))));
    } catch (KubernetesClientException e) {
      throw new IOException("cannot publish the admission: " + e.getMessage(), e);
    }
  }

  /** Passes on the fingerprints that are published from now on, until the client is closed. */
  public void subscribe(Consumer<String> listener) {
    configMap.inform(
        new ResourceEventHandler<>() {
          @Override
          public void onAdd(ConfigMap added) {}

          @Override
          public void onUpdate(ConfigMap previous, ConfigMap current) {
            current.getData().values().stream()
                .filter(value -> !previous.getData().containsValue(value))
                .forEach(value -> listener.accept(value.substring(value.indexOf(' ') + 1)));
          }

          @Override
          public void onDelete(ConfigMap deleted, boolean isFinalStateUnknown) {}
        });
  }
}
