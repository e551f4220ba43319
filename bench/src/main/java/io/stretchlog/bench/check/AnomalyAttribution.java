package io.stretchlog.bench.check;

import io.stretchlog.bench.workload.Fault;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Attributes duplicated and reordered messages to their producers' regions, and excuses those that
 * no server can prevent: the producer has no idempotence, and the message was outstanding when its
 * region's servers were killed, or one of them went silent. The client then resends it, in any
 * order, to a process that cannot tell it from a new message. It resends before it sends anything
 * newer, so a message that overtakes must have been outstanding too. See
 * journal/retries-without-idempotence.md.
 */
public final class AnomalyAttribution {
  /** The prefix of the totals that count excused anomalies, by violation. */
  public static final String EXCUSED_PREFIX = "excused_";

  private AnomalyAttribution() {}

  /**
   * Updates the merged {@code findings} of all shards.
   *
   * @param progressByProducer has only the producers without idempotence
   */
  public static void attributeAnomalies(
      Findings findings, List<AppliedFault> faults, Map<Integer, SendProgress> progressByProducer) {
    // One predicate per kill, each of which explains one more copy of a message.
    Map<Integer, List<IntPredicate>> resentSequences = new HashMap<>();
    Map<Findings.Anomaly, Integer> occurrenceCounts = new HashMap<>();
    progressByProducer.forEach((producer, progress) -> {
      for (AppliedFault fault : faults) {
        if ((fault.action() == Fault.Action.KILL_REGION
                || fault.action() == Fault.Action.SILENCE_BROKER)
            && fault.arguments().getFirst().equals(getRegion(producer))) {
          resentSequences
              .computeIfAbsent(producer, _ -> new ArrayList<>())
              .add(progress.findOutstandingSequences(fault));
        }
      }
    });
    for (Findings.Anomaly anomaly : findings.anomalies()) {
      int producer = Payload.getProducer(anomaly.id());
      findings.addTotal(anomaly.type() + "_from_" + getRegion(producer), 1);
      long resendCount =
          resentSequences.getOrDefault(producer, List.of()).stream()
              .filter(isResent -> isResent.test(Payload.getSequence(anomaly.id())))
              .filter(isResent -> isResent.test(Payload.getSequence(anomaly.newestId())))
              .count();
      if (occurrenceCounts.merge(anomaly, 1, Integer::sum) <= resendCount) {
        findings.removeViolation(anomaly.type());
        findings.addTotal(EXCUSED_PREFIX + anomaly.type(), 1);
      }
    }
  }

  static String getRegion(int producer) {
    return Workload.REGIONS.get(Topology.getProducerRegion(producer));
  }
}
