package io.stretchlog.coordinator;

import io.stretchlog.coordinator.AssignedOffsets.Position;
import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Caches the result of one test of all positions of a group, for 1 ms per partition. An outage
 * repeats such tests at every tick and at every refused join.
 */
final class GroupVerdicts {
  private final EventLoop loop;
  private final AssignedOffsets offsets;
  private final Map<String, Boolean> verdictsByGroupId = new HashMap<>();

  GroupVerdicts(EventLoop loop, AssignedOffsets offsets) {
    this.loop = loop;
    this.offsets = offsets;
  }

  boolean getVerdict(String groupId, Predicate<List<Position>> test) {
    Boolean verdict = verdictsByGroupId.get(groupId);
    if (verdict == null) {
      List<Position> positions = offsets.listPositions(groupId);
      verdict = test.test(positions);
      verdictsByGroupId.put(groupId, verdict);
      loop.scheduleMillis(positions.size(), () -> verdictsByGroupId.remove(groupId));
    }
    return verdict;
  }
}
