package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.failover.MetadataRefreshTrigger;
import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.kafka.security.ByteRateQuota;
import io.stretchlog.kafka.security.QuotaType;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.transport.EventLoop;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Serves Produce. Whatever {@code acks} says, a batch is acknowledged only once it is durable in
 * two regions. Confined to one event loop.
 */
public final class ProduceHandler {
  /** Counters since the start, and the number of unanswered requests. */
  public record Stats(
      long requestCount,
      long acknowledgedBatchCount,
      long acknowledgedRecordCount,
      long acknowledgedBytes,
      long failedBatchCount,
      int pendingRequestCount) {
    public Stats add(Stats other) {
      return new Stats(
          requestCount + other.requestCount,
          acknowledgedBatchCount + other.acknowledgedBatchCount,
          acknowledgedRecordCount + other.acknowledgedRecordCount,
          acknowledgedBytes + other.acknowledgedBytes,
          failedBatchCount + other.failedBatchCount,
          pendingRequestCount + other.pendingRequestCount);
    }
  }

  /** The limits that the handlers of all loops share. Thread-safe. */
  public static final class SharedLimits {
    private final ByteRateQuota.Buckets quotaBuckets = new ByteRateQuota.Buckets();
    private final AtomicLong heldBytes = new AtomicLong();
    private final MemoryBudget requestBudget;
    private final MemoryBudget conversionBudget;

    public SharedLimits(MemoryBudget requestBudget) {
      this.requestBudget = requestBudget;
      conversionBudget = new MemoryBudget(requestBudget.getMaxBytes());
      requestBudget.setHeldBytesSupplier(heldBytes::get);
      conversionBudget.setHeldBytesSupplier(heldBytes::get);
    }

    public MemoryBudget getConversionBudget() {
      return conversionBudget;
    }

    /** Returns the size of the requests that wait for unavailable partitions. */
    public long getHeldBytes() {
      return heldBytes.get();
    }

    /** The other half of the request buffer remains for available partitions. */
    private long getMaxHeldBytes() {
      return requestBudget.getLimitBytes() / 2;
    }
  }

  private final ProduceCounters counters = new ProduceCounters();
  private final ProduceContext context;
  private final MetadataRefresher controller;

  public ProduceHandler(
      EventLoop loop,
      ClusterView view,
      PartitionClient partitions,
      MetadataRefresher controller,
      MetadataRefreshTrigger refreshTrigger,
      TrafficSampler traffic,
      SharedLimits limits,
      Tuning tuning) {
    this.controller = controller;
    var conversions = new ConversionBudget(loop, limits.conversionBudget);
    context =
        new ProduceContext(
            loop,
            view,
            partitions,
            traffic,
            refreshTrigger,
            new ByteRateQuota(
                loop, view::getImage, QuotaType.PRODUCER_BYTE_RATE, limits.quotaBuckets, tuning),
            new BatchValidator(tuning.get(Settings.KAFKA_MAX_DECOMPRESSED_BYTES)),
            new ProducerRedirector(loop, view, tuning.get(Settings.KAFKA_FORWARDING_GRACE_MS)),
            new SequenceConflicts(partitions),
            new HeldRequests(limits::getMaxHeldBytes, limits.heldBytes, conversions),
            conversions,
            new DecompressionPacer(loop),
            new MutableInteger(),
            counters);
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.PRODUCE, Ordering.PIPELINED, this::handleProduce);
  }

  private void handleProduce(KafkaRequest request) {
    Connection connection = request.getConnection();
    GatewayRetries retries = context.getRetries(connection);
    if (retries.awaitsMetadata()) {
      retries.startAfterWaitingRequests(request, () -> request.continueWith(this::handleProduce));
      return;
    }
    if (!ClientSoftware.of(connection).pipelinesBatches() || !hasUnknownPartition(request)) {
      startOperation(request);
      return;
    }
    // Another broker may have named this gateway before the partition has reached its metadata.
    // After a refusal, the batch's successors would be stored first.
    retries.startAfterRefresh(
        request,
        controller,
        () -> hasUnknownPartition(request),
        () -> request.continueWith(this::startOperation));
  }

  private void startOperation(KafkaRequest request) {
    context
        .conversions()
        .startRequest(
            request, this::mayNeedConversion, _ -> new ProduceOperation(context, request).start());
  }

  private boolean mayNeedConversion(KafkaRequest request) {
    return ((ProduceRequest) request.getBody())
        .data().topicData().stream()
            .map(topic -> context.findRoute(request, topic))
            .anyMatch(route -> route != null && route.getCompressionType() != null);
  }

  private boolean hasUnknownPartition(KafkaRequest request) {
    for (TopicProduceData topic : ((ProduceRequest) request.getBody()).data().topicData()) {
      TopicRoute route = context.findRoute(request, topic);
      for (PartitionProduceData partition : topic.partitionData()) {
        if (route == null || route.getGroupId(partition.index()) == TopicRoute.NO_GROUP) {
          return true;
        }
      }
    }
    return false;
  }

  public void setLatencyObserver(LongConsumer observer) {
    counters.latencyObserver = observer;
  }

  /** See {@link ProducerRedirector#isDrained}. */
  public boolean isDrained() {
    return context.redirector().isDrained();
  }

  /** Thread-safe. */
  public Stats getStats() {
    return new Stats(
        counters.requestCount.get(),
        counters.acknowledgedBatchCount.get(),
        counters.acknowledgedRecordCount.get(),
        counters.acknowledgedBytes.get(),
        counters.failedBatchCount.get(),
        (int) counters.pendingRequestCount.get());
  }
}
