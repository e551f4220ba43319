package io.stretchlog.cli;

import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the standard output of a command. */
final class Output {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(names = "--json", description = "Print JSON instead of text.")
  private boolean isJson;

  /**
   * Prints {@code value} as JSON if {@code --json} is set, and runs {@code printText} otherwise.
   */
  void print(Object value, Runnable printText) throws IOException {
    if (isJson) {
      printJson(value);
    } else {
      printText.run();
    }
  }

  boolean isJson() {
    return isJson;
  }

  /** Prints the outcome of a command that returns no data. */
  void printMessage(String message) throws IOException {
    print(Map.of("message", message), () -> printLine(message));
  }

  void printJson(Object value) throws IOException {
    DefaultPrettyPrinter printer =
        new DefaultPrettyPrinter(
            Separators.createDefaultInstance()
                .withObjectFieldValueSpacing(Separators.Spacing.AFTER));
    spec.commandLine()
        .getOut()
        .println(new ObjectMapper().writer(printer).writeValueAsString(value));
  }

  void printLine(String line) {
    spec.commandLine().getOut().println(escapeControlCharacters(line));
  }

  /** Progress and warnings go to standard error, so that standard output stays parsable. */
  void printNotice(String line) {
    spec.commandLine().getErr().println(escapeControlCharacters(line));
  }

  /**
   * Prints {@code items} in aligned columns; {@code header} has the titles, separated by spaces.
   */
  <T> void printTable(String header, Collection<T> items, Function<T, List<?>> toRow) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of(header.split(" ")));
    items.forEach(item -> rows.add(toRow.apply(item).stream().map(Output::formatCell).toList()));
    int[] widths = new int[rows.getFirst().size()];
    rows.forEach(
        row -> Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length())));
    for (List<String> row : rows) {
      printLine(
          IntStream.range(0, widths.length)
              .mapToObj(
                  column -> row.get(column) + " ".repeat(widths[column] - row.get(column).length()))
              .collect(Collectors.joining("  "))
              .stripTrailing());
    }
  }

  /** Keeps users' text from moving the cursor or forging a line. */
  static String escapeControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private static String formatCell(Object value) {
    String text =
        switch (value) {
          case Boolean flag -> flag ? "yes" : "no";
          case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
          case Integer id when id < 0 -> "";
          case Collection<?> values ->
              values.stream().map(String::valueOf).collect(Collectors.joining(","));
          default -> value.toString();
        };
    return text.isEmpty() ? "-" : text;
  }
}
