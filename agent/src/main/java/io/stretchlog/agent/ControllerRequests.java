package io.stretchlog.agent;

import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Sends a broker's requests to the controller leader, and waits for their effect on its image. */
final class ControllerRequests {
  private static final long IMAGE_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_PENDING_REQUESTS = 20_000;
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private final EventLoop loop;
  private final ControllerChannel controllers;
  private final MetadataSource metadata;

  /** Successful requests whose change has not reached the local image. */
  private final Set<ImageWaiter> waiters = new LinkedHashSet<>();

  private int pendingRequestCount;

  ControllerRequests(EventLoop loop, ControllerChannel controllers, MetadataSource metadata) {
    this.loop = loop;
    this.controllers = controllers;
    this.metadata = metadata;
    metadata.addListener((previous, image, delta) -> {
      if (!waiters.isEmpty()) {
        // A later task, so that the other listeners have seen the image before any callback runs.
        loop.execute(this::completeWaiters);
      }
    });
  }

  void send(
      Wire.ControllerRequest.Builder builder,
      long timeoutMillis,
      Consumer<ControllerResult> callback) {
    Wire.ControllerRequest request = builder.build();
    if (request.getSerializedSize() > MAX_REQUEST_BYTES) {
      callback.accept(
          new ControllerResult(
              ControllerError.LIMIT_EXCEEDED,
              "the request has "
                  + request.getSerializedSize()
                  + " bytes; the limit is "
                  + MAX_REQUEST_BYTES));
      return;
    }
    if (pendingRequestCount + waiters.size() >= MAX_PENDING_REQUESTS) {
      callback.accept(
          new ControllerResult(
              ControllerError.UNAVAILABLE,
              MAX_PENDING_REQUESTS + " controller requests are pending on this broker"));
      return;
    }
    pendingRequestCount++;
    controllers.callLeader(
        request,
        timeoutMillis,
        response -> {
          pendingRequestCount--;
          ControllerResult result = MetadataCodec.decodeResult(response);
          if (!result.isSuccess() || metadata.getImage().getVersion() >= response.getVersion()) {
            callback.accept(result);
          } else {
            waiters.add(new ImageWaiter(response.getVersion(), callback));
          }
        });
  }

  private void completeWaiters() {
    long version = metadata.getImage().getVersion();
    waiters.stream()
        .filter(waiter -> waiter.version <= version)
        .toList()
        .forEach(waiter -> waiter.complete(ControllerResult.SUCCESS));
  }

  private final class ImageWaiter {
    private final long version;
    private final Consumer<ControllerResult> callback;
    private final Timer timer;

    ImageWaiter(long version, Consumer<ControllerResult> callback) {
      this.version = version;
      this.callback = callback;
      this.timer =
          loop.scheduleMillis(
              IMAGE_TIMEOUT_MILLIS,
              () ->
                  complete(
                      new ControllerResult(
                          ControllerError.UNAVAILABLE,
                          "the controller accepted the request, but metadata version "
                              + version
                              + " has not reached this broker")));
    }

    void complete(ControllerResult result) {
      timer.cancel();
      waiters.remove(this);
      callback.accept(result);
    }
  }
}
