package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.Condition;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.storage.StorageClassBuilder;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.stretchlog.admin.AdminClient;
import io.stretchlog.kubernetes.reconcile.Workloads;
import io.stretchlog.kubernetes.resource.StretchlogRegion;
import io.stretchlog.metadata.config.ConfigFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** One Kubernetes cluster, and the steps of docs/kubernetes.md on it. */
record KubernetesRegion(
    String name,
    ControlPlane controlPlane,
    StandInKubelet kubelet,
    Release release,
    Path setupDirectory) {
  static final int CONTROLLER_SERVICE_OCTET = 34;

  private static final int BOOTSTRAP_SERVICE_OCTET = 35;

  /** Creates the Secrets and values. The namespace enforces the strictest Pod Security Standard. */
  void prepareNamespace() throws IOException {
    controlPlane.runKubectl(
        "label namespace stretchlog pod-security.kubernetes.io/enforce=restricted");
    controlPlane
        .getClient()
        .resource(
            new StorageClassBuilder()
                .withNewMetadata()
                .withName("expandable")
                .addToAnnotations("storageclass.kubernetes.io/is-default-class", "true")
                .endMetadata()
                .withProvisioner("stretchlog.io/stand-in")
                .withAllowVolumeExpansion()
                .build())
        .create();
    Path tls = setupDirectory.resolve("tls");
    controlPlane.runKubectl(
        "create secret generic stretchlog-peer-tls --from-file=tls.crt=%1$s/%2$s.crt --from-file=tls.key=%1$s/%2$s.key --from-file=ca.crt=%1$s/ca.crt"
            .formatted(tls, name));
    controlPlane.runKubectl(
        "create secret generic stretchlog-admin-token --from-file=token=%s/%s.token"
            .formatted(tls, name));
    controlPlane.runKubectl(
        "create secret generic stretchlog-client --from-literal=admin-password="
            + ClientLoad.PASSWORD);
    Files.writeString(
        controlPlane.getDirectory().resolve("values.yaml"),
        """
        region: %s
        listenAddress: $(POD_IP)
        brokers: {count: 2}
        secrets: {clientSecurity: stretchlog-client}
        services:
          controller: {spec: {clusterIP: %s}}
          bootstrap: {spec: {clusterIP: %s}}
        """
            .formatted(
                name,
                controlPlane.getAddress(CONTROLLER_SERVICE_OCTET),
                controlPlane.getAddress(BOOTSTRAP_SERVICE_OCTET)));
  }

  void createSchedulerTokenSecret() {
    ChildProcess command =
        release.startCommand(
            setupDirectory,
            "certificates",
            "scheduler-token",
            "--config",
            "cluster.yaml",
            "--region",
            name);
    command.awaitSuccess();
    controlPlane.runKubectl(
        "create secret generic stretchlog-scheduler-token --from-file=token=" + command.logFile());
  }

  /** Installs a chart into the namespace that {@link #prepareNamespace} has prepared. */
  void installChart(Release chartRelease) {
    runHelm(
        chartRelease,
        "install",
        "-f values.yaml --set-file clusterConfig=" + setupDirectory.resolve("cluster.yaml"));
  }

  String upgradeChart(String options) {
    return runHelm(release, "upgrade", "--reuse-values " + options);
  }

  /**
   * Returns the arguments of the load balancer's init container, as the API server accepts them.
   */
  String renderLoadBalancerArguments() throws IOException {
    Files.writeString(
        controlPlane.getDirectory().resolve("load-balancer.yaml"),
        runHelm(
            release,
            "template",
            "-f values.yaml -s templates/load-balancer.yaml --set loadBalancer.enabled=true"
                + " --set-file clusterConfig="
                + setupDirectory.resolve("cluster.yaml")));
    return controlPlane.runKubectl(
        "apply -f load-balancer.yaml --dry-run=server --warnings-as-errors -o"
            + " jsonpath={..initContainers[0].args[1:]}");
  }

  private String runHelm(Release chartRelease, String command, String options) {
    return controlPlane
        .startTool(
            "helm",
            command,
            "stretchlog",
            chartRelease.home().resolve("deploy/helm/stretchlog").toString(),
            "--namespace stretchlog",
            options)
        .awaitSuccess();
  }

  String getBootstrapAddress() {
    return controlPlane.getAddress(BOOTSTRAP_SERVICE_OCTET) + ":9092";
  }

  String getAdminUrl() {
    KubernetesClient client = controlPlane.getClient();
    return "%s://%s:9080"
        .formatted(
            Workloads.findAdminScheme(client).orElse("https"),
            client.services().withName("stretchlog-admin").require().getSpec().getClusterIP());
  }

  Path getCaFile() {
    return setupDirectory.resolve("tls/ca.crt");
  }

  /** Checks that the operator lacks the admin token, and that both servers protect theirs. */
  void verifySecurityDefaults() throws IOException, InterruptedException {
    assertThat(getAdminUrl()).startsWith("https://");
    List<PodSandbox> operators =
        kubelet.getSandboxes().stream()
            .filter(
                sandbox -> sandbox.getName().startsWith("stretchlog-operator") && sandbox.isReady)
            .toList();
    assertThat(operators).isNotEmpty();
    for (PodSandbox operator : operators) {
      assertThat(operator.pod.getSpec().getVolumes())
          .filteredOn(volume -> volume.getSecret() != null)
          .extracting(volume -> volume.getSecret().getSecretName())
          .contains("stretchlog-scheduler-token")
          .doesNotContain("stretchlog-admin-token");
      assertThat(operator.fetchStatusCode("https", "webhook", "/validate", Waits.TIMEOUT))
          .isEqualTo(401);
    }
  }

  Path getTokenFile() {
    return setupDirectory.resolve("tls/" + name + ".token");
  }

  AdminClient connectAdmin() {
    return new AdminClient(
        URI.create(getAdminUrl()), ConfigFile.readToken(getTokenFile()), getCaFile());
  }

  Pod getPod(String podName) {
    return controlPlane.getClient().pods().withName(podName).require();
  }

  List<Pod> listPods() {
    return controlPlane.getClient().pods().list().getItems();
  }

  PodSandbox getSandbox(String podName) {
    return kubelet.getSandboxes().stream()
        .filter(sandbox -> sandbox.getName().equals(podName) && sandbox.isAlive())
        .findFirst()
        .orElseThrow();
  }

  /** Starts to drain the node of one pod, and selects only that pod. */
  ChildProcess startDrain(String podName, String... options) {
    return controlPlane.startKubectl(
        "drain",
        getPod(podName).getSpec().getNodeName(),
        "--delete-emptydir-data --pod-selector=statefulset.kubernetes.io/pod-name=" + podName,
        String.join(" ", options));
  }

  /**
   * Waits until the condition {@code type}, computed from the current spec, passes {@code test}.
   */
  void awaitCondition(String type, Predicate<Condition> test) {
    waitFor("condition " + type + " of region " + name)
        .pollInterval(Duration.ofMillis(300))
        .until(() -> findCondition(type), condition -> condition.filter(test).isPresent());
  }

  void awaitReady() {
    awaitCondition("Ready", condition -> condition.getStatus().equals("True"));
  }

  private Optional<Condition> findCondition(String type) {
    StretchlogRegion resource =
        controlPlane
            .getClient()
            .resources(StretchlogRegion.class)
            .withName(StretchlogRegion.NAME)
            .require();
    return Optional.ofNullable(resource.getStatus()).stream()
        .flatMap(status -> status.conditions().stream())
        .filter(condition ->
            condition.getType().equals(type)
                && condition.getObservedGeneration().equals(resource.getMetadata().getGeneration()))
        .findFirst();
  }
}
