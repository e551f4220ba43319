package io.stretchlog.kubernetes;

import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.extended.leaderelection.LeaderCallbacks;
import io.fabric8.kubernetes.client.extended.leaderelection.LeaderElectionConfigBuilder;
import io.fabric8.kubernetes.client.extended.leaderelection.resourcelock.LeaseLock;
import io.stretchlog.admin.AdminClient;
import io.stretchlog.kubernetes.admission.AdmissionChannel;
import io.stretchlog.kubernetes.admission.AdmissionReviewer;
import io.stretchlog.kubernetes.admission.AdmissionTable;
import io.stretchlog.kubernetes.admission.PermitGate;
import io.stretchlog.kubernetes.admission.WebhookServer;
import io.stretchlog.kubernetes.reconcile.Reconciler;
import io.stretchlog.kubernetes.reconcile.Workloads;
import io.stretchlog.kubernetes.resource.Evictions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a region's operator. Every replica serves the webhook, and the holder of a Lease
 * reconciles. The Lease only prevents conflicting writes; safety rests on the permits.
 */
public final class Operator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Operator.class);
  private static final Duration BUSY_PASS_INTERVAL = Duration.ofSeconds(1);
  private static final Duration IDLE_PASS_INTERVAL = Duration.ofSeconds(3);
  private static final Duration MAX_PERMIT_WAIT = Duration.ofSeconds(5);
  private static final Duration MAX_ADMISSION_WAIT = Duration.ofSeconds(3);

  /** The chart gives the API server a timeout of 25 s. */
  private static final Duration REVIEW_TIMEOUT = Duration.ofSeconds(9);

  /** Reviews keep arriving until the Service has dropped this pod. */
  private static final Duration SHUTDOWN_DELAY = Duration.ofSeconds(5);

  /**
   * The settings of one replica.
   *
   * @param identity unique among the replicas, such as the pod's name
   * @param schedulerToken null if the admin API is unauthenticated
   * @param controllerCaFile the authorities of an {@code https} controller; null for the JDK's
   * @param webhookTokenFile see {@link WebhookServer}
   * @param admissionConfigMapName see {@link AdmissionChannel}; null under a chart before 0.3.0,
   *     which has no anonymous webhook
   */
  public record Options(
      String region,
      String namespace,
      String identity,
      URI controllerUri,
      @Nullable String schedulerToken,
      @Nullable Path controllerCaFile,
      InetSocketAddress webhookAddress,
      Path webhookTlsDirectory,
      Path webhookTokenFile,
      @Nullable String admissionConfigMapName) {}

  private final Options options;
  private final KubernetesClient client;
  private final AdminClient controller;
  private final WebhookServer webhook;
  private final CountDownLatch closing = new CountDownLatch(1);
  private volatile boolean isLeader;

  private Operator(Options options) throws IOException {
    this.options = options;
    controller =
        new AdminClient(
            options.controllerUri(), options.schedulerToken(), options.controllerCaFile());
    Config config = Config.autoConfigure(null);
    config.setNamespace(options.namespace());
    // Every pass and every review is itself a retry.
    config.setRequestRetryBackoffLimit(0);
    config.setRequestTimeout(20_000);
    client = new KubernetesClientBuilder().withConfig(config).build();
    try {
      // Fails early without credentials, and takes class loading out of the first review.
      updateControllerScheme();
    } catch (KubernetesClientException e) {
      throw new IOException(
          "cannot list the pods of namespace "
              + options.namespace()
              + " at "
              + config.getMasterUrl()
              + ": "
              + e.getMessage(),
          e);
    }
    AdmissionReviewer reviewer =
        new AdmissionReviewer(
            options.namespace(),
            this::findObject,
            new Evictions(client)::findRefusal,
            new PermitGate(controller, options.region(), MAX_PERMIT_WAIT),
            REVIEW_TIMEOUT);
    webhook =
        new WebhookServer(
            options.webhookAddress(),
            options.webhookTlsDirectory(),
            options.webhookTokenFile(),
            reviewer::reviewRequest,
            createAdmissionTable());
    LOG.info(
        "The operator of region {} serves its webhook on {}",
        options.region(),
        options.webhookAddress());
  }

  /**
   * Starts the webhook, with the credentials of the pod's service account or of {@code KUBECONFIG}.
   */
  public static Operator start(Options options) throws IOException {
    return new Operator(options);
  }

  /** Reconciles whenever this replica holds the Lease, until {@link #close}. */
  public void runReconciler() throws InterruptedException {
    Reconciler reconciler = new Reconciler(client, controller, options.region());
    CompletableFuture<?> election = startElection();
    boolean isSettled = false;
    while (!closing.await(
        (isSettled ? IDLE_PASS_INTERVAL : BUSY_PASS_INTERVAL).toMillis(), TimeUnit.MILLISECONDS)) {
      if (election.isDone()) {
        election = startElection();
      }
      try {
        updateControllerScheme();
        isSettled = isLeader && reconciler.reconcileRegion();
      } catch (RuntimeException e) {
        // The process must stay up for the webhook, whatever the resource holds.
        LOG.warn("The reconciliation failed and will be retried", e);
        isSettled = true;
      }
    }
    election.cancel(true);
  }

  @Override
  public void close() throws InterruptedException {
    closing.countDown();
    Thread.sleep(SHUTDOWN_DELAY);
    webhook.close();
    controller.close();
    client.close();
  }

  private AdmissionTable createAdmissionTable() {
    String configMapName = options.admissionConfigMapName();
    if (configMapName == null) {
      return new AdmissionTable((_, _) -> {}, System::nanoTime, Duration.ZERO);
    }
    AdmissionChannel channel = new AdmissionChannel(client, configMapName);
    AdmissionTable table = new AdmissionTable(channel, System::nanoTime, MAX_ADMISSION_WAIT);
    channel.subscribe(table::addAdmission);
    return table;
  }

  private <T extends HasMetadata> @Nullable T findObject(Class<T> type, String name) {
    return client.resources(type).withName(name).get();
  }

  /** After a change of {@code controller.admin_tls}, the old process grants its own restart. */
  private void updateControllerScheme() {
    Workloads.findAdminScheme(client).ifPresent(controller::setScheme);
  }

  /** The result completes when this replica loses the Lease. */
  private CompletableFuture<?> startElection() {
    return client
        .leaderElector()
        .withConfig(
            new LeaderElectionConfigBuilder()
                .withName("stretchlog-operator")
                .withLock(
                    new LeaseLock(options.namespace(), "stretchlog-operator", options.identity()))
                .withLeaseDuration(Duration.ofSeconds(15))
                .withRenewDeadline(Duration.ofSeconds(10))
                .withRetryPeriod(Duration.ofSeconds(2))
                .withReleaseOnCancel(true)
                .withLeaderCallbacks(
                    new LeaderCallbacks(
                        () -> isLeader = true,
                        () -> isLeader = false,
                        leader -> LOG.info("Replica {} holds the Lease", leader)))
                .build())
        .build()
        .start();
  }
}
