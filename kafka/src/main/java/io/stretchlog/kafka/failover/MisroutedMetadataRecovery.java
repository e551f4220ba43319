package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.failover.ClientRecords.Listing;
import io.stretchlog.transport.EventLoop;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Rebootstraps a producer that has sent the fourth Metadata request of {@link ProducerRebootstrap}
 * to a silent broker, which it does only if it has no other request there.
 *
 * <p>The third step names {@link #PROBE_ID} as every leader, so the client sends ApiVersions for
 * that id, and repeats it after each UNSUPPORTED_VERSION. A client numbers all its requests in one
 * sequence, so these show how many it has sent elsewhere. REBOOTSTRAP_REQUIRED in ApiVersions can
 * make the client lose the batches that are in flight to a listed broker, and is sent only after
 * that count has stayed at one for a round trip.
 */
final class MisroutedMetadataRecovery {
  static final int PROBE_ID = Integer.MAX_VALUE;

  private static final long PROBE_INTERVAL_MILLIS = 130;

  private static final class State implements Connection.Attachment {
    @Nullable Listing listing;
    int probeCount;
    boolean hasSentMetadata;
  }

  private final EventLoop loop;
  private final ExpiringEntries<Listing> listings;

  MisroutedMetadataRecovery(EventLoop loop, ExpiringEntries<Listing> listings) {
    this.loop = loop;
    this.listings = listings;
  }

  void recordListing(KafkaRequest request) {
    Listing listing = new Listing(request.getHeader().correlationId(), loop.nanoTime());
    listings.addValue(loop, ClientKey.of(request), listing);
  }

  private boolean isExpired(Listing listing) {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - listing.startNanos())
        >= ProducerRebootstrap.STEP_TIMEOUT_MILLIS;
  }

  void handleProbe(KafkaRequest request) {
    State state = request.getConnection().getAttachment(State.class, State::new);
    if (state.listing == null) {
      state.listing = findLatestListing(request);
    }
    Listing listing = state.listing;
    int otherRequestCount =
        listing == null || isExpired(listing)
            ? Integer.MAX_VALUE
            : countRequestsSince(listing, request) - state.probeCount++;
    if (otherRequestCount > 1) {
      request.getConnection().closeWhenIdle();
      request.completeWithoutResponse();
    } else if (state.hasSentMetadata) {
      request.respondWithError(Errors.REBOOTSTRAP_REQUIRED);
    } else {
      // If the Metadata request is on its way to this broker, its response ends this connection.
      state.hasSentMetadata = otherRequestCount == 1;
      loop.scheduleMillis(
          PROBE_INTERVAL_MILLIS, () -> request.respondWithError(Errors.UNSUPPORTED_VERSION));
    }
  }

  private @Nullable Listing findLatestListing(KafkaRequest request) {
    return listings.listValues(ClientKey.of(request)).stream()
        .filter(listing -> countRequestsSince(listing, request) >= 0)
        .min(Comparator.comparingInt(listing -> countRequestsSince(listing, request)))
        .orElse(null);
  }

  /** Returns how many requests the client has sent between the two. */
  private static int countRequestsSince(Listing listing, KafkaRequest request) {
    return request.getHeader().correlationId() - listing.correlationId() - 1;
  }
}
