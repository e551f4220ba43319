package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;

import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A real etcd, API server, controller manager and scheduler. The cluster owns one loopback /24: the
 * control plane has .1, Services have .32 to .63, and pods the addresses from .64 on.
 */
final class ControlPlane {
  static final String NAMESPACE = "stretchlog";

  /** Without the node lifecycle and endpoint controllers, whose work the stand-ins do. */
  private static final String CONTROLLERS =
      "statefulset,deployment,replicaset,disruption,serviceaccount,garbagecollector,persistentvolume-binder,pvc-protection,pv-protection";

  private final Path tools =
      Path.of(
          Objects.requireNonNull(
              System.getProperty("kubernetes.tools"), "run deploy/test-kubernetes"));
  private final Path directory;
  private final String subnet;
  private final Path kubeconfig;
  private final KubernetesClient client;
  private final AtomicInteger commandCount = new AtomicInteger();

  /** Starts etcd and the API server. {@code subnet} is the first three octets. */
  ControlPlane(Path directory, String subnet) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.subnet = subnet;
    String address = getAddress(1);
    CertifiedKey authority = CertificateGenerator.createAuthority(null, Duration.ofDays(1));
    authority.write(directory.resolve("ca.crt"), directory.resolve("ca.key"));
    CertificateGenerator.issueCertificate(
            authority, "kube-apiserver", null, List.of(address), Duration.ofDays(1))
        .write(directory.resolve("server.crt"), directory.resolve("server.key"));
    String token = UUID.randomUUID().toString();
    Files.writeString(directory.resolve("tokens.csv"), token + ",admin,admin,system:masters\n");
    kubeconfig = writeKubeconfig(directory.resolve("kubeconfig"), token);
    startTool(
        "etcd",
        "--data-dir=etcd --unsafe-no-fsync",
        "--election-timeout=2000",
        "--listen-client-urls=http://%1$s:2379 --advertise-client-urls=http://%1$s:2379"
            .formatted(address),
        "--listen-peer-urls=http://%1$s:2380 --initial-advertise-peer-urls=http://%1$s:2380 --initial-cluster=default=http://%1$s:2380"
            .formatted(address));
    startTool(
        "kube-apiserver",
        "--bind-address=%1$s --advertise-address=%1$s --secure-port=6443 --etcd-servers=http://%1$s:2379"
            .formatted(address),
        "--service-cluster-ip-range=" + getAddress(32) + "/27",
        "--endpoint-reconciler-type=none --authorization-mode=RBAC --token-auth-file=tokens.csv",
        "--tls-cert-file=server.crt --tls-private-key-file=server.key"
            + " --disable-admission-plugins=TaintNodesByCondition",
        "--service-account-key-file=server.crt --service-account-signing-key-file=server.key"
            + " --service-account-issuer=test");
    Config config = Config.fromKubeconfig(Files.readString(kubeconfig));
    config.setRequestRetryBackoffLimit(0);
    config.setRequestTimeout(60_000);
    client = new KubernetesClientBuilder().withConfig(config).build();
  }

  /** Waits for the API server, then starts the controller manager and the scheduler. */
  void startControllers() {
    waitFor("the API server")
        .pollInterval(Duration.ofMillis(500))
        .ignoreExceptions()
        .until(() -> "ok".equals(client.raw("/readyz")));
    String options = "--kubeconfig=kubeconfig --secure-port=0 --leader-elect=false";
    startTool(
        "kube-controller-manager",
        options,
        "--controllers=" + CONTROLLERS,
        "--pvclaimbinder-sync-period=1s");
    // The scheduler can miss that a pod's claim was bound, and by default retries only after five
    // minutes. See journal/bugs/kubernetes-test-hang.md.
    startTool("kube-scheduler", options, "--pod-max-in-unschedulable-pods-duration=1s");
  }

  String getAddress(int lastOctet) {
    return subnet + "." + lastOctet;
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns an administrator's client, which defaults to {@link #NAMESPACE}. */
  KubernetesClient getClient() {
    return client;
  }

  Path writeKubeconfig(Path file, String token) throws IOException {
    return Files.writeString(
        file,
        """
        apiVersion: v1
        kind: Config
        current-context: test
        clusters: [{name: test, cluster: {server: "https://%s:6443", certificate-authority: "%s"}}]
        users: [{name: test, user: {token: "%s"}}]
        contexts: [{name: test, context: {cluster: test, user: test, namespace: %s}}]
        """
            .formatted(getAddress(1), directory.resolve("ca.crt"), token, NAMESPACE));
  }

  ChildProcess startKubectl(String... arguments) {
    return startTool("kubectl", arguments);
  }

  /** Returns the output of a command that must succeed. */
  String runKubectl(String... arguments) {
    return startKubectl(arguments).awaitSuccess();
  }

  /** Starts a tool. Each of {@code arguments} may hold several, separated by spaces. */
  ChildProcess startTool(String name, String... arguments) {
    List<String> command = new ArrayList<>(List.of(tools.resolve(name).toString()));
    command.addAll(List.of(String.join(" ", arguments).split(" +")));
    Path logFile =
        directory.resolve("logs/%03d-%s.log".formatted(commandCount.incrementAndGet(), name));
    return ChildProcess.start(
        directory, logFile, Map.of("KUBECONFIG", kubeconfig.toString()), command);
  }
}
