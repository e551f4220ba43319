package io.stretchlog.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the cost of subscriptions' regular expressions, which the coordinator library compiles on
 * the event loop to validate them. RE2/J has no limits of its own: nested repetitions exhaust the
 * heap, nested groups and common prefixes of alternatives the stack, and folding the case of some
 * Unicode ranges does not finish.
 */
final class RegexLimits {
  private static final int MAX_LENGTH = 4_096;
  private static final int MAX_EXPANDED_LENGTH = 20_000;
  private static final int MAX_GROUP_COUNT = 500;

  /** The library compiles all expressions of a group at once, and stores the topics of each. */
  private static final int MAX_TOTAL_EXPANDED_LENGTH = 40_000;

  private static final int MAX_EXPRESSION_COUNT = 100;
  private static final Pattern CASE_FOLDING = Pattern.compile("\\(\\?[a-zA-Z-]*i");
  private static final Pattern UNICODE = Pattern.compile("[^\\p{ASCII}]|\\\\(?:[pP]|x\\{)");

  private static final String CHARACTER =
      "(?>\\\\(?:x\\{\\p{XDigit}+}|x\\p{XDigit}{2}|[0-7]{1,3}|.)|.)";
  private static final String CLASS_ESCAPE = "\\\\(?:[pP](?:\\{[^}]*}|.)|[dDsSwW])";
  private static final String CLASS_ITEM =
      "(?>\\[:\\^?[a-z]+:]|%s|%s(?:-(?!])%s)?)".formatted(CLASS_ESCAPE, CHARACTER, CHARACTER);

  /** The tokens of RE2's syntax. A repetition after a modifier applies to the operand before it. */
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "\\{(?:\\d+,)?(?<count>\\d{1,4}),?}",
              "(?<modifier>[*+?]|\\(\\?[a-zA-Z-]*\\))",
              "\\\\Q.*?(?:\\\\E|\\z)",
              "\\[\\^?+%s(?:(?!])%s)*+]?".formatted(CLASS_ITEM, CLASS_ITEM),
              CLASS_ESCAPE,
              CHARACTER),
          Pattern.DOTALL);

  private RegexLimits() {}

  /**
   * Throws INVALID_REGULAR_EXPRESSION unless a group that has {@code groupRegexes} may add {@code
   * regex}.
   */
  static void checkRegex(String regex, Set<String> groupRegexes) {
    if (groupRegexes.contains(regex)) {
      return;
    }
    String problem = findExceededLimit(regex);
    if (problem != null) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(problem);
    }
    double totalLength =
        getExpandedLength(regex)
            + groupRegexes.stream().mapToDouble(RegexLimits::getExpandedLength).sum();
    if (groupRegexes.size() >= MAX_EXPRESSION_COUNT || totalLength > MAX_TOTAL_EXPANDED_LENGTH) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(
          "a group can have %d distinct regular expressions, whose expanded lengths total %d"
              .formatted(MAX_EXPRESSION_COUNT, MAX_TOTAL_EXPANDED_LENGTH));
    }
  }

  /** Returns the limit that {@code regex} exceeds by itself, or null. */
  static @Nullable String findExceededLimit(String regex) {
    if (regex.length() > MAX_LENGTH) {
      return "the regular expression has more than " + MAX_LENGTH + " characters";
    }
    if (CASE_FOLDING.matcher(regex).find() && UNICODE.matcher(regex).find()) {
      return "topic names are ASCII, so other characters, \\p and \\x{...} are not supported with"
          + " (?i)";
    }
    if (regex.chars().filter(character -> character == '(').count() > MAX_GROUP_COUNT) {
      return "the regular expression has more than " + MAX_GROUP_COUNT + " groups";
    }
    if (regex.contains("\\Q\\E")) {
      return "an empty \\Q\\E is not supported, because it nests repetitions without a group";
    }
    return getExpandedLength(regex) > MAX_EXPANDED_LENGTH
        ? "the regular expression's length with its repetitions expanded exceeds "
            + MAX_EXPANDED_LENGTH
        : null;
  }

  /** Returns the length of {@code regex} with each repetition's operand written out. */
  private static double getExpandedLength(String regex) {
    Deque<Double> outerLengths = new ArrayDeque<>();
    double length = 0;
    double operandLength = 0;
    for (Matcher token = TOKEN.matcher(regex); token.find(); ) {
      String text = token.group();
      if (text.equals("(")) {
        outerLengths.push(length);
        length = 0;
      }
      length += text.length();
      if (token.group("count") != null) {
        int count = Integer.parseInt(token.group("count"));
        if (count > 1) {
          length += operandLength * (count - 1);
          operandLength *= count;
        }
      } else if (text.equals(")") && !outerLengths.isEmpty()) {
        operandLength = length;
        length += outerLengths.pop();
      } else if (token.group("modifier") != null) {
        operandLength += text.length();
      } else {
        operandLength = text.startsWith("[") ? 1 : text.length();
      }
    }
    return length + outerLengths.stream().mapToDouble(Double::doubleValue).sum();
  }
}
