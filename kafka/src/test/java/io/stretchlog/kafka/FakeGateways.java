package io.stretchlog.kafka;

import io.stretchlog.kafka.network.OtherGateways;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Other brokers whose answers a test controls. Used on the event loop. */
final class FakeGateways implements OtherGateways {
  private final EventLoop loop;
  final List<EarlierWriteQuery> queries = new ArrayList<>();
  final List<Runnable> heldTasks = new ArrayList<>();
  boolean holdsTasks;
  BiConsumer<EarlierWriteQuery, Consumer<Boolean>> queryHandler;

  FakeGateways(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void awaitEarlierWrites(EarlierWriteQuery query, Runnable task) {
    queries.add(query);
    if (holdsTasks) {
      heldTasks.add(task);
    } else {
      loop.execute(task);
    }
  }

  @Override
  public void setQueryHandler(BiConsumer<EarlierWriteQuery, Consumer<Boolean>> handler) {
    queryHandler = handler;
  }
}
