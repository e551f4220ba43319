package io.stretchlog.bench.report;

import io.stretchlog.bench.check.AnomalyAttribution;
import io.stretchlog.bench.check.AppliedFault;
import io.stretchlog.bench.check.Findings;
import io.stretchlog.bench.check.IsolationWindow;
import io.stretchlog.bench.check.LogChecker;
import io.stretchlog.bench.check.SendProgress;
import io.stretchlog.bench.check.Violation;
import io.stretchlog.bench.load.ShardOutput;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The verdict of a run, and its evidence. */
public record CheckReport(
    Verdict verdict,
    Map<Violation, Long> violations,
    Map<String, Long> totals,
    List<String> examples,
    List<String> incompleteReasons) {

  /** {@code INCOMPLETE} means no violation, but something was not checked. */
  public enum Verdict {
    PASS,
    FAIL,
    INCOMPLETE
  }

  /** Merges the findings of the shards, and adds the checks that need all of them. */
  static CheckReport checkRun(
      Workload workload,
      List<ShardOutput> outputs,
      List<AppliedFault> faults,
      List<IsolationWindow> windows,
      Summary summary) {
    Findings findings = Findings.createEmpty();
    outputs.forEach(output -> findings.addAll(output.findings()));
    LogChecker.checkUnknownIds(findings);
    Map<Integer, SendProgress> sendProgress = new HashMap<>();
    outputs.forEach(output -> sendProgress.putAll(output.sendProgress()));
    Map<String, Map<String, Integer>> gatewayIndexes = new HashMap<>();
    outputs.stream()
        .filter(output -> output.shard().index() == 0)
        .forEach(output -> gatewayIndexes.put(output.shard().region(), output.gatewayIndexes()));
    AnomalyAttribution.attributeAnomalies(findings, faults, sendProgress, gatewayIndexes);
    for (IsolationWindow window : windows) {
      long ackCount =
          outputs.stream()
              .filter(output -> output.shard().region().equals(window.region()))
              .mapToLong(output -> window.countAcks(output.ackTimes(), output.startEpochMs()))
              .sum();
      findings.addViolation(Violation.ACK_WHILE_ISOLATED, ackCount, window.toString());
      findings.addTotal("acks_while_isolated", ackCount);
    }
    checkWaits(workload.getInt(Key.MAX_WAIT_MS), summary, findings);
    List<String> reasons = listIncompleteReasons(workload, outputs, findings);
    Verdict verdict =
        !findings.violations().isEmpty()
            ? Verdict.FAIL
            : reasons.isEmpty() ? Verdict.PASS : Verdict.INCOMPLETE;
    return new CheckReport(
        verdict, findings.violations(), findings.totals(), findings.examples(), reasons);
  }

  private static void checkWaits(int maxWaitMs, Summary summary, Findings findings) {
    if (maxWaitMs == 0) {
      return;
    }
    String limit = " with max.wait.ms=" + maxWaitMs;
    if (summary.failedSends() > 0 || summary.ackMs().max() > maxWaitMs) {
      findings.addViolation(
          Violation.ACK_WAIT_EXCEEDED,
          1,
          summary.ackMs().max() + " ms and " + summary.failedSends() + " failed sends" + limit);
    }
    if (summary.returnedFailedSends() > 0 || summary.maxReturnedAckMs() > maxWaitMs) {
      findings.addViolation(
          Violation.ACK_WAIT_EXCEEDED,
          1,
          "%s ms and %d failed sends from 15 s after a region's return%s"
              .formatted(summary.maxReturnedAckMs(), summary.returnedFailedSends(), limit));
    }
    if (summary.maxFirstDeliveryMs() > maxWaitMs) {
      findings.addViolation(
          Violation.DELIVERY_DELAY_EXCEEDED, 1, summary.maxFirstDeliveryMs() + " ms" + limit);
    }
  }

  private static List<String> listIncompleteReasons(
      Workload workload, List<ShardOutput> outputs, Findings findings) {
    List<String> reasons = new ArrayList<>();
    outputs.forEach(output -> reasons.addAll(output.incompleteReasons()));
    int shardCount = outputs.getFirst().shard().countAllShards();
    if (outputs.size() != shardCount) {
      reasons.add("found " + outputs.size() + " shard outputs; expected " + shardCount);
    }
    if (outputs.stream().map(ShardOutput::startEpochMs).distinct().count() > 1) {
      reasons.add("the shard outputs have different start times");
    }
    int partitionCount = new Topology(workload).getPartitionCount();
    if (findings.getTotal("partitions") != partitionCount) {
      reasons.add(
          "checked " + findings.getTotal("partitions") + " partitions; expected " + partitionCount);
    }
    if (findings.getTotal("acknowledged") == 0) {
      reasons.add("no acknowledged message was checked");
    }
    return reasons;
  }
}
