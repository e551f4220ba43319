package io.stretchlog.coordinator;

import org.apache.kafka.coordinator.group.GroupMetadataManager;

/**
 * Keeps a member's session while its heartbeats may be waiting at a silent broker. HAProxy closes
 * that connection only after 9.9 s, and several libraries default to a session timeout of 10 s.
 * Apache Kafka restarts the sessions when it replaces a silent coordinator.
 */
record SessionExtender(ShardTimers timers) {
  /** The silence is reported after 3 s, so a client has 3 s from that close to reconnect. */
  private static final long EXTENSION_MILLIS = 10_000;

  void extendSession(MemberKey member) {
    // The library's method for the key of a classic group's member is not public.
    timers.postponeTimer(
        "heartbeat-" + member.groupId() + "-" + member.memberId(), EXTENSION_MILLIS);
    timers.postponeTimer(
        GroupMetadataManager.groupSessionTimeoutKey(member.groupId(), member.memberId()),
        EXTENSION_MILLIS);
  }
}
