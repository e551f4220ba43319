package io.stretchlog.partition;

import java.util.function.Consumer;

/** A call that runs on the event loop that owns a partition. It captures only immutable values. */
@FunctionalInterface
public interface PartitionQuery<T> {
  /** Passes one immutable answer to {@code responder}, now or later. */
  void runQuery(Partitions owner, Consumer<T> responder);
}
