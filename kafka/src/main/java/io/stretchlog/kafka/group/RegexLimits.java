package io.stretchlog.kafka.group;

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

  /** A repetition can contain another only if it follows a group. */
  private static final Pattern REPETITION =
      Pattern.compile("(?<outer>\\))?\\{(?:\\d+,)?(?<count>\\d{1,4}),?}");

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
          "a group can have %d distinct regular expressions, whose lengths times their repetition counts total %d"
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
        ? "the regular expression's length times its groups' repetition counts exceeds "
            + MAX_EXPANDED_LENGTH
        : null;
  }

  private static double getExpandedLength(String regex) {
    double length = regex.length();
    double factor = 1;
    for (Matcher repetition = REPETITION.matcher(regex); repetition.find(); ) {
      int count = Math.max(1, Integer.parseInt(repetition.group("count")));
      if (repetition.group("outer") == null) {
        length += count;
      } else {
        factor *= count;
      }
    }
    return length * factor;
  }
}
