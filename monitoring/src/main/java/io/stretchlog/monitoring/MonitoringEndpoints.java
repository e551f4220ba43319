package io.stretchlog.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.prometheus.metrics.exporter.common.PrometheusHttpRequest;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.registry.PrometheusScrapeRequest;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.stretchlog.transport.tls.ReloadingSslContext.Expiry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@code /metrics}, {@code /healthz} and {@code /readyz}. They need no peer, and only the
 * names of topics and groups can need a token.
 */
public final class MonitoringEndpoints {
  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_METRICS_AGE = Duration.ofMillis(500);
  private static final Duration MAX_READINESS_AGE = Duration.ofMillis(50);

  /** What a node reports. The methods are called on its loop. */
  public interface Source {
    void writeMetrics(MetricWriter writer);

    /** Returns why the node should get no new clients, or nothing if it is ready. */
    Optional<String> findUnreadyReason();
  }

  private final Labels nodeLabels;
  private final Source source;
  private final LoopQuery<MetricSnapshots> metrics;
  private final LoopQuery<Optional<String>> readiness;
  private final Map<String, Supplier<@Nullable Expiry>> certificates = new ConcurrentHashMap<>();
  private volatile Predicate<@Nullable String> mayReadNames = _ -> false;
  private @Nullable HttpHandler metricsHandler;

  /** {@code role} is {@code broker} or {@code controller}. */
  public MonitoringEndpoints(Executor loop, String role, String region, int nodeId, Source source) {
    this.source = source;
    nodeLabels = Labels.of("role", role, "region", region, "node_id", Integer.toString(nodeId));
    metrics = new LoopQuery<>(loop, this::collectOnLoop, MAX_METRICS_AGE, LOOP_TIMEOUT);
    readiness = new LoopQuery<>(loop, source::findUnreadyReason, MAX_READINESS_AGE, LOOP_TIMEOUT);
  }

  /** Exports the expiry times of the TLS files in use for {@code traffic}: peer or client. */
  public MonitoringEndpoints addCertificates(String traffic, Supplier<@Nullable Expiry> expiry) {
    certificates.put(traffic, expiry);
    return this;
  }

  /** Shows names to the scrapes whose Authorization header, or null, passes {@code condition}. */
  public MonitoringEndpoints showNamesIf(Predicate<@Nullable String> condition) {
    mayReadNames = condition;
    return this;
  }

  /** Passes each path and its handler to {@code server}. */
  public void registerHandlers(BiConsumer<String, HttpHandler> server) {
    server.accept("/metrics", exchange -> getMetricsHandler().handle(exchange));
    server.accept("/healthz", exchange -> answerProbe(exchange, false));
    server.accept("/readyz", exchange -> answerProbe(exchange, true));
  }

  private void answerProbe(HttpExchange exchange, boolean requiresReadiness) throws IOException {
    Optional<String> failure =
        readiness
            .awaitResult()
            .map(reason -> reason.filter(text -> requiresReadiness))
            .orElse(
                Optional.of(
                    "the event loop did not answer within " + LOOP_TIMEOUT.toSeconds() + " s"));
    HttpResponses.sendText(exchange, failure.isEmpty() ? 200 : 503, failure.orElse("ok"));
  }

  /** The first scrape loads the exporter and JMX, which would otherwise lengthen every restart. */
  private synchronized HttpHandler getMetricsHandler() {
    if (metricsHandler == null) {
      PrometheusRegistry registry = new PrometheusRegistry();
      // JvmThreadsMetrics is left out: its deadlock detection stops all threads at a safepoint.
      JvmMemoryMetrics.builder().constLabels(nodeLabels).register(registry);
      JvmBufferPoolMetrics.builder().constLabels(nodeLabels).register(registry);
      JvmGarbageCollectorMetrics.builder().constLabels(nodeLabels).register(registry);
      ProcessMetrics.builder().constLabels(nodeLabels).register(registry);
      registry.register(new NodeCollector());
      metricsHandler = new MetricsHandler(registry);
    }
    return metricsHandler;
  }

  private MetricSnapshots collectOnLoop() {
    MetricWriter writer = createWriter(true);
    writer.addFlag("ready", "1 if /readyz succeeds.", source.findUnreadyReason().isEmpty());
    source.writeMetrics(writer);
    certificates.forEach((traffic, supplier) -> {
      Expiry expiry = supplier.get();
      if (expiry != null) {
        writeExpiry(writer, traffic, expiry.certificate());
        writeExpiry(writer, traffic + "_ca", expiry.authorities());
      }
    });
    return writer.buildSnapshots();
  }

  private static void writeExpiry(MetricWriter writer, String certificate, @Nullable Instant time) {
    if (time != null) {
      writer.addGauge(
          "certificate_expiry_timestamp_seconds",
          "Unix time at which a certificate in use expires.",
          time.getEpochSecond(),
          "certificate",
          certificate);
    }
  }

  private MetricSnapshots collectUnresponsive() {
    return createWriter(false).buildSnapshots();
  }

  private MetricWriter createWriter(boolean isHealthy) {
    MetricWriter writer = new MetricWriter(nodeLabels);
    writer.addFlag("healthy", "1 if the event loop answered this scrape.", isHealthy);
    return writer;
  }

  private final class NodeCollector implements MultiCollector {
    @Override
    public MetricSnapshots collect() {
      return metrics.awaitResult().orElseGet(MonitoringEndpoints.this::collectUnresponsive);
    }

    @Override
    public MetricSnapshots collect(PrometheusScrapeRequest request) {
      return mayReadNames.test(((PrometheusHttpRequest) request).getHeader("Authorization"))
          ? collect()
          : HiddenNames.hideNames(collect());
    }
  }
}
