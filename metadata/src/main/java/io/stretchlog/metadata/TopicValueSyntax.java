package io.stretchlog.metadata;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The legal values of a topic setting.
 *
 * @param description completes "the value must be"
 * @param normalizer returns the canonical form of a stripped value. For an illegal one it returns
 *     nothing or throws {@link NumberFormatException}.
 */
record TopicValueSyntax(
    ValueType type, String description, Function<String, Optional<String>> normalizer) {
  /** Named as in Kafka's protocol. */
  enum ValueType {
    BOOLEAN,
    STRING,
    INT,
    LONG,
    DOUBLE,
    LIST
  }

  static final TopicValueSyntax BOOLEAN = createChoice(ValueType.BOOLEAN, "true", "false");
  static final TopicValueSyntax FALSE = createChoice(ValueType.BOOLEAN, "false");
  static final TopicValueSyntax REPLICAS = ofList("\\*|[0-9]+:[0-9]+", "PARTITION:BROKER, or *");
  static final TopicValueSyntax RATIO =
      new TopicValueSyntax(
          ValueType.DOUBLE, "a number from 0 to 1", TopicValueSyntax::normalizeRatio);

  private static final int MAX_RATIO_DIGITS = 17;

  static TopicValueSyntax ofInt(int minimum, int maximum) {
    return createRange(ValueType.INT, minimum, maximum);
  }

  static TopicValueSyntax ofLong(long minimum) {
    return createRange(ValueType.LONG, minimum, Long.MAX_VALUE);
  }

  static TopicValueSyntax ofChoice(String... choices) {
    return createChoice(ValueType.STRING, choices);
  }

  /** Returns the syntax of a possibly empty list whose items match {@code itemRegex}. */
  static TopicValueSyntax ofList(String itemRegex, String itemDescription) {
    return new TopicValueSyntax(
        ValueType.LIST,
        "a comma-separated list of " + itemDescription,
        value -> {
          List<String> items =
              Arrays.stream(value.toLowerCase(Locale.ROOT).split(","))
                  .map(String::strip)
                  .filter(item -> !item.isEmpty())
                  .distinct()
                  .toList();
          return items.stream().allMatch(Pattern.compile(itemRegex).asMatchPredicate())
              ? Optional.of(String.join(",", items))
              : Optional.empty();
        });
  }

  /** Explains why values that Kafka accepts are refused. */
  TopicValueSyntax withReason(String reason) {
    return new TopicValueSyntax(type, description + ", because " + reason, normalizer);
  }

  Optional<String> normalizeValue(String value) {
    try {
      return normalizer.apply(value.strip());
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  private static TopicValueSyntax createRange(ValueType type, long minimum, long maximum) {
    return new TopicValueSyntax(
        type,
        "an integer from " + minimum + " to " + maximum,
        value ->
            Optional.of(Long.parseLong(value))
                .filter(number -> number >= minimum && number <= maximum)
                .map(String::valueOf));
  }

  private static TopicValueSyntax createChoice(ValueType type, String... choices) {
    return new TopicValueSyntax(
        type,
        String.join(" or ", choices),
        value -> Arrays.stream(choices).filter(value::equalsIgnoreCase).findFirst());
  }

  private static Optional<String> normalizeRatio(String value) {
    return Optional.of(Double.parseDouble(value))
        .filter(ratio -> ratio >= 0 && ratio <= 1)
        .map(ratio -> BigDecimal.valueOf(ratio).setScale(MAX_RATIO_DIGITS, RoundingMode.HALF_UP))
        .map(ratio -> ratio.stripTrailingZeros().toPlainString());
  }
}
