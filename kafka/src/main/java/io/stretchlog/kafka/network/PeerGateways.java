package io.stretchlog.kafka.network;

import io.stretchlog.kafka.network.proto.EarlierWriteAnswer;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.RpcCallback;
import io.stretchlog.transport.RpcFailure;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** {@link OtherGateways} on the sessions that client routing keeps within a region. */
public final class PeerGateways implements OtherGateways {
  /** Longer than a gateway holds a write. Afterwards availability takes precedence over order. */
  private static final long TIMEOUT_MILLIS = 5_000;

  /** A broker that is silent for this long counts as lost, even before its session ends. */
  private static final long ANSWER_TIMEOUT_MILLIS = 500;

  private static final long POLL_MILLIS = 10;

  private final EventLoop loop;
  private final Transport transport;
  private final Rpc<EarlierWriteQuery, EarlierWriteAnswer> rpc;

  public PeerGateways(EventLoop loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
    this.rpc =
        new Rpc<>(
            loop,
            transport,
            Service.GATEWAY_CHANGE,
            EarlierWriteQuery.parser(),
            EarlierWriteAnswer.parser());
  }

  @Override
  public void setQueryHandler(BiConsumer<EarlierWriteQuery, Consumer<Boolean>> handler) {
    rpc.setHandler((_, query, responder) ->
        handler.accept(
            query,
            isPending ->
                responder.accept(EarlierWriteAnswer.newBuilder().setIsPending(isPending).build())));
  }

  @Override
  public void awaitEarlierWrites(EarlierWriteQuery query, Runnable task) {
    Barrier barrier = new Barrier(query, task);
    String region = transport.getLocalNode().region();
    for (NodeInfo peer : transport.getPeers()) {
      if (peer.region().equals(region)
          && (transport.getPeerFlags(peer.nodeId()) & PeerFlags.SERVING_CLIENTS) != 0) {
        barrier.pendingCount++;
        barrier.queryBroker(peer.nodeId());
      }
    }
    loop.execute(barrier::finishPart);
  }

  /** One query, repeated at each broker until that has no pending write or is lost. */
  private final class Barrier {
    private final EarlierWriteQuery query;
    private final Runnable task;
    private final long startNanos = loop.nanoTime();

    /** The brokers that are still queried, plus one until all queries have started. */
    private int pendingCount = 1;

    Barrier(EarlierWriteQuery query, Runnable task) {
      this.query = query;
      this.task = task;
    }

    void queryBroker(int nodeId) {
      if (loop.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS)) {
        finishPart();
        return;
      }
      rpc.call(
          nodeId,
          Channel.LIVE,
          query,
          ANSWER_TIMEOUT_MILLIS,
          new RpcCallback<>() {
            @Override
            public void onResponse(EarlierWriteAnswer answer) {
              if (answer.getIsPending()) {
                loop.scheduleMillis(POLL_MILLIS, () -> queryBroker(nodeId));
              } else {
                finishPart();
              }
            }

            @Override
            public void onFailure(RpcFailure failure) {
              finishPart();
            }
          });
    }

    void finishPart() {
      if (--pendingCount == 0) {
        task.run();
      }
    }
  }
}
