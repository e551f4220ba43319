package io.stretchlog.cli;

import io.stretchlog.controller.api.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stretchlog permit check-region}, which the Helm chart runs before an uninstallation. */
@Command(
    name = "check-region",
    description = {
      "Fail unless a whole region could stop now: both others are in sync and hold no permit.",
      "It reserves nothing."
    })
final class CheckRegionCommand extends AdminCommand {
  @Parameters(paramLabel = "R", description = "The region that is to stop.")
  private String regionName;

  @Override
  void execute() throws IOException, InterruptedException {
    List<String> blockers = listBlockers(cluster.getStatus());
    if (!blockers.isEmpty()) {
      throw new CommandException(
          "region " + regionName + " must not stop: " + String.join("; ", blockers));
    }
    output.printMessage("Both other regions are in sync and hold no permit.");
  }

  private List<String> listBlockers(ClusterStatus status) {
    if (status.isStale()) {
      return List.of("controller " + status.controllerId() + " cannot reach a leader");
    }
    ClusterStatus.RegionStatus region =
        status.regions().stream()
            .filter(candidate -> candidate.name().equals(regionName))
            .findFirst()
            .orElseThrow(
                () -> new CommandException("the cluster has no region '" + regionName + "'"));
    List<String> blockers = new ArrayList<>();
    if (!region.canBeLost()) {
      blockers.add(region.dependentGroupCount() + " groups would lose their in-sync majority");
    }
    status.permits().stream()
        .filter(permit -> !permit.region().equals(regionName))
        .map(permit ->
            "permit %d of region %s is %s"
                .formatted(permit.permitId(), permit.region(), permit.state()))
        .forEach(blockers::add);
    return blockers;
  }
}
