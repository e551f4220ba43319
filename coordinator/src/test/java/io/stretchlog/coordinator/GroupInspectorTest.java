package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.wire.Inspection;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The controller leader collects every shard's groups, so a shard's answer is bounded. */
class GroupInspectorTest {
  private final GroupCluster cluster = new GroupCluster(1);
  private final TestConnection client = cluster.connect(0);

  private Inspection.Response inspectGroups(Inspection.GroupQuery.Builder query) {
    var response = new CompletableFuture<Inspection.Response>();
    GroupCluster.Broker broker = cluster.getBroker(0);
    query.setShardGroupId(cluster.getRaftGroupId(0));
    broker
        .node()
        .getLoop()
        .execute(() -> broker.service().inspectGroups(query.build(), response::complete));
    return client.await(response);
  }

  @Test
  void longNamesAreShortenedAndStayDistinct() {
    String prefix = "\1".repeat(30_000);
    String name = GroupCluster.createGroupId(0, prefix + "a");
    client.commit(name, 7);
    client.commit(GroupCluster.createGroupId(0, prefix + "b"), 7);

    assertThat(inspectGroups(Inspection.GroupQuery.newBuilder()).getGroupsList())
        .extracting(Inspection.Group::getName)
        .hasSize(2)
        .doesNotHaveDuplicates()
        .extracting(String::length)
        .allMatch(length -> length < 300);
    assertThat(
            inspectGroups(Inspection.GroupQuery.newBuilder().setName(name))
                .getGroups(0)
                .getOffsets(0)
                .getOffset())
        .isEqualTo(7);
  }

  @Test
  void listingOmitsGroupsWithoutMembersPastItsLimit() {
    int groupCount = 12_000;
    String activeName = GroupCluster.createGroupId(0, "z".repeat(240));
    cluster.startMembers(TestMember.Protocol.CONSUMER, activeName, 0);
    IntStream.range(0, groupCount)
        .mapToObj(index ->
            client.sendCommit(GroupCluster.createGroupId(0, "g".repeat(240) + index + "-"), 7))
        .toList()
        .forEach(client::await);

    Inspection.Response response = inspectGroups(Inspection.GroupQuery.newBuilder());
    assertThat(response.getGroupsCount()).isBetween(1_000, groupCount - 1);
    assertThat(response.getGroups(0).getName()).isEqualTo(activeName);
    assertThat(response.getOmittedGroupCount())
        .isEqualTo(groupCount + 1 - response.getGroupsCount());
  }
}
