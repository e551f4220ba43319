package io.stretchlog.bench.check;

import io.stretchlog.bench.workload.Fault;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Attributes duplicated and reordered messages to their producers' regions, and excuses those that
 * no server can prevent: the producer has no idempotence, and the message was outstanding when its
 * region's servers were killed, or its partition's gateway went silent. The client then resends it,
 * in any order, to a process that cannot tell it from a new message. It resends before it sends
 * anything newer, so a message that overtakes must have been outstanding too. See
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
   * @param gatewayIndexes by region and partition, the gateway's index before the first fault
   */
  public static void attributeAnomalies(
      Findings findings,
      List<AppliedFault> faults,
      Map<Integer, SendProgress> progressByProducer,
      Map<String, Map<String, Integer>> gatewayIndexes) {
    // One predicate per fault, each of which explains one more copy of a message.
    Map<Integer, List<Predicate<Findings.Anomaly>>> excuses = new HashMap<>();
    Map<Findings.Anomaly, Integer> occurrenceCounts = new HashMap<>();
    progressByProducer.forEach((producer, progress) -> {
      String region = getRegion(producer);
      excuses.put(
          producer,
          listExcuses(region, progress, faults, gatewayIndexes.getOrDefault(region, Map.of())));
    });
    for (Findings.Anomaly anomaly : findings.anomalies()) {
      int producer = Payload.getProducer(anomaly.id());
      findings.addTotal(anomaly.type() + "_from_" + getRegion(producer), 1);
      long resendCount =
          excuses.getOrDefault(producer, List.of()).stream()
              .filter(excuse -> excuse.test(anomaly))
              .count();
      if (occurrenceCounts.merge(anomaly, 1, Integer::sum) <= resendCount) {
        findings.removeViolation(anomaly.type());
        findings.addTotal(EXCUSED_PREFIX + anomaly.type(), 1);
      }
    }
  }

  private static List<Predicate<Findings.Anomaly>> listExcuses(
      String region,
      SendProgress progress,
      List<AppliedFault> faults,
      Map<String, Integer> gatewayIndexes) {
    List<Predicate<Findings.Anomaly>> excuses = new ArrayList<>();
    // A silent broker may also be the substitute of one that an earlier fault has hit.
    Set<Integer> failedIndexes = new HashSet<>();
    for (AppliedFault fault : faults) {
      if (fault.arguments().isEmpty() || !fault.arguments().getFirst().equals(region)) {
        continue;
      }
      if (fault.action().targetsBroker()) {
        failedIndexes.add(Integer.parseInt(fault.arguments().get(1)));
      }
      boolean isRegional = fault.action() == Fault.Action.KILL_REGION;
      if (isRegional || fault.action() == Fault.Action.SILENCE_BROKER) {
        IntPredicate isResent = progress.findOutstandingSequences(fault);
        Set<Integer> indexes = Set.copyOf(failedIndexes);
        excuses.add(anomaly ->
            (isRegional || indexes.contains(gatewayIndexes.getOrDefault(anomaly.partition(), -1)))
                && isResent.test(Payload.getSequence(anomaly.id()))
                && isResent.test(Payload.getSequence(anomaly.newestId())));
      }
    }
    return excuses;
  }

  static String getRegion(int producer) {
    return Workload.REGIONS.get(Topology.getProducerRegion(producer));
  }
}
