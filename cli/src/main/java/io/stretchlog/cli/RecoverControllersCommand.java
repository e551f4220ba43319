package io.stretchlog.cli;

import io.stretchlog.admin.ControllerRecoveryInfo;
import io.stretchlog.local.ClusterAdmin;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stretchlog recover-controllers}. */
@Command(
    name = "recover-controllers",
    description = {
      "Last resort: rebuild the controllers from the brokers' metadata after two lost disks.",
      "All three must run on empty data directories. Without --accept-data-loss it only prints the"
          + " plan."
    })
final class RecoverControllersCommand extends AdminCommand {
  @Option(
      names = "--accept-data-loss",
      description = "Execute the plan. Changes that no reachable broker has stored are lost.")
  private boolean acceptDataLoss;

  @Override
  void execute() throws IOException, InterruptedException {
    ControllerRecoveryInfo recovery;
    try (ClusterAdmin admin = cluster.connect()) {
      recovery =
          admin.callWithoutLeader(client ->
              client.recoverControllers(new ControllerRecoveryInfo.Request(acceptDataLoss)));
    }
    output.print(
        recovery,
        () -> {
          output.printLine(
              "Broker %d has the newest metadata: version %d, with %d topics."
                  .formatted(
                      recovery.sourceBrokerId(),
                      recovery.metadataVersion(),
                      recovery.topicCount()));
          output.printLine(
              recovery.unreachableBrokerIds().isEmpty()
                  ? "All brokers are reachable."
                  : "Brokers " + recovery.unreachableBrokerIds() + " are not reachable.");
          output.printLine(recovery.warning());
          output.printLine(RecoverCommand.describeOutcome(recovery.isExecuted()));
        });
  }
}
