package io.stretchlog.cli;

import io.stretchlog.admin.TrafficInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Prints tables whose last columns are traffic rates. */
record TrafficTables(Output output) {
  <T> void printTable(
      String header,
      List<T> rows,
      Function<T, List<?>> toCells,
      Function<T, TrafficInfo.Rates> toRates) {
    output.printTable(
        header + " RECORDS/S WRITTEN-BYTES/S READ-BYTES/S",
        rows,
        row -> {
          TrafficInfo.Rates rates = toRates.apply(row);
          List<Object> cells = new ArrayList<>(toCells.apply(row));
          cells.addAll(
              List.of(
                  rates.writtenRecordsPerSecond(),
                  rates.writtenBytesPerSecond(),
                  rates.readBytesPerSecond()));
          return cells;
        });
  }

  void printUnavailableBrokers(List<Integer> brokerIds) {
    if (!brokerIds.isEmpty()) {
      output.printNotice(
          "The rates omit the clients of brokers " + brokerIds + ", which did not answer.");
    }
  }
}
