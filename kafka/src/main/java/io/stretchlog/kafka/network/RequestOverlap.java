package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import java.util.Queue;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Decides which requests of a connection may run at the same time. */
final class RequestOverlap {
  private static final int MAX_ACTIVE_LOOKUP_COUNT = 1024;

  private RequestOverlap() {}

  /**
   * librdkafka looks up each partition in its own request, and each takes a round trip to a leader.
   * These run together like the partitions of one request, and are exclusive towards all others.
   */
  static boolean canOverlap(Frame frame, Queue<ClientRequest> activeRequests) {
    ClientRequest oldest = activeRequests.element();
    if (isSinglePartitionLookup(oldest.getFrame())) {
      return isSinglePartitionLookup(frame) && activeRequests.size() < MAX_ACTIVE_LOOKUP_COUNT;
    }
    return oldest.getOrdering() != Ordering.EXCLUSIVE && !isExclusive(frame);
  }

  private static boolean isSinglePartitionLookup(Frame frame) {
    return frame instanceof Frame.Request request
        && request.body() instanceof ListOffsetsRequest lookup
        && lookup.topics().size() == 1
        && lookup.topics().getFirst().partitions().size() == 1;
  }

  private static boolean isExclusive(Frame frame) {
    return !(frame instanceof Frame.Request request)
        || request.api().ordering() == Ordering.EXCLUSIVE;
  }
}
