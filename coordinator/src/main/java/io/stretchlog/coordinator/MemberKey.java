package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.MemberRecord;
import java.util.Comparator;

/** Identifies a member of a consumer group. */
record MemberKey(String groupId, String memberId) implements Comparable<MemberKey> {
  private static final Comparator<MemberKey> ORDER =
      Comparator.comparing(MemberKey::groupId).thenComparing(MemberKey::memberId);

  /** Keeps hash maps fast when a client chooses ids with equal hash codes. */
  @Override
  public int compareTo(MemberKey other) {
    return ORDER.compare(this, other);
  }

  static MemberKey of(MemberRecord record) {
    return new MemberKey(record.getGroupId(), record.getMemberId());
  }
}
