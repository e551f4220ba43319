package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.resource.Resource;
import org.junit.jupiter.api.Test;

/** Coordinator lookup, administration and authorization. */
class GroupAdministrationTest {
  private static final List<String> GROUP_IDS =
      IntStream.range(0, 3).mapToObj(GroupCluster::createGroupId).toList();

  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  void findCoordinatorNamesALiveBrokerOfTheClientsRegion() {
    cluster.kill(1);
    for (short version : ApiKeys.FIND_COORDINATOR.allVersions()) {
      var request =
          new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData().setKey("any"))
              .build(version);
      var response = new FindCoordinatorResponse(cluster.connect(4).call(request.data(), version));
      assertThat(response.coordinators())
          .singleElement()
          .satisfies(coordinator -> assertThat(coordinator.nodeId()).isEqualTo(5));
    }
  }

  @Test
  void brokersOfOneRegionListEveryGroupOnce() {
    cluster.openRegionSessions();
    GROUP_IDS.forEach(groupId -> cluster.connect(0).commit(groupId, 1));
    for (int version : ApiKeys.LIST_GROUPS.allVersions()) {
      assertThat(
              Stream.of(2, 5)
                  .flatMap(
                      brokerIndex -> listGroups(cluster.connect(brokerIndex), version).stream()))
          .containsExactlyInAnyOrderElementsOf(GROUP_IDS);
    }
  }

  @Test
  void listingIsAnErrorAndNotPartialWhileAShardIsUnavailable() {
    cluster.openRegionSessions();
    cluster.network.isolateRegion("c");
    ListGroupsResponseData response = cluster.connect(2).call(new ListGroupsRequestData(), 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void descriptionsSpanShardsAndShowTheOriginalClient() {
    List<TestMember> members =
        List.of(
            TestMember.start(cluster, TestMember.Protocol.CLASSIC_STATIC, 4, GROUP_IDS.get(0)),
            TestMember.start(cluster, TestMember.Protocol.CONSUMER, 4, GROUP_IDS.get(2)));
    cluster.scheduler.runUntil(
        () -> members.stream().noneMatch(member -> member.partitions.isEmpty()), 10_000);
    for (int version : ApiKeys.DESCRIBE_GROUPS.allVersions()) {
      DescribeGroupsResponseData response =
          cluster
              .connect(5)
              .call(
                  new DescribeGroupsRequestData()
                      .setGroups(GROUP_IDS)
                      .setIncludeAuthorizedOperations(version >= 3),
                  version);
      assertThat(response.groups())
          .map(group -> group.groupId() + " " + group.groupState())
          .containsExactly(
              GROUP_IDS.get(0) + " Stable", GROUP_IDS.get(1) + " Dead", GROUP_IDS.get(2) + " Dead");
      assertThat(response.groups().getFirst().members())
          .map(member -> member.clientId() + member.clientHost())
          .containsExactly("test-client/127.0.0.9");
    }
    for (int version : ApiKeys.CONSUMER_GROUP_DESCRIBE.allVersions()) {
      ConsumerGroupDescribeResponseData response =
          cluster
              .connect(5)
              .call(new ConsumerGroupDescribeRequestData().setGroupIds(GROUP_IDS), version);
      assertThat(response.groups())
          .map(group -> Errors.forCode(group.errorCode()))
          .containsExactly(Errors.GROUP_ID_NOT_FOUND, Errors.GROUP_ID_NOT_FOUND, Errors.NONE);
      assertThat(
              response
                  .groups()
                  .getLast()
                  .members()
                  .getFirst()
                  .assignment()
                  .topicPartitions()
                  .getFirst()
                  .topicName())
          .isEqualTo(GroupCluster.TOPIC);
    }
  }

  @Test
  void deletionsSurviveTheCoordinator() {
    TestConnection client = cluster.connect(4);
    GROUP_IDS.forEach(groupId -> client.commit(groupId, 1));
    DeleteGroupsResponseData groups =
        client.call(
            new DeleteGroupsRequestData()
                .setGroupsNames(List.of(GROUP_IDS.get(0), "missing", GROUP_IDS.get(1))),
            2);
    assertThat(groups.results())
        .map(result -> Errors.forCode(result.errorCode()))
        .containsExactly(Errors.NONE, Errors.GROUP_ID_NOT_FOUND, Errors.NONE);

    OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(GROUP_IDS.get(2));
    request
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName(GroupCluster.TOPIC)
                .setPartitions(
                    List.of(
                        new OffsetDeleteRequestPartition().setPartitionIndex(0),
                        new OffsetDeleteRequestPartition().setPartitionIndex(99))));
    OffsetDeleteResponseData offsets = client.call(request, 0);
    var partitions = offsets.topics().find(GroupCluster.TOPIC).partitions();
    assertThat(Errors.forCode(partitions.find(0).errorCode())).isEqualTo(Errors.NONE);
    assertThat(Errors.forCode(partitions.find(99).errorCode()))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);

    cluster.kill(0);
    assertThat(GROUP_IDS).map(client::fetchOffset).containsOnly(-1L);
  }

  @Test
  void deniedGroupsAndTopicsAreRefusedOrHidden() {
    cluster.openRegionSessions();
    String groupId = GROUP_IDS.getFirst();
    GROUP_IDS.forEach(id -> cluster.connect(0).commit(id, 1));
    TestConnection noGroup = cluster.connect(1).deny(groupId).deny(Resource.CLUSTER_NAME);
    assertThat(noGroup.await(noGroup.sendCommit(groupId, 2)))
        .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(noGroup.await(noGroup.sendFetch(groupId, 9)).errorCode())
        .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED.code());
    assertThat(listGroups(noGroup, 5)).containsExactlyInAnyOrderElementsOf(GROUP_IDS.subList(1, 3));
    DeleteGroupsResponseData deletion =
        noGroup.call(new DeleteGroupsRequestData().setGroupsNames(List.of(groupId)), 2);
    assertThat(deletion.results().find(groupId).errorCode())
        .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED.code());

    TestConnection noTopic = cluster.connect(1).deny(GroupCluster.TOPIC);
    assertThat(noTopic.await(noTopic.sendCommit(groupId, 2, 10)))
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(
            noTopic
                .await(noTopic.sendFetch(groupId, 10))
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode())
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    assertThat(
            noTopic
                .await(
                    noTopic.sendFetch(
                        new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(null), 9))
                .topics())
        .isEmpty();
    assertThat(cluster.connect(2).fetchOffset(groupId)).isEqualTo(1);
  }

  @Test
  void invalidMembershipRequestsGetTheirErrors() {
    TestConnection client = cluster.connect(1);
    JoinGroupResponseData join =
        client.call(new JoinGroupRequestData().setGroupId("g").setSessionTimeoutMs(1), 9);
    assertThat(Errors.forCode(join.errorCode())).isEqualTo(Errors.INVALID_SESSION_TIMEOUT);
    HeartbeatResponseData heartbeat = client.call(new HeartbeatRequestData().setGroupId(""), 4);
    assertThat(Errors.forCode(heartbeat.errorCode())).isEqualTo(Errors.INVALID_GROUP_ID);
    ConsumerGroupHeartbeatResponseData consumer =
        client.call(
            new ConsumerGroupHeartbeatRequestData()
                .setGroupId("g")
                .setMemberId("m")
                .setMemberEpoch(-7),
            1);
    assertThat(consumer.errorMessage()).contains("-7");
    for (short version : ApiKeys.LEAVE_GROUP.allVersions()) {
      var request =
          new LeaveGroupRequest.Builder("g", List.of(new MemberIdentity().setMemberId("m")))
              .build(version);
      assertThat(
              new LeaveGroupResponse(client.<LeaveGroupResponseData>call(request.data(), version))
                  .error())
          .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }
  }

  @Test
  void oversizedRequestsAreRefusedAndTheGroupStaysUsable() {
    TestConnection client = cluster.connect(1);
    JoinGroupRequestData join =
        new JoinGroupRequestData()
            .setGroupId("g")
            .setSessionTimeoutMs(45_000)
            .setProtocolType("consumer");
    join.protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(new byte[MessageCodec.MAX_MESSAGE_BYTES]));
    assertThat(client.<JoinGroupResponseData>call(join, 9).errorCode())
        .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());

    cluster.putTopic("wide", 3_000);
    OffsetCommitRequestTopic topic = new OffsetCommitRequestTopic().setName("wide");
    IntStream.range(0, 3_000)
        .forEach(index ->
            topic
                .partitions()
                .add(
                    new OffsetCommitRequestPartition()
                        .setPartitionIndex(index)
                        .setCommittedMetadata("m".repeat(4_000))));
    OffsetCommitResponseData commit =
        client.call(new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(topic)), 9);
    assertThat(new OffsetCommitResponse(commit).errorCounts())
        .containsOnlyKeys(Errors.INVALID_COMMIT_OFFSET_SIZE);
    client.commit("g", 1);
  }

  private static List<String> listGroups(TestConnection client, int version) {
    ListGroupsResponseData response = client.call(new ListGroupsRequestData(), version);
    assertThat(response.errorCode()).isZero();
    return response.groups().stream().map(ListedGroup::groupId).toList();
  }
}
