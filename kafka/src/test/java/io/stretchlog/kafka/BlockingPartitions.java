package io.stretchlog.kafka;

import io.stretchlog.partition.AppendListener;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PublishedReplicas;
import io.stretchlog.partition.loop.LoopPartitionClient;
import io.stretchlog.partition.loop.PartitionOwner;
import io.stretchlog.transport.AgreedTime;
import io.stretchlog.transport.EventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * {@link FakePartitions} for a client loop. Calls with a callback take the production path. The
 * fake publishes no state, so a call with a result blocks until the fake's loop has run it.
 */
final class BlockingPartitions implements InvocationHandler {
  private record Subscription(long groupId, AppendListener listener) {}

  private final FakePartitions fake;
  private final EventLoop coreLoop;
  private final EventLoop clientLoop;
  private final PartitionClient mailboxClient;
  private final Map<Subscription, AppendListener> relays = new HashMap<>();

  private BlockingPartitions(FakePartitions fake, EventLoop coreLoop, EventLoop clientLoop) {
    this.fake = fake;
    this.coreLoop = coreLoop;
    this.clientLoop = clientLoop;
    var owner = new PartitionOwner(coreLoop, fake, new PublishedReplicas(), _ -> {});
    long startNanos = coreLoop.nanoTime();
    mailboxClient =
        new LoopPartitionClient(clientLoop, List.of(owner), _ -> 0, fake, () -> startNanos);
  }

  static PartitionClient create(FakePartitions fake, EventLoop coreLoop, EventLoop clientLoop) {
    return (PartitionClient)
        Proxy.newProxyInstance(
            PartitionClient.class.getClassLoader(),
            new Class<?>[] {PartitionClient.class},
            new BlockingPartitions(fake, coreLoop, clientLoop));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.isDefault()) {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    }
    if (method.getName().endsWith("AppendListener")) {
      var subscription = new Subscription((long) arguments[0], (AppendListener) arguments[1]);
      arguments[1] =
          method.getName().startsWith("add") ? addRelay(subscription) : relays.remove(subscription);
    } else if (method.getReturnType() == void.class
        || method.getDeclaringClass() == AgreedTime.class) {
      return method.invoke(mailboxClient, arguments);
    }
    FutureTask<Object> call = new FutureTask<>(() -> method.invoke(fake, arguments));
    coreLoop.execute(call);
    return call.get(TestBroker.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private AppendListener addRelay(Subscription subscription) {
    AppendListener relay =
        groupId ->
            clientLoop.execute(() -> {
              if (relays.containsKey(subscription)) {
                subscription.listener().onAppend(groupId);
              }
            });
    relays.put(subscription, relay);
    return relay;
  }
}
