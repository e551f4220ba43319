package io.stretchlog.agent;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.RpcCallback;
import io.stretchlog.transport.RpcFailure;
import io.stretchlog.transport.RpcHandler;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Timer;
import io.stretchlog.transport.Transport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An {@link Rpc} that can also call the local node, as a controller does when it leads. */
public final class LoopbackRpc<Q extends MessageLite, R extends MessageLite> {
  /** A metadata snapshot must not occupy the live channel. */
  private static final int MAX_UNCHUNKED_RESPONSE_BYTES = 1 << 20;

  private final EventLoop loop;
  private final Transport transport;
  private final Rpc<Q, R> rpc;
  private @Nullable RpcHandler<Q, R> handler;

  LoopbackRpc(
      EventLoop loop,
      Transport transport,
      Service service,
      Parser<Q> requestParser,
      Parser<R> responseParser) {
    this.loop = loop;
    this.transport = transport;
    this.rpc = new Rpc<>(loop, transport, service, requestParser, responseParser);
    rpc.setMaxUnchunkedResponseBytes(MAX_UNCHUNKED_RESPONSE_BYTES);
  }

  public void setHandler(RpcHandler<Q, R> handler) {
    this.handler = handler;
    rpc.setHandler(handler);
  }

  /** Returns whether the node is the local one or has a session. */
  public boolean isReachable(int nodeId) {
    return nodeId == transport.getLocalNode().nodeId() || transport.isUp(nodeId);
  }

  /** Calls a node. Exactly one of the callbacks runs, once, in a later task. */
  public void call(
      int nodeId,
      Q request,
      long timeoutMillis,
      Consumer<R> onResponse,
      Consumer<RpcFailure> onFailure) {
    RpcHandler<Q, R> localHandler = handler;
    if (localHandler != null && nodeId == transport.getLocalNode().nodeId()) {
      LocalCall call = new LocalCall(timeoutMillis, onFailure);
      loop.execute(() ->
          localHandler.onRequest(
              transport.getLocalNode(),
              request,
              response -> loop.execute(() -> call.complete(() -> onResponse.accept(response)))));
      return;
    }
    rpc.call(
        nodeId,
        Channel.LIVE,
        request,
        timeoutMillis,
        new RpcCallback<>() {
          @Override
          public void onResponse(R response) {
            onResponse.accept(response);
          }

          @Override
          public void onFailure(RpcFailure failure) {
            onFailure.accept(failure);
          }
        });
  }

  /** Lets either the response or the timeout complete a local call. */
  private final class LocalCall {
    private final Timer timer;
    private boolean isComplete;

    LocalCall(long timeoutMillis, Consumer<RpcFailure> onFailure) {
      timer =
          loop.scheduleMillis(
              timeoutMillis, () -> complete(() -> onFailure.accept(RpcFailure.TIMEOUT)));
    }

    void complete(Runnable callback) {
      if (!isComplete) {
        isComplete = true;
        timer.cancel();
        callback.run();
      }
    }
  }
}
