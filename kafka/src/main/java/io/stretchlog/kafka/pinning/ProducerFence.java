package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.pinning.ConnectionPin.Kind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/**
 * Ensures that librdkafka without idempotence has no request at a degraded broker when Metadata
 * names another gateway, because it would not wait for the response. It sends no batch before its
 * handshake, so the fence closes the existing connections and completes no new handshake. Confined
 * to one loop. See journal/bugs/librdkafka-reordered-at-handover.md.
 */
public final class ProducerFence {
  private final String region;
  private final BooleanSupplier isFenced;
  private final Set<Member> members = new LinkedHashSet<>();

  /** {@code isFenced} must be true before each call of {@link #disconnectProducers}. */
  public ProducerFence(String region, BooleanSupplier isFenced) {
    this.region = region;
    this.isFenced = isFenced;
  }

  public void handleApiVersions(KafkaRequest request, RequestHandler handler) {
    Connection connection = request.getConnection();
    if (!mayBePinnedLibrdkafka(request)) {
      handler.handle(request);
    } else if (isFenced.getAsBoolean()) {
      // The failure makes the client refresh its metadata at another broker.
      connection.closeWhenIdle();
      request.completeWithoutResponse();
    } else {
      members.add(connection.getAttachment(Member.class, () -> new Member(connection)));
      handler.handle(request);
    }
  }

  private boolean mayBePinnedLibrdkafka(KafkaRequest request) {
    ApiVersionsRequestData body = ((ApiVersionsRequest) request.getBody()).data();
    ClientSoftware software = new ClientSoftware();
    software.setIdentity(body.clientSoftwareName(), body.clientSoftwareVersion());
    return software.getLibrary() == ClientSoftware.Library.LIBRDKAFKA
        && request.getClientRegion().equals(region);
  }

  /**
   * Ends each connection that is pinned or may become so, after the responses to its started
   * requests. Runs {@code onDisconnected} once their clients have closed them too.
   */
  public void disconnectProducers(Runnable onDisconnected) {
    MutableInteger pendingCount = new MutableInteger(1);
    Runnable finishPart =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onDisconnected.run();
          }
        };
    for (Member member : List.copyOf(members)) {
      ConnectionPin pin = ConnectionPin.of(member.connection);
      if (pin.kind == Kind.UNPINNED) {
        continue;
      }
      pendingCount.increment();
      member.closeListeners.add(finishPart);
      pin.isFenced = true;
      if (pin.kind == Kind.PINNED) {
        member.connection.closeWhenIdle();
      } else {
        // A first batch with acks=0 can be in transit.
        member.connection.shutdownOutputWhenIdle();
      }
    }
    finishPart.run();
  }

  private final class Member implements Connection.Attachment {
    final Connection connection;
    final List<Runnable> closeListeners = new ArrayList<>(0);

    Member(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onSocketClose() {
      members.remove(this);
      closeListeners.forEach(Runnable::run);
    }
  }
}
