package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One client's requests cause bounded work, and leave the other groups of their shard alone. */
class GroupRequestLimitsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);
  private static final String METADATA = "m".repeat(4_000);

  private final GroupCluster cluster = new GroupCluster(1);
  private final TestConnection client = cluster.connect(0);

  @Test
  void refusesRegularExpressionsThatAreTooExpensiveToCompile() {
    for (String regex :
        List.of(
            "(a{1000}){1000}",
            "a{1000}(?i){1000}",
            "(a{1000}[(]){1000}",
            "(a{1000}[](]){1000}",
            "(a{1000}[[:alpha:](]){1000}",
            "[+-[:alpha:](a{1000}){1000}]",
            "(a{1000}\\(){1000}",
            "(a{1000}\\Q(\\E){1000}",
            "a{1000}\\Q\\E{1,1000}",
            "a" + "\\Q\\E*".repeat(800),
            "(".repeat(2_000) + "a" + ")".repeat(2_000),
            ".".repeat(9_900) + "x|" + ".".repeat(9_900) + "y",
            "(?i)[b-\\x{1044e}]")) {
      assertThat(joinWithRegex("member", regex)).isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
    }
    assertThat(joinWithRegex("member", "(?i)orders-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"))
        .isEqualTo(Errors.NONE);
    assertThat(joinWithRegex("member", "\\p{L}+")).isEqualTo(Errors.NONE);
    // The parser recurses once for each element that two alternatives have in common.
    assertThat(joinWithRegex("member", ".".repeat(2_046) + "x|" + ".".repeat(2_046) + "y"))
        .isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "([0-9a-f]){8}-([0-9a-f]){4}-([0-9a-f]){4}-([0-9a-f]){4}-([0-9a-f]){12}",
        "([a-z]|-){1,64}\\.([a-z]|-){1,64}",
        "(\\w+\\.){1,10}(v\\d+-){0,10}[a-zA-Z0-9._-]{1,249}"
      })
  void acceptsConsecutiveRepetitions(String regex) {
    assertThat(joinWithRegex("member", regex)).isEqualTo(Errors.NONE);
  }

  @Test
  void limitsTheDistinctRegularExpressionsOfAGroup() {
    for (int index = 0; index < 100; index++) {
      assertThat(joinWithRegex("member-" + index, "topic-" + index)).isEqualTo(Errors.NONE);
    }
    assertThat(joinWithRegex("last", "topic-100")).isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
    assertThat(joinWithRegex("last", "topic-99")).isEqualTo(Errors.NONE);
  }

  @Test
  void slowRegularExpressionDelaysNoOtherGroup() {
    cluster.workerDelayMillis = 20_000;
    ConsumerTestMember member =
        (ConsumerTestMember) TestMember.start(cluster, Protocol.CONSUMER, 4, GROUP_ID);
    member.topicRegex = ".*s";
    cluster.startMembers(Protocol.CONSUMER, GroupCluster.createGroupId(0, "other-"), 0, 1);
    cluster.scheduler.runForMillis(5_000);
    assertThat(member.partitions).isEmpty();
    cluster.awaitBalance(List.of(member), 20_000);
  }

  @Test
  void idsThatCannotBeStoredAreRefusedWithoutUnloadingTheShard() {
    long loadCount = cluster.getStats(0).shardLoadCount();
    client.clientId = "\uFFFD".repeat(11_000);
    assertThat(joinWithRegex("member", "events")).isEqualTo(Errors.INVALID_REQUEST);
    client.clientId = "c".repeat(32_731);
    assertThat(joinClassic(null)).isEqualTo(Errors.INVALID_REQUEST);
    client.clientId = "c".repeat(32_730);
    assertThat(joinClassic("i".repeat(32_731))).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(joinClassic("i".repeat(32_730))).isEqualTo(Errors.NONE);

    cluster.scheduler.runForMillis(1_000);
    assertThat(cluster.getStats(0).shardLoadCount()).isEqualTo(loadCount);
  }

  /**
   * The topic names inside a classic member's metadata are stored as strings in a group of the
   * consumer protocol.
   */
  @Test
  void subscriptionThatCannotBeStoredIsRefusedWithoutUnloadingTheShard() {
    List<TestMember> members = cluster.startMembers(Protocol.CONSUMER, GROUP_ID, 1);
    long loadCount = cluster.getStats(0).shardLoadCount();
    byte[] name = new byte[11_000];
    Arrays.fill(name, (byte) 0xFF);
    byte[] metadata =
        ByteBuffer.allocate(name.length + 12)
            .putShort((short) 0)
            .putInt(1)
            .putShort((short) name.length)
            .put(name)
            .putInt(-1)
            .array();
    JoinGroupRequestData request = ClassicTestMember.createJoinRequest(GROUP_ID, "", "instance");
    request.protocols().forEach(protocol -> protocol.setMetadata(metadata));

    var response = client.<JoinGroupResponseData>send(request, 5);
    cluster.scheduler.runForMillis(3_000);

    assertThat(cluster.getStats(0).shardLoadCount()).isEqualTo(loadCount);
    assertThat(response).isCompleted();
    assertThat(response.join().errorCode()).isNotZero();
    cluster.awaitBalance(members, 0);
  }

  @Test
  void rebalanceTimeoutIsAtLeastOneSecond() {
    JoinGroupRequestData first =
        ClassicTestMember.createJoinRequest(GROUP_ID, "", null).setRebalanceTimeoutMs(0);
    JoinGroupResponseData joined = client.call(first, 3);
    client.call(
        new SyncGroupRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId()),
        1);

    var second = client.<JoinGroupResponseData>send(first, 3);

    assertThat(cluster.scheduler.runUntil(second::isDone, 2_000)).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void offsetFetchReturnsARepeatedGroupOrPartitionOnce() {
    client.await(client.sendCommit(GROUP_ID, 7, METADATA, 9));
    var topic =
        new OffsetFetchRequestTopics()
            .setName(GroupCluster.TOPIC)
            .setPartitionIndexes(List.of(0, 1, 0));
    var group = new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setTopics(List.of(topic, topic));

    OffsetFetchResponseData response =
        client.call(new OffsetFetchRequestData().setGroups(Collections.nCopies(2_000, group)), 9);

    assertThat(response.groups().size()).isOne();
    assertThat(
            response.groups().getFirst().topics().stream()
                .flatMap(result -> result.partitions().stream()))
        .extracting(OffsetFetchResponsePartitions::committedOffset)
        .containsExactly(7L, -1L);
  }

  @Test
  void offsetFetchOfManyGroupsReturnsEachInOrder() {
    List<String> groupIds = IntStream.range(0, 2_500).mapToObj(index -> "group-" + index).toList();
    client.commit(groupIds.getLast(), 7);
    var groups =
        groupIds.stream()
            .map(id -> new OffsetFetchRequestGroup().setGroupId(id).setTopics(null))
            .toList();

    OffsetFetchResponseData response =
        client.call(new OffsetFetchRequestData().setGroups(groups), 9);

    assertThat(response.groups().stream().map(OffsetFetchResponseGroup::groupId).toList())
        .isEqualTo(groupIds);
    assertThat(TestConnection.getOffset(response.groups().getLast())).isEqualTo(7);
  }

  @Test
  void concurrentLargeReadsBeyondTheBudgetGetARetriableError() {
    JoinGroupRequestData join = ClassicTestMember.createJoinRequest(GROUP_ID, "", null);
    join.protocols().forEach(protocol -> protocol.setMetadata(new byte[1_000_000]));
    JoinGroupResponseData joined = client.call(join, 3);
    client.call(
        new SyncGroupRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId()),
        1);
    var request = new DescribeGroupsRequestData().setGroups(List.of(GROUP_ID));

    var responses =
        IntStream.range(0, 40)
            .mapToObj(_ -> cluster.connect(0).<DescribeGroupsResponseData>send(request, 5))
            .toList();

    assertThat(
            responses.stream()
                .map(response ->
                    Errors.forCode(client.await(response).groups().getFirst().errorCode())))
        .containsOnly(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.<DescribeGroupsResponseData>call(request, 5).groups().getFirst().errorCode())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"(?:.?){300}x, true", "job-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}-.*, false"})
  void limitsThePatternThatIsMatchedAgainstEveryTransactionalId(String pattern, boolean isRefused) {
    ListTransactionsResponseData response =
        client.call(new ListTransactionsRequestData().setTransactionalIdPattern(pattern), 2);
    assertThat(response.errorCode() == Errors.INVALID_REGULAR_EXPRESSION.code())
        .isEqualTo(isRefused);
  }

  @Test
  void refusesListGroupsWithLargeFilters() {
    ListGroupsResponseData response =
        client.call(
            new ListGroupsRequestData().setStatesFilter(Collections.nCopies(1_000, "Stable")), 4);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.INVALID_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offsetsStopGrowingAtTheLimitOfAFollower(boolean isFollowerDown) {
    cluster.tuningByBrokerIndex = _ -> Tuning.DEFAULTS.with(Settings.GROUPS_MAX_STATE_MIB, 1);
    cluster.kill(2);
    cluster.startBroker(2);
    cluster.scheduler.runForMillis(5_000);
    if (isFollowerDown) {
      cluster.kill(2);
    }

    List<Errors> results =
        IntStream.range(0, 300)
            .mapToObj(index ->
                client.await(
                    client.sendCommit(GroupCluster.createGroupId(0, index + "-"), 7, METADATA, 9)))
            .toList();

    assertThat(results.indexOf(Errors.INVALID_COMMIT_OFFSET_SIZE)).isBetween(240, 262);
  }

  private Errors joinClassic(String instanceId) {
    JoinGroupResponseData response =
        client.call(ClassicTestMember.createJoinRequest(GROUP_ID, "", instanceId), 6);
    return Errors.forCode(response.errorCode());
  }

  private Errors joinWithRegex(String memberId, String regex) {
    ConsumerGroupHeartbeatResponseData response =
        client.call(
            new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId(memberId)
                .setRebalanceTimeoutMs(1_000)
                .setTopicPartitions(List.of())
                .setSubscribedTopicRegex(regex),
            1);
    return Errors.forCode(response.errorCode());
  }
}
