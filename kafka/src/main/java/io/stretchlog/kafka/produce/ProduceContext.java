package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.failover.MetadataRefreshTrigger;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.kafka.security.ByteRateQuota;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.transport.EventLoop;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.jspecify.annotations.Nullable;

/** What the Produce requests of one event loop share. */
record ProduceContext(
    EventLoop loop,
    ClusterView view,
    PartitionClient partitions,
    TrafficSampler traffic,
    MetadataRefreshTrigger refreshTrigger,
    ByteRateQuota quota,
    BatchValidator validator,
    ProducerRedirector redirector,
    SequenceConflicts sequenceConflicts,
    HeldRequests heldRequests,
    ConversionBudget conversions,
    DecompressionPacer pacer,
    MutableInteger refusedRecordCount,
    ProduceCounters counters) {
  static final int FIRST_TOPIC_ID_VERSION = 13;

  @Nullable TopicRoute findRoute(KafkaRequest request, TopicProduceData topic) {
    return request.getVersion() >= FIRST_TOPIC_ID_VERSION
        ? view.findTopic(topic.topicId())
        : view.findTopic(topic.name());
  }

  GatewayRetries getRetries(Connection connection) {
    return connection.getAttachment(
        GatewayRetries.class,
        () -> new GatewayRetries(loop, view, partitions, heldRequests, connection));
  }
}
