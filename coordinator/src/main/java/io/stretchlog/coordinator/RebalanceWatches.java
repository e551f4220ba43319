package io.stretchlog.coordinator;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/** A shard's classic heartbeats that wait for a rebalance: see {@link HeartbeatLongPoll}. */
final class RebalanceWatches {
  /** Waiting can delay a client's next successful heartbeat by 6 to 9 s. */
  private static final int MIN_SESSION_TIMEOUT_MILLIS = 15_000;

  private record Watch(ShardCall call, Supplier<HeartbeatResponseData> heartbeat, Timer timer) {}

  private final EventLoop loop;

  /** Has an entry for each classic group whose members' session timeouts allow waiting. */
  private final Map<String, Map<ShardCall, Watch>> watchesByGroupId = new LinkedHashMap<>();

  RebalanceWatches(EventLoop loop) {
    this.loop = loop;
  }

  /** Learns session timeouts from a record of the library, which has no accessor for them. */
  void observeRecord(CoordinatorRecord record) {
    if (!(record.key() instanceof GroupMetadataKey key)) {
      return;
    }
    if (record.value() != null
        && record.value().message() instanceof GroupMetadataValue group
        && group.members().stream()
            .allMatch(member -> member.sessionTimeout() >= MIN_SESSION_TIMEOUT_MILLIS)) {
      watchesByGroupId.computeIfAbsent(key.group(), _ -> new LinkedHashMap<>());
    } else {
      notifyGroupChanged(key.group());
      watchesByGroupId.remove(key.group());
    }
  }

  /**
   * Executes {@code heartbeat} now and after each change of the group, until it fails or the call's
   * wait ends.
   */
  void executeHeartbeat(String groupId, ShardCall call, Supplier<HeartbeatResponseData> heartbeat) {
    HeartbeatResponseData response = heartbeat.get();
    Map<ShardCall, Watch> watches = watchesByGroupId.get(groupId);
    int waitMillis = call.getRequest().getMaxWaitMillis();
    if (watches == null || waitMillis <= 0 || response.errorCode() != Errors.NONE.code()) {
      // The response grants nothing, so it need not wait for other members' writes.
      call.respond(response);
      return;
    }
    Timer timer =
        loop.scheduleMillis(
            waitMillis,
            () -> {
              watches.remove(call);
              call.respond(response);
            });
    watches.put(call, new Watch(call, heartbeat, timer));
  }

  /** Repeats the group's waiting heartbeats in a later task, outside the library's current call. */
  void notifyGroupChanged(String groupId) {
    Map<ShardCall, Watch> watches = watchesByGroupId.get(groupId);
    if (watches != null && !watches.isEmpty()) {
      loop.execute(
          () -> List.copyOf(watches.values()).forEach(watch -> repeatHeartbeat(watches, watch)));
    }
  }

  void notifyAllGroupsChanged() {
    watchesByGroupId.keySet().forEach(this::notifyGroupChanged);
  }

  private static void repeatHeartbeat(Map<ShardCall, Watch> watches, Watch watch) {
    ShardCall call = watch.call();
    if (call.isComplete()) {
      return;
    }
    try {
      HeartbeatResponseData response = watch.heartbeat().get();
      if (response.errorCode() == Errors.NONE.code()) {
        return;
      }
      call.respond(response);
    } catch (RuntimeException e) {
      call.respondWithError(e);
    }
    watch.timer().cancel();
    watches.remove(call);
  }
}
