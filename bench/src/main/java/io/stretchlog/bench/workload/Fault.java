package io.stretchlog.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;

/**
 * One step of a workload's fault schedule.
 *
 * @param second counted from the end of the warm-up
 */
public record Fault(double second, Action action, List<String> arguments) {
  /** What a fault does. */
  public enum Action {
    ISOLATE("REGION"),
    CUT("REGION", "REGION"),
    CUT_ONE_WAY("REGION", "REGION"),
    HEAL,
    LOSS("PERCENT"),
    RTT("REGION", "REGION", "MS"),
    KILL_REGION("REGION"),
    START_REGION("REGION"),
    KILL_BROKER("REGION", "INDEX"),
    START_BROKER("REGION", "INDEX"),
    PAUSE_BROKER("REGION", "INDEX"),
    RESUME_BROKER("REGION", "INDEX"),
    WIPE_BROKER("REGION", "INDEX"),
    SNAPSHOT_BROKER("REGION", "INDEX"),
    RESTORE_BROKER("REGION", "INDEX"),
    THROTTLE_BROKER("REGION", "INDEX", "CPU_PERCENT"),
    FLAP_BROKER("REGION", "INDEX", "PAUSE_MS", "RUN_MS"),
    SILENCE_BROKER("REGION", "INDEX"),
    DROP_PACKETS("REGION", "INDEX", "PERCENT"),
    SLOW_DISK("REGION", "INDEX", "MS"),
    FILL_DISK("REGION", "INDEX"),
    RECOVER_BROKER("REGION", "INDEX"),
    MOVE_PRODUCERS("REGION"),
    RETURN_PRODUCERS("REGION"),
    ROLLING_RESTART;

    private final List<String> parameters;

    Action(String... parameters) {
      this.parameters = List.of(parameters);
    }

    public boolean targetsBroker() {
      return parameters.contains("INDEX");
    }

    /** Returns whether the action degrades a broker's machine, or ends that, and so needs root. */
    public boolean isMachineFault() {
      return EnumSet.range(THROTTLE_BROKER, RECOVER_BROKER).contains(this);
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Parses {@code SECOND ACTION ARGUMENTS; ...} and sorts the faults by time. */
  static List<Fault> parseSchedule(String schedule, int durationSeconds, int brokersPerRegion) {
    return Arrays.stream(schedule.split(";"))
        .filter(text -> !text.isBlank())
        .map(text -> parseFault(text.strip(), durationSeconds, brokersPerRegion))
        .sorted(Comparator.comparingDouble(Fault::second))
        .toList();
  }

  /** Returns the action and its arguments as written in a file. */
  public String formatAction() {
    return (action + " " + String.join(" ", arguments)).strip();
  }

  private static Fault parseFault(String text, int durationSeconds, int brokersPerRegion) {
    List<String> fields = List.of(text.split("\\s+"));
    if (fields.size() < 2 || !ValueType.ofDecimal(0, durationSeconds).isValid(fields.getFirst())) {
      throw createError(
          text, "SECOND ACTION ARGUMENTS, with SECOND from 0 to duration.s=" + durationSeconds);
    }
    Action action =
        Arrays.stream(Action.values())
            .filter(candidate -> candidate.toString().equals(fields.get(1)))
            .findFirst()
            .orElseThrow(() -> createError(text, "one of the actions " + List.of(Action.values())));
    List<String> arguments = fields.subList(2, fields.size());
    if (arguments.size() != action.parameters.size()) {
      throw createError(
          text, ("SECOND " + action + " " + String.join(" ", action.parameters)).strip());
    }
    for (int index = 0; index < arguments.size(); index++) {
      String parameter = action.parameters.get(index);
      ValueType type =
          switch (parameter) {
            case "REGION" -> ValueType.ofChoices(Workload.REGIONS.toArray(String[]::new));
            case "INDEX" -> ValueType.ofInteger(0, brokersPerRegion - 1);
            case "PERCENT" -> Key.LOSS_PERCENT.type;
            case "CPU_PERCENT" -> ValueType.ofDecimal(1, 100);
            default -> ValueType.ofDecimal(1, 10_000);
          };
      if (!type.isValid(arguments.get(index))) {
        throw createError(text, parameter + " to be " + type.description());
      }
    }
    if (arguments.size() > 1 && arguments.get(0).equals(arguments.get(1))) {
      throw createError(text, "two different regions");
    }
    return new Fault(Double.parseDouble(fields.getFirst()), action, arguments);
  }

  private static IllegalArgumentException createError(String text, String expected) {
    return new IllegalArgumentException(
        "workload key faults has '" + text + "'; expected " + expected);
  }
}
