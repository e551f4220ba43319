package io.stretchlog.kafka.network;

import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import java.util.function.Predicate;

/** The other brokers of this region, as a {@link WriteOrderBarrier} needs them. */
public interface OtherGateways {
  /** Runs {@code task}, in a later loop task, once no broker has a pending write that matches. */
  void awaitEarlierWrites(EarlierWriteQuery query, Runnable task);

  /** Sets how this broker answers the queries of the others. */
  void setQueryHandler(Predicate<EarlierWriteQuery> hasPendingWrite);
}
