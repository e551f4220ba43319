package io.stretchlog.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Request and response on one {@link Service}, whose handler it registers. Create one instance per
 * node and service; it is both client and server. Use a protobuf {@code oneof} for several methods.
 * Runs on the core loop.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
public final class Rpc<Q extends MessageLite, R extends MessageLite> implements RpcCaller<Q, R> {
  private record PendingCall<R>(RpcCallback<R> callback, Timer timer) {}

  /** A message behind its call id: positive in a request, negated in the response. */
  private record Envelope(long callId, Payload body) implements Payload {
    @Override
    public int getSize() {
      return Long.BYTES + body.getSize();
    }

    @Override
    public void writeTo(ByteBuffer target) {
      body.writeTo(target.putLong(callId));
    }
  }

  private record ChunkedResponse(Envelope envelope) implements ChunkedMessage {
    @Override
    public long getEstimatedBytes() {
      return envelope.getSize();
    }

    @Override
    public void createPayload(Consumer<@Nullable Payload> callback) {
      callback.accept(envelope);
    }
  }

  private record BridgedCallback<R>(LoopBridge bridge, RpcCallback<R> callback)
      implements RpcCallback<R> {
    @Override
    public void onResponse(R response) {
      bridge.runOnOwner(() -> callback.onResponse(response));
    }

    @Override
    public void onFailure(RpcFailure failure) {
      bridge.runOnOwner(() -> callback.onFailure(failure));
    }
  }

  private final EventLoop loop;
  private final Transport transport;
  private final Service service;
  private final Parser<Q> requestParser;
  private final Parser<R> responseParser;

  /** Per node, the calls of the current session by id. The map's identity marks the session. */
  private final Map<Integer, Map<Long, PendingCall<R>>> callsByNodeId = new HashMap<>();

  private @Nullable RpcHandler<Q, R> handler;
  private long lastCallId;
  private int maxUnchunkedResponseBytes = Transport.MAX_MESSAGE_BYTES;

  public Rpc(
      EventLoop loop,
      Transport transport,
      Service service,
      Parser<Q> requestParser,
      Parser<R> responseParser) {
    this.loop = loop;
    this.transport = transport;
    this.service = service;
    this.requestParser = requestParser;
    this.responseParser = responseParser;
    transport.registerHandler(service, this::handleMessage);
    transport.addSessionListener(
        new SessionListener() {
          @Override
          public void onSessionDown(NodeInfo peer) {
            failCalls(peer.nodeId());
          }
        });
  }

  /** Sets the server side. Without one, requests are dropped and their callers time out. */
  public void setHandler(RpcHandler<Q, R> handler) {
    this.handler = handler;
  }

  /** Sends larger responses with {@link Transport#sendInChunks}, if the feature level allows. */
  public void setMaxUnchunkedResponseBytes(int maxBytes) {
    maxUnchunkedResponseBytes = maxBytes;
  }

  /** Returns the client side for the owner of {@code bridge}. */
  public RpcCaller<Q, R> createCaller(LoopBridge bridge) {
    return (nodeId, channel, request, timeoutMillis, callback) ->
        bridge.runOnCore(() ->
            call(nodeId, channel, request, timeoutMillis, new BridgedCallback<>(bridge, callback)));
  }

  @Override
  public void call(
      int nodeId, Channel channel, Q request, long timeoutMillis, RpcCallback<R> callback) {
    long callId = ++lastCallId;
    if (!transport.send(nodeId, channel, service, new Envelope(callId, Payload.of(request)))) {
      loop.execute(() -> callback.onFailure(RpcFailure.NO_SESSION));
      return;
    }
    Map<Long, PendingCall<R>> calls = getCalls(nodeId);
    Timer timer =
        loop.scheduleMillis(
            timeoutMillis,
            () -> {
              calls.remove(callId);
              callback.onFailure(RpcFailure.TIMEOUT);
            });
    calls.put(callId, new PendingCall<>(callback, timer));
  }

  private Map<Long, PendingCall<R>> getCalls(int nodeId) {
    return callsByNodeId.computeIfAbsent(nodeId, unused -> new LinkedHashMap<>());
  }

  private void handleMessage(NodeInfo peer, Channel channel, ByteBuffer payload)
      throws IOException {
    if (payload.remaining() < Long.BYTES) {
      throw new IOException("RPC message of " + payload.remaining() + " bytes has no call id");
    }
    long callId = payload.getLong();
    if (callId > 0) {
      handleRequest(peer, channel, callId, requestParser.parseFrom(payload));
      return;
    }
    R response = responseParser.parseFrom(payload);
    PendingCall<R> call = getCalls(peer.nodeId()).remove(-callId);
    if (call != null) {
      call.timer().cancel();
      call.callback().onResponse(response);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void handleRequest(NodeInfo peer, Channel channel, long callId, Q request) {
    if (handler == null) {
      return;
    }
    int nodeId = peer.nodeId();
    Map<Long, PendingCall<R>> sessionCalls = getCalls(nodeId);
    handler.onRequest(
        peer,
        request,
        response -> {
          // A restarted caller reuses call ids, so a response must not enter a later session.
          if (callsByNodeId.get(nodeId) == sessionCalls) {
            sendResponse(nodeId, channel, new Envelope(-callId, Payload.of(response)));
          }
        });
  }

  private void sendResponse(int nodeId, Channel channel, Envelope response) {
    if (response.getSize() > maxUnchunkedResponseBytes
        && transport.getFeatureLevel() >= FeatureLevel.LEVEL_1) {
      transport.sendInChunks(nodeId, service, new ChunkedResponse(response));
    } else if (response.getSize() <= Transport.MAX_MESSAGE_BYTES) {
      transport.send(nodeId, channel, service, response);
    } else {
      transport.endSession(
          nodeId,
          "a %s response of %d bytes needs feature level 1; run `stretchlog upgrade finalize`"
              .formatted(service, response.getSize()));
    }
  }

  private void failCalls(int nodeId) {
    Map<Long, PendingCall<R>> calls = callsByNodeId.remove(nodeId);
    if (calls == null) {
      return;
    }
    for (PendingCall<R> call : calls.values()) {
      call.timer().cancel();
      call.callback().onFailure(RpcFailure.SESSION_ENDED);
    }
  }
}
