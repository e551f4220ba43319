package io.stretchlog.simulator;

import io.stretchlog.partition.remote.RemoteTier.LoopServices;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Another thread measures the free space, so it can change between two reads in one task. */
class EvictionRaceTest extends TieredFixture {
  @Test
  void evictionIsSkippedIfTheFreeSpaceRisesAtItsStart() throws ReflectiveOperationException {
    lowFreeBytes = 1;
    startCluster();
    alterTopic("local.retention.ms", -1);
    randomizeFreeBytes(1);

    appendRecords(1, 1_500);

    awaitEviction(1);
    assertRecords(1);
  }

  @Test
  void uploadIsSkippedIfTheFreeSpaceRisesAtItsStart() throws ReflectiveOperationException {
    lowFreeBytes = 1;
    startCluster();
    getBucket(1).faults = _ -> Fault.REFUSAL;
    appendRecords(1, 3);
    cluster.scheduler.runForMillis(120_000);
    cluster.kill(1);
    appendRecords(2, 300);
    awaitEviction(2, 3);
    // The first records of broker 1 then end at a gap that no region can fill.
    List.of(2, 3).forEach(brokerId -> getBucket(brokerId).faults = _ -> Fault.REFUSAL);
    List.of(2, 3).forEach(this::restartBroker);
    getBucket(1).faults = request -> request.matches("PUT .*v1") ? Fault.REFUSAL : Fault.NONE;
    cluster.start(1);
    randomizeFreeBytes(1);
    cluster.scheduler.runForMillis(300_000);

    buckets.values().forEach(bucket -> bucket.faults = _ -> Fault.NONE);
    awaitEviction(1);
    assertRecords(1);
  }

  /** Makes each read of the broker's free space return 0 or 1 at random. */
  private void randomizeFreeBytes(int brokerId) throws ReflectiveOperationException {
    Object tier = getField(getHost(brokerId), "remoteTier").get(getHost(brokerId));
    Field field = getField(tier, "services");
    LoopServices services = (LoopServices) field.get(tier);
    LongSupplier freeBytes = () -> cluster.scheduler.getRandom().nextInt(2);
    field.set(
        tier,
        new LoopServices(
            services.loop(),
            services.localNode(),
            services.loopCount(),
            services.timeMillis(),
            freeBytes,
            services.refreshMetadata()));
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
