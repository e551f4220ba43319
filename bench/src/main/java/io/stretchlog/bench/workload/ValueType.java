package io.stretchlog.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The valid values of a workload key; {@code description} completes "expected ...". */
record ValueType(String description, Predicate<String> predicate) {
  static ValueType ofInteger(long min, long max) {
    return new ValueType(
        "an integer from " + min + " to " + max,
        text -> {
          long value = Long.parseLong(text);
          return value >= min && value <= max;
        });
  }

  static ValueType ofDecimal(int min, int max) {
    return new ValueType(
        "a number from " + min + " to " + max,
        text ->
            text.matches("[+-]?[0-9.]+(e[+-]?[0-9]+)?")
                && Double.parseDouble(text) >= min
                && Double.parseDouble(text) <= max);
  }

  static ValueType ofTriple(int max) {
    ValueType element = ofDecimal(0, max);
    return new ValueType(
        "three comma-separated numbers from 0 to " + max,
        text -> {
          String[] fields = text.split(",", -1);
          return fields.length == 3
              && Arrays.stream(fields).map(String::strip).allMatch(element::isValid);
        });
  }

  static ValueType ofList(int min, int max) {
    ValueType element = ofDecimal(min, max);
    return new ValueType(
        "comma-separated numbers from " + min + " to " + max,
        text ->
            text.isEmpty()
                || Arrays.stream(text.split(",", -1))
                    .map(String::strip)
                    .allMatch(element::isValid));
  }

  static ValueType ofChoices(String... choices) {
    return new ValueType("one of " + String.join(", ", choices), List.of(choices)::contains);
  }

  static ValueType ofPattern(String description, String pattern) {
    return new ValueType(description, text -> text.matches(pattern));
  }

  boolean isValid(String text) {
    try {
      return predicate.test(text);
    } catch (NumberFormatException e) {
      return false;
    }
  }
}
