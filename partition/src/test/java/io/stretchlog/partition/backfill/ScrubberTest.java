package io.stretchlog.partition.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.VerifyResult;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.SimulatedScheduler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The duration of a pass, over logs whose offsets are bytes and whose reads take 10 ms. */
final class ScrubberTest {
  private static final int LOG_COUNT = 500;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final EventLoop loop = scheduler.createLoop();
  private long verifiedBytes;

  @ParameterizedTest
  @CsvSource({"100, 6, 7, 1", "8000, 96, 121, 1", "100, 6, 7, 600000"})
  void verifiesEveryByteWithinFiveDays(
      long gigabytes, long minHours, long maxHours, int batchBytes) {
    long totalBytes = gigabytes * 1_000_000_000;
    PartitionLog log = createLog(totalBytes / LOG_COUNT, batchBytes);
    BackfillReplica replica = createFake(BackfillReplica.class, (proxy, method, arguments) -> log);
    Scrubber scrubber =
        new Scrubber(
            loop, BackfillConfig.DEFAULT, Collections.nCopies(LOG_COUNT, replica), () -> false, 1);

    scrubber.start();
    scheduler.runUntil(() -> scrubber.getPassCount() == 1, TimeUnit.HOURS.toMillis(maxHours));

    assertThat(verifiedBytes).isEqualTo(totalBytes);
    assertThat(scheduler.getNowMillis()).isGreaterThan(TimeUnit.HOURS.toMillis(minHours));
  }

  @Test
  void logThatGrowsFasterThanTheScrubEndsWhereItsScrubBegan() {
    PartitionLog log =
        createFake(
            PartitionLog.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("verify")) {
                long nextOffset = (long) arguments[0] + (int) arguments[1];
                completeLater(arguments[2], new VerifyResult(nextOffset, (int) arguments[1]));
              }
              return scheduler.getNowMillis() * 6_000;
            });
    BackfillReplica replica = createFake(BackfillReplica.class, (proxy, method, arguments) -> log);
    Scrubber scrubber =
        new Scrubber(loop, BackfillConfig.DEFAULT, List.of(replica), () -> false, 1);

    scrubber.start();
    scheduler.runForMillis(TimeUnit.MINUTES.toMillis(3));

    assertThat(scrubber.getPassCount()).isOne();
  }

  @Test
  void changedRateAppliesToTheRunningPass() {
    PartitionLog log = createLog(1_000_000_000, 1);
    BackfillReplica replica = createFake(BackfillReplica.class, (proxy, method, arguments) -> log);
    Scrubber scrubber =
        new Scrubber(
            loop, new BackfillConfig(2, 0, 0, 1_000, false), List.of(replica), () -> false, 1);
    scrubber.start();
    scheduler.runForMillis(10_000);
    assertThat(verifiedBytes).isZero();

    scrubber.setConfig(new BackfillConfig(2, 0, 1, 1_000, false));
    scheduler.runForMillis(10_000);
    assertThat(verifiedBytes).isEqualTo(1 << 20);

    scrubber.setConfig(new BackfillConfig(2, 0, 10 << 20, 1_000, false));
    scheduler.runForMillis(10_000);
    assertThat(verifiedBytes >> 20).isBetween(90L, 102L);
  }

  private PartitionLog createLog(long sizeBytes, int batchBytes) {
    return createFake(
        PartitionLog.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("verify")) {
            long fromOffset = (long) arguments[0];
            long toOffset =
                Math.min(sizeBytes, fromOffset + (int) arguments[1] / batchBytes * batchBytes);
            verifiedBytes += toOffset - fromOffset;
            completeLater(
                arguments[2],
                new VerifyResult(toOffset < sizeBytes ? toOffset : -1, toOffset - fromOffset));
          }
          return sizeBytes;
        });
  }

  @SuppressWarnings("unchecked") // A proxy's arguments have no types.
  private void completeLater(Object callback, VerifyResult result) {
    loop.scheduleMillis(10, () -> ((Consumer<VerifyResult>) callback).accept(result));
  }

  private static <T> T createFake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
