package io.stretchlog.kubernetes.resource;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.fabric8.kubernetes.api.model.Affinity;
import io.fabric8.kubernetes.api.model.LocalObjectReference;
import io.fabric8.kubernetes.api.model.ResourceRequirements;
import io.fabric8.kubernetes.api.model.Toleration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The desired state of a region. The schema supplies the defaults.
 *
 * @param clusterConfig the text of the cluster's configuration file, without this region's brokers
 * @param listenAddress the address that nodes bind; may refer to {@code $(POD_IP)}
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record RegionSpec(
    String region,
    String clusterConfig,
    String image,
    @Nullable List<LocalObjectReference> imagePullSecrets,
    String listenAddress,
    Secrets secrets,
    Brokers brokers,
    PodOptions brokerPod,
    PodOptions controllerPod) {

  /** The names of Secrets in the resource's namespace. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Secrets(
      String peerTls,
      String adminToken,
      @Nullable String clientSecurity,
      @Nullable String remoteStorage) {}

  /**
   * The region's brokers, whose ids count up from {@code firstId}.
   *
   * @param host may refer to {@code $(POD_IP)}, {@code $(POD_NAME)} and {@code $(NODE_ID)}, as may
   *     {@code clientHost}
   * @param pinnedClientPort each broker's {@code pinned_client_port}
   * @param proxyCidrs the sources that each broker's {@code proxy_listener} accepts; absent means
   *     no such listener
   */
  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Brokers(
      int count,
      int firstId,
      String host,
      @Nullable String clientHost,
      @Nullable Integer pinnedClientPort,
      @Nullable List<String> proxyCidrs) {}

  /** The settings of all pods of one role. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  public record PodOptions(
      String storageSize,
      @Nullable String storageClassName,
      String jvmOptions,
      @Nullable ResourceRequirements resources,
      @Nullable Map<String, String> annotations,
      @Nullable Map<String, String> nodeSelector,
      @Nullable List<Toleration> tolerations,
      @Nullable Affinity affinity,
      @Nullable String priorityClassName) {}

  public PodOptions getPodOptions(Role role) {
    return role == Role.BROKER ? brokerPod : controllerPod;
  }
}
