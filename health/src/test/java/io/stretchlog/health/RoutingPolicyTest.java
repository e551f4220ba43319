package io.stretchlog.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import io.stretchlog.health.RoutingPolicy.Voter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case lists the statuses of nodes 0, 1, 2 and so on. */
class RoutingPolicyTest {
  private static final Map<String, NodeStatus> STATUSES =
      Map.ofEntries(
          Map.entry("healthy", createStatus(State.HEALTHY, Reason.NONE)),
          Map.entry("returned", createStatus(State.RECOVERING, Reason.RECENT_FAILURE)),
          Map.entry("backfilling", createStatus(State.RECOVERING, Reason.BACKFILLING)),
          Map.entry("slow", createStatus(State.SLOW, Reason.SLOW_DISK)),
          Map.entry("throttled", createStatus(State.DEGRADED, Reason.SLOW_PROCESS)),
          Map.entry("late", createStatus(State.DEGRADED, Reason.LATE_RESPONSES)),
          Map.entry("flapping", createStatus(State.DEGRADED, Reason.FLAPPING)),
          Map.entry("distant", createStatus(State.DEGRADED, Reason.SLOW_LINK)),
          Map.entry("full", createStatus(State.DEGRADED, Reason.DISK_FULL)),
          Map.entry("draining", new NodeStatus(State.HEALTHY, Reason.NONE, true, true, 0)),
          Map.entry("down", NodeStatus.UNREACHABLE));

  @ParameterizedTest
  @CsvSource({
    "healthy healthy healthy, 2, 2",
    "healthy healthy returned, 2, 0",
    "healthy healthy backfilling, 2, 0",
    "healthy healthy draining, 2, 0",
    "slow backfilling healthy, 1, 2",
    "slow backfilling returned, 0, 2",
    "slow healthy down, 0, 0",
    "slow healthy full, 0, 0",
    "flapping slow healthy, 0, 2",
    "full healthy down, 0, 1",
    "draining flapping full, 0, 1",
    "draining draining down, 0, 0"
  })
  void selectsTheLeaderThatSucceedsNodeZero(String names, int preferredNodeId, int expectedNodeId) {
    List<NodeStatus> statuses = parseStatuses(names);
    List<Voter> voters =
        listNodeIds(statuses).stream().map(id -> createVoter(id, statuses.get(id))).toList();
    for (long groupId = 0; groupId < 6; groupId++) {
      assertThat(
              RoutingPolicy.selectLeader(
                  groupId, voters.getFirst(), voters.subList(1, 3), preferredNodeId))
          .isEqualTo(expectedNodeId);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "healthy slow backfilling | [0, 1, 2]",
        "throttled healthy | [1]",
        "full flapping healthy | [2]",
        "throttled throttled full healthy | [0, 1, 3]",
        "distant flapping full healthy | [0, 1, 3]",
        "flapping flapping healthy | [2]",
        "flapping flapping flapping flapping flapping full healthy | [2, 3, 4, 6]",
        "flapping flapping flapping flapping | [0, 1, 2, 3]",
        "late healthy healthy | [1, 2]",
        "late throttled healthy | [0, 1, 2]",
        "late draining healthy | [0, 2]",
        "full draining healthy | [2]",
        "late draining healthy healthy | [2, 3]",
        "full flapping | [1]",
        "full full | [0, 1]"
      })
  void avoidsAGatewayOnlyForABetterOne(String names, String expectedNodeIds) {
    List<NodeStatus> statuses = parseStatuses(names);
    List<Integer> servingIds =
        listNodeIds(statuses).stream().filter(id -> statuses.get(id).acceptsClients()).toList();
    assertThat(RoutingPolicy.selectGatewayCandidates(servingIds, statuses.size(), statuses::get))
        .hasToString(expectedNodeIds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"slow healthy healthy | [0, 1, 2]", "full down healthy | [2, 0]"})
  void asksADegradedReplicaLastEvenIfItIsNearest(String names, String expectedNodeIds) {
    List<NodeStatus> statuses = parseStatuses(names);
    assertThat(RoutingPolicy.selectReplicaPath(0, listNodeIds(statuses), statuses::get, id -> id))
        .hasToString(expectedNodeIds);
  }

  @Test
  void asksARampingReplicaLastUnlessItHasTakenTheGroup() {
    NodeStatus ramping = new NodeStatus(State.RECOVERING, Reason.RECENT_FAILURE, true, false, 4);
    List<NodeStatus> statuses = List.of(ramping, STATUSES.get("healthy"), STATUSES.get("full"));
    Map<Boolean, Set<List<Integer>>> pathsByIsWithheld =
        LongStream.range(0, 64)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    ramping::withholdsGroup,
                    Collectors.mapping(
                        groupId ->
                            RoutingPolicy.selectReplicaPath(
                                groupId, listNodeIds(statuses), statuses::get, id -> id),
                        Collectors.toSet())));

    assertThat(pathsByIsWithheld.get(true)).containsExactly(List.of(1, 0, 2));
    assertThat(pathsByIsWithheld.get(false)).containsExactly(List.of(0, 1, 2));
  }

  private static List<NodeStatus> parseStatuses(String names) {
    return Arrays.stream(names.split(" ")).map(STATUSES::get).toList();
  }

  private static List<Integer> listNodeIds(List<NodeStatus> statuses) {
    return IntStream.range(0, statuses.size()).boxed().toList();
  }

  private static Voter createVoter(int nodeId, NodeStatus status) {
    return new Voter(nodeId, status, false, status.reason() == Reason.BACKFILLING);
  }

  private static NodeStatus createStatus(State state, Reason reason) {
    return new NodeStatus(state, reason, true, false, 0);
  }
}
