package io.stretchlog.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.JoinGroupResponseData;

/**
 * Counts the last join of each classic member against the quota. The library keeps a join's
 * metadata in memory, also if no record ever contains it.
 */
final class JoinSizes {
  private final StateQuota quota;
  private final Map<MemberKey, Integer> sizesByMember = new HashMap<>();
  private long countedBytes;
  private boolean isClosed;

  JoinSizes(StateQuota quota) {
    this.quota = quota;
  }

  /** The member id of {@code key} is empty if only {@code response} will tell it. */
  void recordJoin(MemberKey key, int sizeBytes, CompletableFuture<JoinGroupResponseData> response) {
    addBytes(sizeBytes);
    if (key.memberId().isEmpty()) {
      response.thenAccept(
          data -> putSize(new MemberKey(key.groupId(), data.memberId()), sizeBytes));
    } else {
      putSize(key, sizeBytes);
    }
  }

  /** Releases the joins of members that {@code memberLister} no longer lists for their group. */
  void removeFormerMembers(Function<String, Set<String>> memberLister) {
    Map<String, Set<String>> memberIdsByGroupId = new HashMap<>();
    for (var entries = sizesByMember.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<MemberKey, Integer> entry = entries.next();
      MemberKey key = entry.getKey();
      if (!memberIdsByGroupId
          .computeIfAbsent(key.groupId(), memberLister)
          .contains(key.memberId())) {
        addBytes(-entry.getValue());
        entries.remove();
      }
    }
  }

  void close() {
    addBytes(-countedBytes);
    isClosed = true;
  }

  private void putSize(MemberKey key, int sizeBytes) {
    Integer previousBytes = sizesByMember.put(key, sizeBytes);
    if (previousBytes != null) {
      addBytes(-previousBytes);
    }
  }

  private void addBytes(long byteCount) {
    if (!isClosed) {
      countedBytes += byteCount;
      quota.addBytes(byteCount);
    }
  }
}
