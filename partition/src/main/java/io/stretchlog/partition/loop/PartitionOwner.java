package io.stretchlog.partition.loop;

import io.stretchlog.partition.Partitions;
import io.stretchlog.partition.PublishedReplicas;
import io.stretchlog.transport.EventLoop;
import java.util.function.LongConsumer;

/**
 * A loop that owns partitions.
 *
 * @param partitions used only on {@code loop}
 * @param leaseRenewer starts to renew a partition's read lease; used only on {@code loop}
 */
public record PartitionOwner(
    EventLoop loop, Partitions partitions, PublishedReplicas replicas, LongConsumer leaseRenewer) {}
