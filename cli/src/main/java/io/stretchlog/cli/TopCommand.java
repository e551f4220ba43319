package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.TrafficInfo;
import io.stretchlog.admin.TrafficInfo.ClientTraffic;
import io.stretchlog.admin.TrafficInfo.PartitionTraffic;
import io.stretchlog.admin.TrafficInfo.TopicTraffic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code stretchlog top}. */
@Command(
    name = "top",
    description =
        "Sample the traffic for a second, and show the busiest topics, partitions and clients.")
final class TopCommand extends AdminCommand {
  private static final int ROW_COUNT = 10;

  @Override
  void execute() throws IOException, InterruptedException {
    TrafficInfo traffic = cluster.call(AdminClient::getTraffic);
    output.print(traffic, () -> printTraffic(traffic));
  }

  private void printTraffic(TrafficInfo traffic) {
    TrafficTables tables = new TrafficTables(output);
    List<TopicTraffic> topics = new ArrayList<>(limitRows(traffic.topics()));
    topics.add(new TopicTraffic("(all)", traffic.total()));
    tables.printTable("TOPIC", topics, row -> List.of(row.topic()), TopicTraffic::rates);
    output.printLine("");
    tables.printTable(
        "TOPIC PARTITION",
        limitRows(traffic.partitions()),
        row -> List.of(row.topic(), row.partition()),
        PartitionTraffic::rates);
    output.printLine("");
    tables.printTable(
        "CLIENT PRINCIPAL ADDRESS",
        limitRows(traffic.clients()),
        row -> List.of(row.clientId(), row.principal(), row.address()),
        ClientTraffic::rates);
    tables.printUnavailableBrokers(traffic.unavailableBrokerIds());
  }

  private static <T> List<T> limitRows(List<T> rows) {
    return rows.subList(0, Math.min(ROW_COUNT, rows.size()));
  }
}
