package io.stretchlog.kafka.network;

import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The other brokers of this region, as a {@link WriteOrderBarrier} needs them. Used on the core
 * loop.
 */
public interface OtherGateways {
  /** Runs {@code task}, in a later loop task, once no broker has a pending write that matches. */
  void awaitEarlierWrites(EarlierWriteQuery query, Runnable task);

  /** Sets how this broker finds out whether it has a pending write that matches a query. */
  void setQueryHandler(BiConsumer<EarlierWriteQuery, Consumer<Boolean>> handler);
}
