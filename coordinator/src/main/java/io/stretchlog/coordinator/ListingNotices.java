package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ListingNotice;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Pairs each ListGroups request at this broker with at most one notice that another broker lists
 * the groups for the same client. Either may arrive first. Confined to the event loop.
 */
final class ListingNotices {
  /** Covers a client's connection set-up and login at the other broker. */
  private static final long REQUEST_TIMEOUT_MILLIS = 2_000;

  /** Covers a client that asks one broker after another. */
  private static final long NOTICE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Bounds each queue. An entry that does not fit causes duplicates, never an omission. */
  private static final int MAX_ENTRY_COUNT = 1_024;

  private record ReceivedNotice(ListingNotice notice, long receivedNanos) {}

  private record WaitingRequest(ListingNotice notice, CompletableFuture<Boolean> result) {}

  private final EventLoop loop;
  private final Deque<ReceivedNotice> notices = new ArrayDeque<>();
  private final Deque<WaitingRequest> requests = new ArrayDeque<>();

  ListingNotices(EventLoop loop) {
    this.loop = loop;
  }

  void addNotice(ListingNotice notice) {
    for (WaitingRequest request : requests) {
      if (request.notice().equals(notice)) {
        completeRequest(request, true);
        return;
      }
    }
    notices.add(new ReceivedNotice(notice, loop.nanoTime()));
    if (notices.size() > MAX_ENTRY_COUNT) {
      notices.remove();
    }
  }

  /** Consumes one notice that equals {@code expected}. The result is false if none arrives. */
  CompletableFuture<Boolean> takeNotice(ListingNotice expected) {
    long nowNanos = loop.nanoTime();
    notices.removeIf(received -> nowNanos - received.receivedNanos() > NOTICE_LIFETIME_NANOS);
    for (ReceivedNotice received : notices) {
      if (received.notice().equals(expected)) {
        return CompletableFuture.completedFuture(notices.remove(received));
      }
    }
    if (requests.size() == MAX_ENTRY_COUNT) {
      return CompletableFuture.completedFuture(false);
    }
    WaitingRequest request = new WaitingRequest(expected, new CompletableFuture<>());
    requests.add(request);
    loop.scheduleMillis(REQUEST_TIMEOUT_MILLIS, () -> completeRequest(request, false));
    return request.result();
  }

  private void completeRequest(WaitingRequest request, boolean hasNotice) {
    requests.remove(request);
    request.result().complete(hasNotice);
  }
}
