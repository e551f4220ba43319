package io.stretchlog.coordinator;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a member reads.
 *
 * @param isKnown false for another protocol than that of consumers, or for malformed metadata
 * @param topics includes those that {@code regexes} have matched
 */
record TopicSubscription(
    boolean isKnown, Set<String> names, Set<String> regexes, Set<String> topics) {
  static final TopicSubscription UNKNOWN =
      new TopicSubscription(false, Set.of(), Set.of(), Set.of());

  /** Returns a subscription of the consumer protocol; {@code regex} is empty for none. */
  static TopicSubscription of(
      Collection<String> names, String regex, Collection<String> matchedTopics) {
    Set<String> topics = new HashSet<>(names);
    topics.addAll(matchedTopics);
    return new TopicSubscription(
        true, new HashSet<>(names), regex.isEmpty() ? Set.of() : Set.of(regex), topics);
  }

  /** Parses the protocol metadata of a classic member. Every version starts like version 0. */
  static TopicSubscription parseMetadata(@Nullable String protocolType, byte[] metadata) {
    if (!ConsumerProtocol.PROTOCOL_TYPE.equals(protocolType)) {
      return UNKNOWN;
    }
    try {
      ByteBuffer buffer = ByteBuffer.wrap(metadata);
      ConsumerProtocol.deserializeVersion(buffer);
      return of(
          ConsumerProtocol.deserializeConsumerProtocolSubscription(buffer, (short) 0).topics(),
          "",
          List.of());
    } catch (SchemaException e) {
      return UNKNOWN;
    }
  }

  /** Returns a parser of the join's subscription, which retains only its bytes. */
  static Supplier<TopicSubscription> createParser(JoinGroupRequestData join) {
    String protocolType = join.protocolType();
    byte[] metadata =
        join.protocols().isEmpty() ? new byte[0] : join.protocols().iterator().next().metadata();
    return () -> parseMetadata(protocolType, metadata);
  }

  static TopicSubscription mergeAll(Iterable<TopicSubscription> subscriptions) {
    TopicSubscription merged =
        new TopicSubscription(true, new HashSet<>(), new HashSet<>(), new HashSet<>());
    for (TopicSubscription subscription : subscriptions) {
      if (!subscription.isKnown) {
        return UNKNOWN;
      }
      merged.names.addAll(subscription.names);
      merged.regexes.addAll(subscription.regexes);
      merged.topics.addAll(subscription.topics);
    }
    return merged;
  }

  /**
   * Returns whether this has all topics of {@code other}; unknown subscriptions equal any. Only an
   * equal expression covers an expression, because that of a joining member is not resolved yet.
   */
  boolean covers(TopicSubscription other) {
    return !isKnown || (topics.containsAll(other.names) && regexes.containsAll(other.regexes));
  }
}
