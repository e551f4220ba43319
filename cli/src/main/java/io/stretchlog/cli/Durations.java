package io.stretchlog.cli;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Parses and formats the durations on the command line, such as {@code 500ms} or {@code 20s}. */
final class Durations {
  private static final Pattern SYNTAX =
      Pattern.compile("([0-9]{1,6}(?:\\.[0-9]+)?) ?(ms|s|m|min|h|d|)");

  private Durations() {}

  /** A number without a unit means seconds. */
  static Duration parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' is not a duration such as 500ms, 20s, 5m or 1h");
    }
    long unitMs =
        switch (matcher.group(2)) {
          case "ms" -> 1;
          case "m", "min" -> 60_000;
          case "h" -> 3_600_000;
          case "d" -> 86_400_000;
          default -> 1000;
        };
    return Duration.ofMillis(Math.round(Double.parseDouble(matcher.group(1)) * unitMs));
  }

  static String format(Duration duration) {
    return String.format(Locale.ROOT, "%.1f s", duration.toMillis() / 1000.0);
  }
}
