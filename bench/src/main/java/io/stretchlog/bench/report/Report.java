package io.stretchlog.bench.report;

import io.stretchlog.bench.check.AppliedFault;
import io.stretchlog.bench.check.IsolationTracker;
import io.stretchlog.bench.check.IsolationWindow;
import io.stretchlog.bench.load.Json;
import io.stretchlog.bench.load.RunClock;
import io.stretchlog.bench.load.ShardOutput;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The result of a run.
 *
 * @param regions by region, and under {@link #ALL_REGIONS} for all together
 * @param timelines by "REGION.SERIES"
 */
public record Report(
    Map<String, String> workload,
    Summary summary,
    List<StepReport> steps,
    CheckReport check,
    RunRecord run,
    List<IsolationWindow> isolationWindows,
    Map<String, RegionReport> regions,
    List<String> timelineColumns,
    Map<String, List<List<Number>>> timelines) {
  public static final String ALL_REGIONS = "all";
  public static final List<String> TIMELINE_COLUMNS =
      List.of("start_second", "count", "p50_ms", "p99_ms", "max_ms");

  public static Report buildReport(Workload workload, List<ShardOutput> outputs, RunRecord run) {
    Map<String, RegionReport> regions = new LinkedHashMap<>();
    Map<String, List<List<Number>>> timelines = new LinkedHashMap<>();
    for (String region : Workload.REGIONS) {
      RegionReport report =
          RegionReport.mergeOutputs(
              outputs.stream().filter(output -> output.shard().region().equals(region)).toList());
      regions.put(region, report);
      report.timelines().forEach((name, rows) -> timelines.put(region + "." + name, rows));
    }
    regions.put(ALL_REGIONS, RegionReport.mergeOutputs(outputs));
    RunClock clock = new RunClock(workload, outputs.getFirst().startEpochMs());
    long marginMs = run.faults() == null ? workload.getLong(Key.FAULT_MARGIN_MS) : 0;
    List<AppliedFault> faults =
        run.faults() == null ? listScheduledFaults(workload, clock, marginMs) : run.faults();
    List<IsolationWindow> windows =
        IsolationTracker.computeWindows(
            faults, clock.toEpochMs(clock.getWindowEndMicros()) - marginMs);
    List<String> survivingRegions =
        Workload.REGIONS.stream()
            .filter(region -> windows.stream().noneMatch(window -> window.region().equals(region)))
            .toList();
    Summary summary =
        Summary.computeSummary(
            workload,
            regions,
            survivingRegions,
            new ReturnedRegions(timelines, windows, clock),
            run);
    return new Report(
        workload.getEffectiveValues(),
        summary,
        StepReport.listSteps(workload, regions),
        CheckReport.checkRun(workload, outputs, faults, windows, summary),
        run,
        windows,
        regions,
        TIMELINE_COLUMNS,
        timelines);
  }

  public boolean hasPassed() {
    return check.verdict() == CheckReport.Verdict.PASS;
  }

  public RegionReport getRegion(String region) {
    return Objects.requireNonNull(regions.get(region), region);
  }

  public void writeJson(Path file) throws IOException {
    Files.writeString(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  /** Returns the readable summary. */
  public List<String> formatLines() {
    return new ReportFormatter(this).formatLines();
  }

  /** Without recorded faults, each scheduled one is uncertain by {@code fault.margin.ms}. */
  private static List<AppliedFault> listScheduledFaults(
      Workload workload, RunClock clock, long marginMs) {
    return workload.getFaults().stream()
        .map(fault -> {
          long epochMs =
              clock.toEpochMs(clock.getWindowStartMicros() + Math.round(fault.second() * 1e6));
          return new AppliedFault(
              fault.action(), fault.arguments(), epochMs - marginMs, epochMs + marginMs);
        })
        .toList();
  }
}
