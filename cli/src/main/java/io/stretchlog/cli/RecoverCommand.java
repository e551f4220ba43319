package io.stretchlog.cli;

import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.local.ClusterAdmin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stretchlog recover-from-single-copy}. */
@Command(
    name = "recover-from-single-copy",
    description = {
      "Last resort: revive partitions that have lost two replicas for good.",
      "Without --accept-data-loss it only prints the plan."
    })
final class RecoverCommand extends AdminCommand {
  private static final long LEASE_POLL_MILLIS = 10_000;

  @Option(
      names = "--survivor",
      paramLabel = "ID",
      required = true,
      description = "The broker that holds the remaining copies.")
  private int survivorBrokerId;

  @Option(names = "--topic", paramLabel = "NAME", description = "Default: all topics.")
  private @Nullable String topic;

  @Option(
      names = "--accept-data-loss",
      paramLabel = "PLAN",
      description =
          "Execute the plan with this id, unless it has changed. Acknowledged messages may be"
              + " lost.")
  private @Nullable String planId;

  @Option(
      names = "--ended-node",
      paramLabel = "ID",
      description =
          "State that the process of this unreachable node, which the plan names, has ended and"
              + " stays stopped while an abandoned broker may run. Repeatable.")
  private List<Integer> endedNodeIds = new ArrayList<>();

  @Override
  void execute() throws IOException, InterruptedException {
    RecoveryInfo recovery;
    try (ClusterAdmin admin = cluster.connect()) {
      if (planId != null) {
        awaitLeaseExpiry(admin, planId);
      }
      recovery = sendRequest(admin, planId);
    }
    output.print(
        recovery,
        () -> {
          if (recovery.partitions().isEmpty()) {
            output.printLine(
                "No partition depends on broker "
                    + survivorBrokerId
                    + " alone. Nothing was changed.");
            return;
          }
          output.printTable(
              "PARTITION LAST-INDEX ABANDONED-BROKERS LOST-OFFSETS",
              recovery.partitions(),
              partition ->
                  List.of(
                      partition.partition(),
                      partition.lastIndex(),
                      partition.abandonedBrokerIds(),
                      partition.lostRanges().stream()
                          .map(range -> range.fromOffset() + "-" + (range.toOffset() - 1))
                          .toList()));
          output.printLine(recovery.warning());
          for (int nodeId : recovery.unfencedNodeIds()) {
            output.printLine(
                "Node %1$d does not answer, and could let the abandoned copies acknowledge writes. Start it, or make sure that its process has ended and add --ended-node %1$d."
                    .formatted(nodeId));
          }
          output.printLine(describeOutcome(recovery.isExecuted(), recovery.planId()));
        });
  }

  /** Returns early if the execution will be refused for another reason. */
  private void awaitLeaseExpiry(ClusterAdmin admin, String acceptedPlanId)
      throws IOException, InterruptedException {
    RecoveryInfo plan = sendRequest(admin, null);
    while (plan.leaseWaitMillis() > 0
        && plan.unfencedNodeIds().isEmpty()
        && acceptedPlanId.equals(plan.planId())) {
      output.printNotice(
          "Waiting %d s for the write leases of the abandoned brokers to expire."
              .formatted(Math.ceilDiv(plan.leaseWaitMillis(), 1_000)));
      Thread.sleep(Math.min(plan.leaseWaitMillis(), LEASE_POLL_MILLIS));
      plan = sendRequest(admin, null);
    }
  }

  private RecoveryInfo sendRequest(ClusterAdmin admin, @Nullable String acceptedPlanId)
      throws IOException, InterruptedException {
    RecoveryInfo.Request request =
        new RecoveryInfo.Request(
            survivorBrokerId, topic, acceptedPlanId != null, acceptedPlanId, endedNodeIds);
    return admin.callWrite(client -> client.recoverFromSingleCopy(request));
  }

  static String describeOutcome(boolean isExecuted, String planId) {
    return isExecuted
        ? "The recovery has started."
        : "Nothing was changed. Add --accept-data-loss " + planId + " to execute this plan.";
  }

  static String describeOutcome(boolean isExecuted) {
    return isExecuted
        ? "The recovery has started."
        : "Nothing was changed. Add --accept-data-loss to execute this plan.";
  }
}
