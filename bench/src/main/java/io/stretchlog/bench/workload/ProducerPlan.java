package io.stretchlog.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One producer instance, which sends the traffic of the workload's producer {@code role} for a
 * time. A producer that {@code move-producers} or {@code return-producers} moves ends, and a new
 * instance takes its role.
 *
 * @param id determines the instance's region
 * @param startMicros counted, like {@code endMicros}, from the start of the warm-up
 */
public record ProducerPlan(int id, int role, long startMicros, long endMicros) {
  public static List<ProducerPlan> listPlans(Workload workload) {
    int regionCount = Workload.REGIONS.size();
    int roleCount = workload.getInt(Key.PRODUCERS);
    int[] nextIds = new int[regionCount];
    Arrays.setAll(nextIds, region -> Math.ceilDiv(roleCount, regionCount) * regionCount + region);
    List<ProducerPlan> plans = new ArrayList<>();
    for (int role = 0; role < roleCount; role++) {
      int homeRegion = Topology.getProducerRegion(role);
      int id = role;
      long startMicros = 0;
      for (Fault fault : workload.getFaults()) {
        boolean isMove = fault.action() == Fault.Action.MOVE_PRODUCERS;
        if ((isMove || fault.action() == Fault.Action.RETURN_PRODUCERS)
            && fault.arguments().getFirst().equals(Workload.REGIONS.get(homeRegion))) {
          long moveMicros = workload.getMicros(Key.WARMUP_S) + Math.round(fault.second() * 1e6);
          plans.add(new ProducerPlan(id, role, startMicros, moveMicros));
          int regionOffset = isMove ? 1 + role / regionCount % (regionCount - 1) : 0;
          int region = (homeRegion + regionOffset) % regionCount;
          id = nextIds[region];
          nextIds[region] += regionCount;
          startMicros = moveMicros;
        }
      }
      plans.add(new ProducerPlan(id, role, startMicros, Long.MAX_VALUE));
    }
    return plans;
  }
}
