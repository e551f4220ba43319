package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.FeatureLevel;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing is complete and has no duplicates, or it fails. */
class ListGroupsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private GroupCluster cluster = new GroupCluster(1);

  @Test
  void javaClientGetsEveryGroupFromABrokerThatIsNoGateway() {
    cluster.connect(0).commit(GROUP_ID, 1);
    assertThat(listGroups(cluster.connect(4).identifyAs("apache-kafka-java")))
        .containsExactly(GROUP_ID);
  }

  @Test
  void otherClientGetsEachGroupOnceFromTheBrokerThatWasNotRestarted() {
    cluster.connect(0).commit(GROUP_ID, 1);
    for (int restartedIndex : List.of(1, 4)) {
      int otherIndex = 5 - restartedIndex;
      cluster.kill(restartedIndex);
      cluster.scheduler.runForMillis(15_000);
      assertThat(listGroups(cluster.connect(otherIndex))).containsExactly(GROUP_ID);
      cluster.startBroker(restartedIndex);
      cluster.openRegionSessions();

      for (int second = 0; second < 15; second++) {
        assertThat(listGroups(cluster.connect(otherIndex))).containsExactly(GROUP_ID);
        assertThat(listGroups(cluster.connect(restartedIndex))).isEmpty();
        cluster.scheduler.runForMillis(1_000);
      }
    }
  }

  @Test
  void brokerThatHasPausedLeavesTheListingToTheOther() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.getBroker(1).node().pause();
    cluster.scheduler.runForMillis(5_000);
    cluster.getBroker(1).node().resume();
    cluster.openRegionSessions();

    assertThat(listGroups(cluster.connect(4))).containsExactly(GROUP_ID);
    assertThat(listGroups(cluster.connect(1))).isEmpty();
  }

  @Test
  void listingFailsWhileAnAdvertisedBrokerDoesNotReportItsRank() {
    cluster.advertisesDeadBrokers = true;
    cluster.kill(1);
    cluster.scheduler.runForMillis(15_000);

    assertListingFails(cluster.connect(4), 4);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 0, false",
    "sarama, 4, false",
    "librdkafka, 0, true",
    "apache-kafka-java, 4, true"
  })
  void failedListingEndsTheConnectionOfAClientThatMayIgnoreItsErrorCode(
      String softwareName, int version, boolean staysOpen) {
    cluster.network.isolateRegion("b");
    TestConnection connection = cluster.connect(1).identifyAs(softwareName);

    assertListingFails(connection, version);
    assertThat(connection.isOpen()).isEqualTo(staysOpen);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4})
  void clientThatKnowsOnlyOneBrokerGetsEveryGroup(int version) {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    TestConnection otherClient = cluster.connect(1);
    otherClient.clientId = "other-client";
    assertThat(listGroups(otherClient, version)).containsExactly(GROUP_ID);

    assertThat(listGroups(cluster.connect(4), version)).containsExactly(GROUP_ID);
  }

  @Test
  void oneListingAtTheFirstBrokerEmptiesOnlyOneAnswerOfTheOther() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    TestConnection second = cluster.connect(4);
    CompletableFuture<ListGroupsResponseData> early = second.send(new ListGroupsRequestData(), 4);
    cluster.scheduler.runForMillis(500);

    assertThat(listGroups(cluster.connect(1))).containsExactly(GROUP_ID);
    assertThat(getGroupIds(second.await(early))).isEmpty();
    assertThat(listGroups(second)).containsExactly(GROUP_ID);
  }

  @Test
  void clientBehindTwoProxiesGetsEachGroupOnce() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    TestConnection second = cluster.connect(4);
    second.clientAddress = InetAddress.ofLiteral("127.0.0.10");

    assertThat(listGroups(cluster.connect(1))).containsExactly(GROUP_ID);
    assertThat(listGroups(second)).isEmpty();
  }

  @Test
  void noticeOfAnEarlierListingCausesAnErrorUntilItExpires() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    listGroups(cluster.connect(1));
    listGroups(cluster.connect(1));
    cluster.scheduler.runForMillis(11_000);
    assertListingFails(cluster.connect(4), 4);
    cluster.scheduler.runForMillis(50_000);

    assertThat(listGroups(cluster.connect(4))).containsExactly(GROUP_ID);
  }

  @Test
  void sequentialClientGetsEachGroupOnceAfterTheLowestBrokersRestart() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.kill(1);
    cluster.scheduler.runForMillis(15_000);
    cluster.startBroker(1);
    cluster.openRegionSessions();

    assertThat(listGroups(cluster.connect(1), 2)).containsExactly(GROUP_ID);
    assertThat(listGroups(cluster.connect(4), 2)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sarama", "kafka-python-2.0.2"})
  void clientThatRemovesDuplicatesGetsEveryGroupFromEachBroker(String clientId) {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    for (int brokerIndex : List.of(1, 4)) {
      TestConnection connection = cluster.connect(brokerIndex);
      connection.clientId = clientId;
      assertThat(listGroups(connection)).containsExactly(GROUP_ID);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false, 1", "1, true, 4", "4, false, 1", "4, true, 1"})
  void clientThatAsksADrainingBrokerGetsEachGroupOnce(
      int drainingIndex, boolean isRedirecting, int listingIndex) {
    startDrain(drainingIndex, isRedirecting);

    assertThat(listGroups(connectLibrdkafka(listingIndex, "2.13.2"))).containsExactly(GROUP_ID);
    assertThat(listGroups(connectLibrdkafka(5 - listingIndex, "2.13.2"))).isEmpty();
  }

  @Test
  void clientThatAsksOnlyARedirectingBrokerGetsAnError() {
    startDrain(1, true);

    assertListingFails(connectLibrdkafka(1, "2.13.2"), 4);
  }

  @Test
  void drainingBrokerDoesNotRepeatAListingOfWhichItWasNotNotified() {
    startDrain(4, false);

    assertThat(listGroups(connectLibrdkafka(1, "2.0.2"))).containsExactly(GROUP_ID);
    assertListingFails(connectLibrdkafka(4, "2.0.2"), 4);
  }

  @Test
  void listingSucceedsAfterTheDrainingBrokerHasStopped() {
    startDrain(4, true);
    cluster.kill(4);

    assertThat(listGroups(connectLibrdkafka(1, "2.13.2"))).containsExactly(GROUP_ID);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "4, false", "4, true"})
  void listingThatSpansTheListersCrashFailsAndTheNextSucceeds(int version, boolean restarts) {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    assertThat(listGroups(cluster.connect(1), version)).containsExactly(GROUP_ID);
    cluster.powerOff(1);
    if (restarts) {
      cluster.startBroker(1);
      cluster.openRegionSessions();
    }

    assertListingFails(cluster.connect(4), version);
    assertThat(listGroups(cluster.connect(4), version)).containsExactly(GROUP_ID);
  }

  @Test
  void requestThatWaitedForABrokersReturnFailsAndTheNextListingSucceeds() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.kill(1);
    cluster.scheduler.runForMillis(3_000);
    assertThat(listGroups(cluster.connect(4))).containsExactly(GROUP_ID);
    cluster.startBroker(1);
    cluster.openRegionSessions();

    assertListingFails(cluster.connect(1), 4);
    assertThat(listGroups(cluster.connect(4))).containsExactly(GROUP_ID);
    assertThat(listGroups(cluster.connect(1))).isEmpty();
  }

  @Test
  void lateRequestToTheLongestServingBrokerFailsAndTheNextListingSucceeds() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    assertThat(listGroups(cluster.connect(4))).containsExactly(GROUP_ID);

    assertListingFails(cluster.connect(1), 4);
    assertThat(listGroups(cluster.connect(1))).containsExactly(GROUP_ID);
    assertThat(listGroups(cluster.connect(4))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "4, false", "4, true"})
  void listingFailsAfterTheListerAndTheLastBrokerHaveCrashed(int version, boolean restartsLister) {
    startListingAtThreeBrokers(version);
    assertThat(listGroups(cluster.connect(4), version)).isEmpty();
    cluster.powerOff(1);
    cluster.powerOff(7);
    if (restartsLister) {
      cluster.startBroker(1);
    }
    cluster.startBroker(7);
    cluster.openRegionSessions();
    cluster.scheduler.runForMillis(5_000);
    TestConnection otherClient = cluster.connect(7);
    otherClient.clientId = "other-client";
    assertThat(listGroups(otherClient, version)).containsExactly(GROUP_ID);

    assertListingFails(cluster.connect(7), version);
  }

  @Test
  void sequentialListingFailsAtARestartedBrokerThatHasBecomeTheLowest() {
    startListingAtThreeBrokers(2);
    cluster.powerOff(1);
    cluster.powerOff(4);
    cluster.startBroker(4);
    cluster.openRegionSessions();

    assertListingFails(cluster.connect(4), 2);
    cluster.scheduler.runForMillis(60_000);
    assertThat(listGroups(cluster.connect(4), 2)).containsExactly(GROUP_ID);
    assertThat(listGroups(cluster.connect(7), 2)).isEmpty();
  }

  @Test
  void sequentialListingSucceedsAtOnceAfterTheListersRestart() {
    startListingAtThreeBrokers(2);
    assertThat(listGroups(cluster.connect(4), 2)).isEmpty();
    assertThat(listGroups(cluster.connect(7), 2)).isEmpty();
    cluster.powerOff(1);
    cluster.startBroker(1);
    cluster.openRegionSessions();

    assertThat(listGroups(cluster.connect(1), 2)).containsExactly(GROUP_ID);
    assertThat(listGroups(cluster.connect(4), 2)).isEmpty();
    assertThat(listGroups(cluster.connect(7), 2)).isEmpty();
  }

  /** Region b has brokers 1, 4 and 7, of which the first has answered. */
  private void startListingAtThreeBrokers(int version) {
    cluster = new GroupCluster(1, Tuning.DEFAULTS, FeatureLevel.MAX_SUPPORTED, 9);
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    assertThat(listGroups(cluster.connect(1), version)).containsExactly(GROUP_ID);
  }

  private static void assertListingFails(TestConnection connection, int version) {
    ListGroupsResponseData response = connection.call(new ListGroupsRequestData(), version);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  private void startDrain(int brokerIndex, boolean isRedirecting) {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.openRegionSessions();
    cluster.drainingIndexes.add(brokerIndex);
    if (isRedirecting) {
      cluster.redirectingIndexes.add(brokerIndex);
    }
  }

  private TestConnection connectLibrdkafka(int brokerIndex, String version) {
    return cluster.connect(brokerIndex).identifyAs("librdkafka", version);
  }

  private static List<String> listGroups(TestConnection connection) {
    return listGroups(connection, 4);
  }

  private static List<String> listGroups(TestConnection connection, int version) {
    return getGroupIds(connection.call(new ListGroupsRequestData(), version));
  }

  private static List<String> getGroupIds(ListGroupsResponseData response) {
    assertThat(response.errorCode()).isZero();
    return response.groups().stream().map(ListGroupsResponseData.ListedGroup::groupId).toList();
  }
}
