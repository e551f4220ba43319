package io.stretchlog.coordinator;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Removes a connection's member when its client asks for another id in the same group. KafkaJS can
 * handle an evicted id's UNKNOWN_MEMBER_ID after it has rejoined, and then discards its new id, for
 * which the rebalance would wait a session timeout. Its consumers share no connection.
 */
final class DiscardedMemberIds implements Connection.Attachment {
  private static final int KAFKAJS_JOIN_VERSION = 5;

  private @Nullable MemberKey joinedMember;

  static void recordJoin(KafkaRequest client, String memberId) {
    if (client.getBody().data() instanceof JoinGroupRequestData join
        && join.groupInstanceId() == null
        && client.getVersion() == KAFKAJS_JOIN_VERSION
        && ClientSoftware.isLegacyRequest(client)) {
      of(client).joinedMember = new MemberKey(join.groupId(), memberId);
    }
  }

  /** Call it after a join without a member id, so that the group does not become empty. */
  static void removeMember(GroupGateway gateway, KafkaRequest client, String groupId) {
    MemberKey member = of(client).joinedMember;
    if (member == null || !member.groupId().equals(groupId)) {
      return;
    }
    of(client).joinedMember = null;
    var leave = new LeaveGroupRequestData().setGroupId(groupId);
    leave
        .members()
        .add(
            new MemberIdentity()
                .setMemberId(member.memberId())
                .setReason("its client has discarded its id"));
    int version = ApiKeys.LEAVE_GROUP.latestVersion(false);
    var request = GroupGateway.createRequest(client, gateway.getShard(groupId), leave, version);
    var response = new LeaveGroupResponseData();
    var _ =
        gateway.forward(client, request.setClientVersion(version).build(), response, _ -> response);
  }

  private static DiscardedMemberIds of(KafkaRequest client) {
    return client.getConnection().getAttachment(DiscardedMemberIds.class, DiscardedMemberIds::new);
  }
}
