package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.storage.api.FormatVersion;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that was reported durable is lost, and no crash is mistaken for damage. */
class CrashRecoveryTest {
  private static final int SEED_COUNT = Integer.getInteger("storage.seedCount", 60);

  @ParameterizedTest
  @CsvSource({
    FormatVersion.INITIAL + ",1",
    FormatVersion.MAX_SUPPORTED + ",1",
    FormatVersion.MAX_SUPPORTED + ",3"
  })
  void recoversFromPowerLossAtEveryDiskOperation(int formatVersion, int loopCount)
      throws IOException {
    for (int operationCount = 0; ; operationCount++) {
      CrashWorkload workload = new CrashWorkload(1);
      workload.node.formatVersion = formatVersion;
      workload.node.loopCount = loopCount;
      workload.node.disk.crashAfterOperations(operationCount);
      if (tryRecover(workload)) {
        workload.run(700);
      }
      if (!workload.node.disk.hasCrashed()) {
        assertThat(operationCount).isGreaterThan(200);
        assertThat(workload.node.storage.getStats().checkpointCount()).isGreaterThan(2);
        return;
      }
      workload.node.disk.losePower();
      workload.recover();
      workload.verifyLogs();
    }
  }

  /** Each start draws its number of loops. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void recoversFromRepeatedKillsAndPowerLosses(int maxLoopCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        runCrashes(new CrashWorkload(seed), new Random(seed), maxLoopCount);
      } catch (AssertionError | IOException | RuntimeException e) {
        throw new AssertionError("Failed with seed " + seed, e);
      }
    }
  }

  @Test
  void recoversFromRepeatedCrashesDuringCompression() {
    long compressedBytes = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      CrashWorkload workload = new CrashWorkload(seed);
      workload.isCompressible = true;
      try {
        runCrashes(workload, new Random(seed), 3);
      } catch (AssertionError | IOException | RuntimeException e) {
        throw new AssertionError("Failed with seed " + seed, e);
      }
      workload.node.runMaintenance();
      workload.verifyLogs();
      compressedBytes += workload.node.storage.getStats().compressionInputBytes();
    }
    assertThat(compressedBytes).isPositive();
  }

  @Test
  void detectsPlantedMissingFsync() throws IOException {
    CrashWorkload workload = new CrashWorkload(2);
    workload.recover();
    workload.node.disk.setSyncDisabled(true);
    workload.run(300);
    workload.node.disk.losePower();

    assertThatThrownBy(workload::recover).isInstanceOf(AssertionError.class);
  }

  private static void runCrashes(CrashWorkload workload, Random random, int maxLoopCount)
      throws IOException {
    SimulatedDisk disk = workload.node.disk;
    int initialFormatCrashCount = random.nextInt(-4, 8);
    for (int crashCount = 0; crashCount < 12; crashCount++) {
      workload.node.formatVersion =
          crashCount < initialFormatCrashCount
              ? FormatVersion.INITIAL
              : FormatVersion.MAX_SUPPORTED;
      if (maxLoopCount > 1) {
        workload.node.loopCount = random.nextInt(1, maxLoopCount + 1);
      }
      disk.crashAfterOperations(random.nextInt(random.nextBoolean() ? 30 : 400));
      if (tryRecover(workload)) {
        workload.run(random.nextInt(600));
      }
      if (random.nextInt(3) == 0) {
        disk.killProcess();
      } else {
        disk.losePower();
      }
    }
    workload.recover();
    workload.verifyLogs();
    workload.run(200);
    workload.node.awaitCompletion(workload.node.storage::close);
    assertThat(disk.getOpenFileCount()).isZero();
    disk.losePower();
    workload.recover();
    assertThat(workload.node.storage.getStats().walRetainedBytes()).isZero();
    workload.verifyLogs();
  }

  private static boolean tryRecover(CrashWorkload workload) throws IOException {
    try {
      workload.recover();
      return true;
    } catch (IOException e) {
      if (!workload.node.disk.hasCrashed()) {
        throw e;
      }
      return false;
    }
  }
}
