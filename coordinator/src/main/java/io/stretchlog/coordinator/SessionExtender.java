package io.stretchlog.coordinator;

import org.apache.kafka.coordinator.group.GroupMetadataManager;

/**
 * Keeps a member's session while its heartbeats may be waiting at a silent broker. HAProxy closes
 * that connection only after 10.5 s, and several libraries default to a session timeout of 10 s.
 * See journal/proxy-closes.md.
 */
record SessionExtender(ShardTimers timers) {
  /** The silence is reported after 1 s or more, and a client has moved after 15 s. */
  private static final long EXTENSION_MILLIS = 14_000;

  void extendSession(MemberKey member) {
    // The library's method for the key of a classic group's member is not public.
    timers.postponeTimer(
        "heartbeat-" + member.groupId() + "-" + member.memberId(), EXTENSION_MILLIS);
    timers.postponeTimer(
        GroupMetadataManager.groupSessionTimeoutKey(member.groupId(), member.memberId()),
        EXTENSION_MILLIS);
  }
}
