package io.stretchlog.cli;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.metadata.Permit;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog permit check-region}, which the Helm chart runs before an uninstallation. */
@Command(
    name = "check-region",
    description = {
      "Fail unless a whole region could stop now: both others are in sync and hold no permit.",
      "Without --reserve it changes nothing."
    })
final class CheckRegionCommand extends AdminCommand {
  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(30);

  @Parameters(paramLabel = "R", description = "The region that is to stop.")
  private String regionName;

  @Option(
      names = "--reserve",
      description =
          "Also acquire the permit of the region's controller, which keeps the other regions from"
              + " stopping until it is back.")
  private boolean reservesRegion;

  @Override
  void execute() throws IOException, InterruptedException {
    ClusterStatus status = cluster.getStatus();
    requireNoBlockers(status, _ -> true);
    if (!reservesRegion) {
      output.printMessage("Both other regions are in sync and hold no permit.");
      return;
    }
    int controllerId =
        status.controllers().stream()
            .filter(node -> node.region().equals(regionName))
            .findFirst()
            .orElseThrow()
            .id();
    // Of two regions that ask at once, the second waits behind the first and must not fail its
    // check.
    PermitInfo permit =
        new PermitRequests(
                cluster,
                output,
                admin -> requireNoBlockers(admin.getStatus(), open -> open.state().isActive()))
            .acquirePermit(
                controllerId,
                false,
                Permit.formatRegionStopReason(regionName),
                RESERVATION_TIMEOUT);
    output.printMessage(
        "Stop region "
            + regionName
            + " now. Permit "
            + permit.permitId()
            + " ends when controller "
            + controllerId
            + " is back and in sync.");
  }

  private void requireNoBlockers(ClusterStatus status, Predicate<PermitInfo> isBlocking) {
    List<String> blockers = listBlockers(status, isBlocking);
    if (!blockers.isEmpty()) {
      throw new CommandException(
          "region " + regionName + " must not stop: " + String.join("; ", blockers));
    }
  }

  private List<String> listBlockers(ClusterStatus status, Predicate<PermitInfo> isBlocking) {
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
        .filter(permit -> !permit.region().equals(regionName) && isBlocking.test(permit))
        .map(permit ->
            "permit %d of region %s is %s"
                .formatted(permit.permitId(), permit.region(), permit.state()))
        .forEach(blockers::add);
    return blockers;
  }
}
