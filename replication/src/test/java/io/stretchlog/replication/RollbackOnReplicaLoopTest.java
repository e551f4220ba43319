package io.stretchlog.replication;

import org.junit.jupiter.api.Test;

/**
 * Schedules of {@link RollbackTest} with the groups on a replica loop, which writes and
 * acknowledges entries while the core loop records and sends the positions.
 */
class RollbackOnReplicaLoopTest {
  private final RollbackTest schedules =
      new RollbackTest() {
        @Override
        TestCluster createCluster() {
          TestCluster cluster = super.createCluster();
          cluster.hasReplicaLoop = true;
          return cluster;
        }
      };

  @Test
  void acknowledgementCarriesAPositionThatTheNextWriteMakesDurable() {
    schedules.firstWriteAfterAnAcknowledgementMakesItsPositionDurable();
  }

  @Test
  void writesOfTheReplicaLoopAreAnnouncedToIdlePeers() {
    schedules.peerThatSharesNoGroupDetectsARollbackWhileTheLeaderIsDown();
  }

  @Test
  void writeSurvivesARollbackThatNoPeerCanDetect() {
    schedules.writeSurvivesARollbackThatNoPeerCanDetect(1000);
  }

  @Test
  void copyIsConfirmedOnlyWhenTheReplicaLoopHasCaughtUp() {
    schedules.copiedDirectoryElectsNoLeaderUntilTheOnlyWitnessReturns();
  }

  @Test
  void divergedReplicaStaysStoppedAfterARestart() {
    schedules.replicaWithAConflictingCommittedEntryStopsForGoodAndKeepsItsData(1);
  }
}
