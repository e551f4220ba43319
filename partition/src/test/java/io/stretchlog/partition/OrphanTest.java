package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TransactionFixture.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionTransactions.OrphanOutcome;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of an open transaction, with a coordinator whose answers the test gives. */
class OrphanTest {
  private static final long PRODUCER_ID = 7;

  private final TransactionFixture fixture = new TransactionFixture();
  private final PartitionCluster partitions = fixture.partitions;
  private final Queue<Consumer<CoordinatorResult>> listingCalls = new ArrayDeque<>();
  private final Queue<Consumer<CoordinatorResult>> fenceCalls = new ArrayDeque<>();
  private long fenceAgeMillis;

  @BeforeEach
  void openTransaction() {
    fixture.start(Map.of());
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      partitions.getHost(nodeId).setTransactionCoordinator(new ScriptedCoordinator());
    }
    fixture.openTransaction(PRODUCER_ID, "key", "first");
  }

  @Test
  void unlistedTransactionIsAbortedWithinFifteenSeconds() {
    long startMillis = partitions.scheduler.getNowMillis();
    answerCall(listingCalls, Listing.UNLISTED);
    assertThat(partitions.scheduler.getNowMillis() - startMillis).isBetween(4_900L, 11_000L);
    answerCall(fenceCalls, Listing.UNLISTED);

    assertThat(fixture.getLastStableOffset(2)).isEqualTo(2);
    assertThat(fixture.consumeCommittedValues(2)).isEmpty();
  }

  @Test
  void orphanWithinItsTimeoutStaysOpenAndIsCheckedAgainWithItsAge() {
    long startMillis = partitions.scheduler.getNowMillis();
    answerCall(listingCalls, Listing.UNLISTED);
    long firstAgeMillis = fenceAgeMillis;
    assertThat(firstAgeMillis).isBetween(1L, partitions.scheduler.getNowMillis() - startMillis);
    waitForCall(fenceCalls)
        .accept(
            new CoordinatorResult(
                CoordinatorResult.Status.CONCURRENT, Listing.UNLISTED, 1, (short) 0));

    answerCall(listingCalls, Listing.UNLISTED);

    assertThat(fenceAgeMillis - firstAgeMillis).isBetween(4_000L, 6_000L);
    assertThat(fixture.getLastStableOffset(2)).isZero();
  }

  @Test
  void leaderContinuesFromTheAgeThatAnEarlierLeaderHasReported() {
    answerCall(listingCalls, Listing.UNLISTED);
    waitForCall(fenceCalls)
        .accept(
            new CoordinatorResult(
                CoordinatorResult.Status.CONCURRENT, Listing.UNLISTED, 300_000, (short) 0));

    answerCall(listingCalls, Listing.UNLISTED);

    assertThat(fenceAgeMillis).isBetween(304_000L, 306_000L);
  }

  @Test
  void listedTransactionStaysOpenAndIsRarelyChecked() {
    answerCall(listingCalls, Listing.OPEN);
    partitions.scheduler.runForMillis(50_000);

    assertThat(listingCalls).isEmpty();
    assertThat(fenceCalls).isEmpty();
    assertThat(fixture.getLastStableOffset(2)).isZero();
  }

  @Test
  void leaderReportsTheAgeOfATransactionThatNoCoordinatorKnows() {
    partitions.scheduler.runForMillis(40_000);
    assertThat(listAgesMillis())
        .singleElement()
        .satisfies(age -> assertThat(age).isBetween(35_000L, 41_000L));

    fixture.endTransaction(PRODUCER_ID, false);
    partitions.scheduler.runForMillis(10_000);

    assertThat(listAgesMillis()).isEmpty();
  }

  private List<Long> listAgesMillis() {
    return IntStream.rangeClosed(1, 4)
        .mapToObj(nodeId -> partitions.getHost(nodeId).getStats().transactionAgesMillis())
        .flatMap(ages -> ages.values().stream())
        .toList();
  }

  @Test
  void unavailableCoordinatorAbortsNothing() {
    waitForCall(listingCalls).accept(CoordinatorResult.UNAVAILABLE);
    answerCall(listingCalls, Listing.UNLISTED);
    waitForCall(fenceCalls).accept(CoordinatorResult.UNAVAILABLE);

    waitForCall(listingCalls);
    assertThat(fixture.getLastStableOffset(2)).isZero();
  }

  @Test
  void registrationThatPrecedesTheFenceKeepsTheTransaction() {
    answerCall(listingCalls, Listing.UNLISTED);
    answerCall(fenceCalls, Listing.PENDING);
    fixture.endTransaction(PRODUCER_ID, true);

    assertThat(fixture.consumeCommittedValues(2)).containsExactly("first");
  }

  @Test
  void transactionThatCompletesDuringTheCheckFencesNobody() {
    partitions.scheduler.runUntil(() -> !listingCalls.isEmpty(), 15_000);
    fixture.endTransaction(PRODUCER_ID, true);

    answerCall(listingCalls, Listing.UNLISTED);

    assertThat(fenceCalls).isEmpty();
  }

  @Test
  void lateFenceResultDoesNotAbortTheNextTransaction() {
    answerCall(listingCalls, Listing.UNLISTED);
    fixture.endTransaction(PRODUCER_ID, true);
    fixture.openTransaction(PRODUCER_ID, 1, createRecord(1, "key", "second"));

    answerCall(fenceCalls, Listing.UNLISTED);

    assertThat(fixture.getLastStableOffset(2)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(shorts = {0, 3})
  void brokerWithoutAReplicaResolvesAnOrphan(short maxEpoch) {
    List<OrphanOutcome> outcomes = new ArrayList<>();
    partitions
        .getHost(4)
        .getTransactions()
        .resolveOrphan(GROUP_ID, PRODUCER_ID, maxEpoch, outcomes::add);
    answerCall(listingCalls, Listing.UNLISTED);
    answerCall(fenceCalls, Listing.UNLISTED);

    assertThat(outcomes).containsExactly(OrphanOutcome.ENDED);
    assertThat(fixture.getLastStableOffset(4)).isEqualTo(2);
  }

  private Consumer<CoordinatorResult> waitForCall(Queue<Consumer<CoordinatorResult>> calls) {
    partitions.scheduler.runUntil(() -> !calls.isEmpty(), 15_000);
    return calls.remove();
  }

  private void answerCall(Queue<Consumer<CoordinatorResult>> calls, Listing listing) {
    waitForCall(calls)
        .accept(new CoordinatorResult(CoordinatorResult.Status.OK, listing, 1, (short) 0));
    partitions.scheduler.runForMillis(500);
  }

  private final class ScriptedCoordinator implements CoordinatorClient {
    @Override
    public boolean isEnabled() {
      return true;
    }

    @Override
    public void registerParticipant(
        String transactionalId,
        long producerId,
        short epoch,
        long groupId,
        Consumer<CoordinatorResult> callback) {
      throw new AssertionError("a partition registers nothing");
    }

    @Override
    public void verifyParticipant(
        String transactionalId,
        long producerId,
        short epoch,
        long groupId,
        Consumer<CoordinatorResult> callback) {
      throw new AssertionError("a partition knows no transactional id");
    }

    @Override
    public void findListing(
        long producerId, short epoch, long groupId, Consumer<CoordinatorResult> callback) {
      listingCalls.add(callback);
    }

    @Override
    public void fenceOrphan(
        long producerId,
        short epoch,
        long groupId,
        long ageMillis,
        Consumer<CoordinatorResult> callback) {
      fenceAgeMillis = ageMillis;
      fenceCalls.add(callback);
    }
  }
}
