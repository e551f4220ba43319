package io.stretchlog.kafka;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.failover.ClientRecords;
import io.stretchlog.kafka.fetch.FetchHandler;
import io.stretchlog.kafka.network.KafkaListener;
import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.kafka.pinning.LocalPins;
import io.stretchlog.kafka.produce.ProduceHandler;
import io.stretchlog.kafka.routing.BrokerAliases;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicAutoCreator;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.Tuning;

/**
 * What the {@link ClientLoop}s of one broker share. They use {@code backend}, {@code coreView} and
 * {@code coreRegistry} only on the core loop; the rest is thread-safe.
 */
record SharedServices(
    ClusterConfig config,
    Tuning tuning,
    KafkaService.Backend backend,
    ClientSecurity security,
    ClusterView coreView,
    ApiRegistry coreRegistry,
    KafkaListener listener,
    MemoryBudget responseBudget,
    TrafficSampler traffic,
    TopicAutoCreator autoCreator,
    LocalPins localPins,
    ClientRecords clientRecords,
    BrokerAliases.Recipients aliasRecipients,
    ProduceHandler.SharedLimits produceLimits,
    FetchHandler.SharedLimits fetchLimits) {}
