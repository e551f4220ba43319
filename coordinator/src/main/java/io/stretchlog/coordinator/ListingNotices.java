package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import io.stretchlog.coordinator.proto.ListingNotice;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Pairs each ListGroups request at this broker with at most one notice that another broker lists
 * the groups for the same client. Either may arrive first. Also records which processes each
 * listing has notified, so that any one surviving broker can warn the others. Confined to the event
 * loop.
 */
final class ListingNotices {
  /** Covers a client's connection set-up and login at the other broker. */
  private static final long REQUEST_TIMEOUT_MILLIS = 2_000;

  /** Covers a client that asks one broker after another. */
  private static final long NOTICE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The default timeout of librdkafka's admin requests, which is the longest of the clients. */
  private static final long MAX_LISTING_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Bounds each queue. An entry that does not fit causes duplicates, never an omission. */
  private static final int MAX_ENTRY_COUNT = 1_024;

  private record ReceivedNotice(ListingNotice notice, long receivedNanos) {}

  private record WaitingRequest(ListingNotice notice, CompletableFuture<Boolean> result) {}

  private record KnownListing(
      ByteString clientDigest, int nodeId, Set<Long> notifiedIncarnations) {}

  private final EventLoop loop;
  private final SequencedMap<KnownListing, Long> nanosByListing = new LinkedHashMap<>();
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
    if (removeNotice(expected::equals, NOTICE_LIFETIME_NANOS)) {
      return CompletableFuture.completedFuture(true);
    }
    if (requests.size() == MAX_ENTRY_COUNT) {
      return CompletableFuture.completedFuture(false);
    }
    WaitingRequest request = new WaitingRequest(expected, new CompletableFuture<>());
    requests.add(request);
    loop.scheduleMillis(REQUEST_TIMEOUT_MILLIS, () -> completeRequest(request, false));
    return request.result();
  }

  /** Consumes a notice from any broker whose listing may still be open, and returns if one was. */
  boolean takeAnyNotice(ByteString clientDigest) {
    return removeNotice(notice -> notice.getClientDigest().equals(clientDigest), MAX_LISTING_NANOS);
  }

  /** Records the listing that {@code claim}, a request of this broker or another, announces. */
  void recordListing(ShardRequest claim) {
    ListingNotice notice = claim.getListingNotice();
    var incarnations = Set.copyOf(claim.getNotifiedIncarnationsList());
    nanosByListing.putLast(
        new KnownListing(notice.getClientDigest(), notice.getNodeId(), incarnations),
        loop.nanoTime());
    if (nanosByListing.size() > MAX_ENTRY_COUNT) {
      nanosByListing.pollFirstEntry();
    }
  }

  /**
   * Returns whether the sender of {@code claim} has no notice of a listing to which its client's
   * request may belong. A listing asks no node twice, and a sequential one never a lower node id.
   */
  boolean hasUnreportedListing(ShardRequest claim) {
    ListingNotice notice = claim.getListingNotice();
    nanosByListing.values().removeIf(nanos -> loop.nanoTime() - nanos > MAX_LISTING_NANOS);
    return nanosByListing.keySet().stream()
        .filter(listing -> listing.clientDigest().equals(notice.getClientDigest()))
        .filter(listing ->
            claim.getIsSequentialListing()
                ? listing.nodeId() < notice.getNodeId()
                : listing.nodeId() != notice.getNodeId())
        .anyMatch(
            listing -> !listing.notifiedIncarnations().contains(claim.getGatewayIncarnation()));
  }

  private boolean removeNotice(Predicate<ListingNotice> filter, long maxAgeNanos) {
    long nowNanos = loop.nanoTime();
    for (ReceivedNotice received : notices) {
      if (nowNanos - received.receivedNanos() <= maxAgeNanos && filter.test(received.notice())) {
        return notices.remove(received);
      }
    }
    return false;
  }

  private void completeRequest(WaitingRequest request, boolean hasNotice) {
    requests.remove(request);
    request.result().complete(hasNotice);
  }
}
