package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Reproduce a failure with {@code simulator/run-seeds --transactions SEED}. */
final class TransactionSimulationTest {
  private static final int SEED_COUNT = 12;

  @Test
  void invariantsHoldWhileTransactionsCommitAbortAndAreFenced() {
    SeedRunner.Summary summary =
        SeedRunner.runTestSeeds(TransactionScenario::new, LongStream.rangeClosed(1, SEED_COUNT));

    assertThat(summary.failures()).isEmpty();
    assertThat(summary.eventCounts())
        .containsKeys(
            "commit-v1",
            "commit-v2",
            "abort-v1",
            "abort-v2",
            "abandon-JAVA_4",
            "abandon-JAVA_3",
            "abandon-LIBRDKAFKA_2",
            "abandon-LIBRDKAFKA_1",
            "abandon-KAFKAJS",
            "PRODUCE-NETWORK_EXCEPTION",
            "PRODUCE-INVALID_PRODUCER_EPOCH");
  }

  /** Reproduce a failure with {@code simulator/run-seeds --recoveries SEED}. */
  @Test
  void singleCopyRecoveryExposesNoAbortAndLosesNoLaterCommit() {
    SeedRunner.Summary summary =
        SeedRunner.runTestSeeds(
            TransactionScenario::createWithRecovery, LongStream.rangeClosed(1, 18));

    assertThat(summary.failures()).isEmpty();
  }
}
