package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** The Metadata request of a third step. */
  private static final class Listing {
    final int correlationId;
    boolean isExpired;

    Listing(int correlationId) {
      this.correlationId = correlationId;
    }
  }

  private static final class State implements Connection.Attachment {
    @Nullable Listing listing;
    int probeCount;
    boolean hasSentMetadata;
  }

  private final EventLoop loop;
  private final Map<ClientKey, List<Listing>> listingsByClient = new HashMap<>();

  MisroutedMetadataRecovery(EventLoop loop) {
    this.loop = loop;
  }

  void recordListing(KafkaRequest request) {
    ClientKey client = ClientKey.of(request);
    Listing listing = new Listing(request.getHeader().correlationId());
    List<Listing> listings = listingsByClient.computeIfAbsent(client, _ -> new ArrayList<>());
    listings.add(listing);
    loop.scheduleMillis(
        ProducerRebootstrap.STEP_TIMEOUT_MILLIS,
        () -> {
          listing.isExpired = true;
          listings.remove(listing);
          if (listings.isEmpty()) {
            listingsByClient.remove(client);
          }
        });
  }

  void handleProbe(KafkaRequest request) {
    State state = request.getConnection().getAttachment(State.class, State::new);
    if (state.listing == null) {
      state.listing = findLatestListing(request);
    }
    Listing listing = state.listing;
    int otherRequestCount =
        listing == null || listing.isExpired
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
    return listingsByClient.getOrDefault(ClientKey.of(request), List.of()).stream()
        .filter(listing -> countRequestsSince(listing, request) >= 0)
        .min(Comparator.comparingInt(listing -> countRequestsSince(listing, request)))
        .orElse(null);
  }

  /** Returns how many requests the client has sent between the two. */
  private static int countRequestsSince(Listing listing, KafkaRequest request) {
    return request.getHeader().correlationId() - listing.correlationId - 1;
  }
}
