package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Holds the requests that depend on ACLs or settings while the broker lacks its read lease, and
 * then refuses them with a retriable error. The hold hides a short lapse, and paces the retries in
 * a long one. Held requests stay charged to the listener's buffers. See docs/leases.md.
 */
public final class LeaseBarrier {
  private static final long HOLD_MILLIS = 1_000;

  /** A refused write can be overtaken by its successor, so it waits for most of its timeout. */
  private static final int PRODUCE_HOLD_PERCENT = 90;

  /** A refused commit is resent behind newer ones. Clients time out after 30 s by default. */
  private static final long COMMIT_HOLD_MILLIS = 29_000;

  /** Without ACLs, no other API depends on what the lease covers. */
  private static final Set<ApiKeys> SETTINGS_APIS =
      EnumSet.of(
          ApiKeys.PRODUCE,
          ApiKeys.FETCH,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.DESCRIBE_CLIENT_QUOTAS);

  /** {@code awaitsLease} is false for a request that only follows held ones. */
  private record HeldRequest(
      KafkaRequest request, RequestHandler handler, boolean awaitsLease, long deadlineNanos) {}

  private final EventLoop loop;
  private final ClusterView view;
  private final boolean hasAcls;
  private final Map<Connection, HeldQueue> queues = new LinkedHashMap<>();

  public LeaseBarrier(EventLoop loop, ClusterView view, boolean hasAcls) {
    this.loop = loop;
    this.view = view;
    this.hasAcls = hasAcls;
  }

  /** Call it after all other decorators have been added. */
  public void decorateHandlers(ApiRegistry registry) {
    registry.decorateAllHandlers(handler -> request -> handleRequest(request, handler));
    view.addListener(() -> {
      if (!queues.isEmpty() && view.holdsLease()) {
        // A later task, so that the other listeners have seen the lease.
        queues.values().forEach(queue -> loop.execute(queue::releaseRequests));
      }
    });
  }

  boolean mayHaveOutdatedAcls() {
    return hasAcls && !view.holdsLease();
  }

  private void handleRequest(KafkaRequest request, RequestHandler handler) {
    HeldQueue queue = queues.isEmpty() ? null : queues.get(request.getConnection());
    if (queue == null) {
      if (view.holdsLease() || !needsLease(request)) {
        handler.handle(request);
        return;
      }
      queue = new HeldQueue(request.getConnection());
      queues.put(request.getConnection(), queue);
      loop.scheduleMillis(HOLD_MILLIS, queue::checkTimeouts);
    }
    long deadlineNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(getHoldMillis(request));
    queue.requests.add(new HeldRequest(request, handler, !view.holdsLease(), deadlineNanos));
  }

  private boolean needsLease(KafkaRequest request) {
    ApiKeys api = request.getHeader().apiKey();
    return hasAcls ? api != ApiKeys.API_VERSIONS : SETTINGS_APIS.contains(api);
  }

  private void finishHold(KafkaRequest request, RequestHandler handler) {
    if (request.isAbandoned()) {
      request.completeWithoutResponse();
    } else if (view.holdsLease() || !needsLease(request)) {
      handler.handle(request);
    } else {
      refuseRequest(request, handler);
    }
  }

  private static void refuseRequest(KafkaRequest request, RequestHandler handler) {
    switch (request.getHeader().apiKey()) {
      // These refuse each topic or partition themselves.
      case PRODUCE, FETCH, LIST_OFFSETS -> handler.handle(request);
      case METADATA -> {
        if (((MetadataRequest) request.getBody()).isAllTopics()) {
          closeConnection(request);
        } else {
          handler.handle(request);
        }
      }
      case FIND_COORDINATOR -> {
        // The answer only names a local broker, and a refusal stops a KafkaJS consumer for good.
        if (mayDescribeKeys(request)) {
          handler.handle(request);
        } else {
          closeConnection(request);
        }
      }
      case JOIN_GROUP,
          SYNC_GROUP,
          HEARTBEAT,
          LEAVE_GROUP,
          CONSUMER_GROUP_HEARTBEAT,
          ADD_PARTITIONS_TO_TXN,
          ADD_OFFSETS_TO_TXN,
          TXN_OFFSET_COMMIT,
          END_TXN,
          INIT_PRODUCER_ID ->
          request.respondWithError(Errors.COORDINATOR_NOT_AVAILABLE);
      // Also OffsetCommit: the coordinator recognizes a resend after a disconnection, but would not
      // learn of an error from here.
      default -> closeConnection(request);
    }
  }

  private static boolean mayDescribeKeys(KafkaRequest request) {
    FindCoordinatorRequestData body = ((FindCoordinatorRequest) request.getBody()).data();
    ResourceType type =
        body.keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()
            ? ResourceType.TRANSACTIONAL_ID
            : ResourceType.GROUP;
    return (body.coordinatorKeys().isEmpty() ? List.of(body.key()) : body.coordinatorKeys())
        .stream().allMatch(key -> request.hasPermission(AclOperation.DESCRIBE, type, key));
  }

  /** Every client retries after a disconnection, while many APIs have no error that all retry. */
  private static void closeConnection(KafkaRequest request) {
    // No later response may take the position of the omitted one.
    request.runWhenSent(request.getConnection()::closeQuietly);
    request.getConnection().closeWhenIdle();
    request.completeWithoutResponse();
  }

  private static long getHoldMillis(KafkaRequest request) {
    return switch (request.getBody()) {
      case ProduceRequest produce -> (long) produce.timeout() * PRODUCE_HOLD_PERCENT / 100;
      case OffsetCommitRequest _ -> COMMIT_HOLD_MILLIS;
      default -> HOLD_MILLIS;
    };
  }

  /** The held requests of one connection, which are released in order. */
  private final class HeldQueue {
    final ArrayDeque<HeldRequest> requests = new ArrayDeque<>();
    private final Connection connection;

    HeldQueue(Connection connection) {
      this.connection = connection;
    }

    /** Each request has its own deadline, but a refused write takes its successors with it. */
    void checkTimeouts() {
      long nextCheckNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HOLD_MILLIS);
      while (!requests.isEmpty()) {
        KafkaRequest oldest = requests.element().request();
        if (requests.element().deadlineNanos() - nextCheckNanos >= 0
            && oldest.isConnected()
            && !view.shouldRedirect(oldest)) {
          loop.scheduleMillis(HOLD_MILLIS, this::checkTimeouts);
          return;
        }
        if (oldest.getBody() instanceof ProduceRequest) {
          releaseRequests();
        } else {
          releaseOldest();
        }
      }
      queues.remove(connection, this);
    }

    /** The queue stays registered meanwhile, because a response can admit a later request. */
    void releaseRequests() {
      while (!requests.isEmpty()) {
        releaseOldest();
      }
      queues.remove(connection, this);
    }

    private void releaseOldest() {
      HeldRequest held = requests.remove();
      if (held.awaitsLease()) {
        // The duration of the hold says nothing about the links' capacity. The requests that this
        // admits must count, or the clients' whole backlog would bypass the window.
        held.request().releaseProduceWindow();
      }
      held.request().continueWith(request -> finishHold(request, held.handler()));
    }
  }
}
