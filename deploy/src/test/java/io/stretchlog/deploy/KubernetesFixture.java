package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.fabric8.kubernetes.api.model.Pod;
import io.stretchlog.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestWatcher;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * One Stretchlog cluster on three real control planes. Every test runs under load, and fails if a
 * send fails or if nodes of two regions are stopped together. Run the tests with {@code
 * deploy/test-kubernetes}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class KubernetesFixture {
  static final String EXTENDED = "kubernetes.extended";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  static ThreeClusters clusters;
  static KubernetesRegion regionA;
  static KubernetesRegion regionB;
  private static boolean hasFailed;

  @RegisterExtension
  static final TestWatcher FAILURE_WATCHER =
      new TestWatcher() {
        @Override
        public void testFailed(ExtensionContext context, Throwable cause) {
          hasFailed = true;
        }
      };

  private ClientLoad load;

  static void installClusters(boolean usesPreviousRelease) throws IOException {
    hasFailed = true;
    Waits.printProgress("Installing three clusters in " + directory);
    clusters = new ThreeClusters(directory);
    clusters.installRegions(usesPreviousRelease);
    regionA = clusters.getRegions().get(0);
    regionB = clusters.getRegions().get(1);
    for (KubernetesRegion region : clusters.getRegions()) {
      region.awaitCondition(
          "Initialized",
          condition -> condition.getMessage().contains("stretchlog.io/bootstrap=new-cluster"));
      assertThat(region.listPods())
          .allMatch(pod -> pod.getMetadata().getName().startsWith("stretchlog-operator-"));
      region
          .controlPlane()
          .runKubectl("annotate stretchlogregion stretchlog stretchlog.io/bootstrap=new-cluster");
    }
    for (KubernetesRegion region : clusters.getRegions()) {
      region.awaitReady();
      assertThat(
              region
                  .controlPlane()
                  .runKubectl(
                      "get stretchlogregion stretchlog -o jsonpath={.metadata.annotations}"))
          .contains("existing-cluster");
      Stream.of("node-2", "node-3").forEach(region.kubelet()::registerNode);
    }
    try (AdminClient admin = regionA.connectAdmin()) {
      waitFor("the topic")
          .ignoreExceptions()
          .until(() ->
              admin.listTopics().stream().anyMatch(topic -> topic.name().equals(ClientLoad.TOPIC))
                  || admin.createTopic(ClientLoad.TOPIC, 12, Map.of()) != null);
    }
    clusters.awaitSteadyState();
    hasFailed = false;
    Waits.printProgress("All regions are ready");
  }

  static String getImage(Pod pod) {
    return pod.getSpec().getContainers().getFirst().getImage();
  }

  @AfterAll
  static void stopClusters() throws IOException, InterruptedException {
    try {
      if (hasFailed) {
        clusters.printDiagnostics();
      }
    } finally {
      clusters.stopClusters();
    }
  }

  @BeforeEach
  void startLoad(TestInfo test) {
    assumeFalse(hasFailed, "an earlier test has failed, and the cluster's state is unknown");
    clusters.getStoppedPodNames().clear();
    load =
        new ClientLoad(
            test.getDisplayName(),
            clusters.getRegions().stream().map(KubernetesRegion::getBootstrapAddress).toList(),
            regionA.getCaFile());
  }

  @AfterEach
  void verifyLoad() throws InterruptedException {
    if (load != null) {
      load.stopAndVerify();
      assertThat(clusters.getViolations()).isEmpty();
    }
  }
}
