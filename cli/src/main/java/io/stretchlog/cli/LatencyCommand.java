package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.LatencyInfo;
import io.stretchlog.local.ClusterAdmin;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code stretchlog latency}. */
@Command(
    name = "latency",
    description = "Split the last 5 s of produce latency into queue, link and disk time.")
final class LatencyCommand extends AdminCommand {
  @Override
  void execute() throws IOException, InterruptedException {
    LatencyInfo latency;
    try (ClusterAdmin admin = cluster.connect()) {
      latency = admin.callWithoutLeader(AdminClient::getLatency);
    }
    output.print(
        latency,
        () ->
            output.printTable(
                "REGION STAGE SAMPLES P50-MS P99-MS SLOWEST-BROKER RETRANSMISSIONS/S",
                latency.stages(),
                LatencyCommand::formatRow));
  }

  private static List<?> formatRow(LatencyInfo.Stage stage) {
    return List.of(
        stage.region(),
        stage.peerRegion() == null ? stage.stage() : "link to " + stage.peerRegion(),
        stage.sampleCount(),
        formatNumber(stage.p50Millis()),
        formatNumber(stage.p99Millis()),
        Objects.toString(stage.slowestBrokerId(), ""),
        formatNumber(stage.retransmissionsPerSecond()));
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "" : String.format(Locale.ROOT, "%.1f", value);
  }
}
