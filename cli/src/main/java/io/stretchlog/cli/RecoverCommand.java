package io.stretchlog.cli;

import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.local.ClusterAdmin;
import java.io.IOException;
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

  @Override
  void execute() throws IOException, InterruptedException {
    RecoveryInfo.Request request = new RecoveryInfo.Request(survivorBrokerId, topic, planId);
    RecoveryInfo recovery;
    try (ClusterAdmin admin = cluster.connect()) {
      recovery = admin.callWrite(client -> client.recoverFromSingleCopy(request));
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
          output.printLine(describeOutcome(recovery.isExecuted(), recovery.planId()));
        });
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
