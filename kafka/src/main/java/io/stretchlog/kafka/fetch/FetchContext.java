package io.stretchlog.kafka.fetch;

import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.loop.ClusterState;
import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.transport.EventLoop;

/**
 * What the fetch sessions of one loop share.
 *
 * @param budget counts records that have been read, or are being read, and have not been sent
 */
record FetchContext(
    EventLoop loop,
    ClusterView view,
    ClusterState cluster,
    PartitionClient partitions,
    MemoryBudget budget,
    TrafficSampler traffic,
    int maxFetchBytes) {}
