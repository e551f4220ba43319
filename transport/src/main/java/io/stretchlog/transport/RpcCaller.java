package io.stretchlog.transport;

/** The client side of an {@link Rpc} for one loop, on which its callbacks run. */
public interface RpcCaller<Q, R> {
  /** Sends a request on the current session. Does not dial: see {@link Transport#setInterest}. */
  void call(int nodeId, Channel channel, Q request, long timeoutMillis, RpcCallback<R> callback);
}
