# Known failure schedules, and the test of each

## Schedules that broke drafts of the design

A, B and C are one partition's replicas.

| Schedule | Test |
| --- | --- |
| A follower serves an offset before its leader knows of the commit; the consumer moves on | `PartitionReadTest.offsetThatOnlyAFollowerKnowsAsCommittedIsNotOutOfRange` |
| A leader with a gap sends a snapshot to the holder of an entry's second copy | `SnapshotTest.keepsSecondCopyThatItDoesNotKnowToBeCommitted` |
| A move's source would be deleted while its successor lags and C has a gap | `MoveScheduleTest.sourceIsKeptWhileItsSuccessorLagsAndAnotherVoterHasAGap` |
| A restored disk writes past the position that its peers recorded | `DiskFaultTest.restoredDiskIsDetectedAfterItHasWrittenMore` |
| A gateway skips its own committed batch and proposes it again | `ForwardingTest.gatewayThatJumpsOverItsEntryDoesNotDuplicateIt` |
| A reset loses one forwarded batch but not the next; a gateway restarts | `ForwardingTest.connectionResetsCauseNoFailureDuplicateOrReordering`, `ForwardingTest.restartedGatewayDoesNotReuseTheIdOfItsUnansweredProposal` |
| A replica that missed group commits becomes the coordinator | `CommittedOffsetsTest.replicaThatMissedManyCommitsCoordinatesWithAllOfThem` |
| A tombstone lies in a gap while the peers compact | `CompactionTest.deletedKeyDoesNotReturnOnAReplicaThatMissedTheTombstone`, `DiskScheduleTest.deletedKeysStayDeletedOnARestoredDiskThatLacksTheirTombstones` |
| A wiped controller helps to elect one that lacks a permit | `GateTest.wipedControllerCannotMakeAPermitVanish` |
| A wiped broker issues old producer ids | Cannot occur: ids are random, and no counter exists. `ProduceTest.issuesDistinctProducerIdsAndRefusesTransactionalOnes` |
| A leader steps down, restarts or goes silent while heartbeats continue | `ElectionTest.leaderAnnouncesStepDownToFollowerThatStillSeesIt`, `ElectionTest.quickLeaderRestartElectsAgain`, `LivenessTest.stalledDataConnectionEndsSession` |
| A hung broker needs a restart while a region is down | `GateTest.hungBrokerMayBeRestartedButNotWipedWhileAnotherRegionIsDark` |
| A permitted broker returns with an empty disk | `GateTest.permittedBrokerThatReturnsWithAnEmptyDiskIsRebuiltAndReleased` |
| A withdrawal races a grant | `GateTest.withdrawalThatRacesTheLastCheckHasOneWinner` |
| One partition without a quorum occupies a client's in-flight slots | `ElectionScheduleTest.partitionWithoutAQuorumFailsWithinTheHoldTimeWhileItsGatewayServesAnother` |
| A producer's first batch fails and its second arrives | `PartitionStateTest.refusesTheSecondBatchUntilTheFirstIsWritten` |
| A coordinator dies together with some members' region | `MembershipTest.survivorsTakeOverFromASilentRegionAndShareAgainWhenItReturns` |

## Cases of the restart gate

The tests are in `GateTest`, unless another class is named.

| Case | Test |
| --- | --- |
| Two regions ask at once | `simultaneousRequestsOfTwoRegionsAreSerialized` |
| A pod is ready but still catching up | `permitIsHeldWhileTheNewProcessCatchesUp` |
| Evidence is stale, partial, missing or from a deposed leader | `healthyReportFromBeforeTheRequestIsNotEvidence`, `followerThatIsBehindBlocksAndItsPartitionsAreNamed`, `MoveStepTest.deposedLeaderIsNotEvidence` |
| A partition has no leader | `partitionWithoutALeaderBlocks` |
| The broker list is missing, or a pod is unknown | `unknownNodeAndNodeOfAnotherRegionGetNoPermit`, `StopPlannerTest.withoutStatusOnlyPodsWithoutAProcessAreReplaced`, `ScalePlanTest.unregisteredBrokerIsRemovedOnlyIfItDoesNotRun` |
| Two clusters have a pod of the same name | `brokerWithTheSameIdInAnotherRegionNeitherObtainsNorEndsAPermit` |
| The controller fails over after a grant | `grantSurvivesAControllerFailover` |
| A permit's holder vanishes | `permitOfAVanishedHolderNeverExpiresIfConfirmedOrAtLevel1`, `GrantExpiryTest` |
| A broker returns with an empty disk | `permittedBrokerThatReturnsWithAnEmptyDiskIsRebuiltAndReleased` |
| Another broker crashes after the grant | `crashAfterTheGrantFailsTheLastCheckOfSchedulerAndProcess` |
| A region is down | `regionOutageDeniesEveryHealthyNode` |
| The requester is cut off from the controller majority | `requesterWithoutTheControllerMajorityIsDenied` |
| The node is already dead or hung | `hungBrokerMayBeRestartedButNotWipedWhileAnotherRegionIsDark` |
| A hung node resumes after its grant | `hungBrokerThatResumesStopsOnlyThroughTheGate`, `SupervisorTest.hungProcessIsKilledWithoutWaitingForItToResume` |
| A move is running | `runningMoveIsCheckedInBothVoterSets` |
| The controllers' or the offsets' quorum is affected | `controllerQuorumIsGatedLikeAPartition`, `consumerOffsetsQuorumIsGatedLikeAPartition` |
| Eviction, deletion, image change or scale-down | `AdmissionReviewerTest.stopIsRetriedUntilItsPermitIsConfirmed`, `ScalePlanTest.scaleDownDecommissionsFirst` |
| A kill or power loss bypasses the gate | `stopsThatBypassTheGateLoseNothingAndMakeOtherRegionsWait` |
| A request waits indefinitely | `followerThatIsBehindBlocksAndItsPartitionsAreNamed`, `MonitoringTest.isolatedRegionPassesItsProbesAndExportsNoClusterMetrics` |
| A move meets a cut, a stalled follower or no controller quorum | `MoveTest.nothingMovesWhileAnotherRegionIsNotInSync`, `MoveTest.nothingMovesWithoutTheControllerQuorum` |

## Failures reported in other systems

| Trigger | Test, or why it cannot occur |
| --- | --- |
| A leader is deposed during an append | `ReplicationTest.earlierWriteDoesNotVouchForReplacedEntry`; `ACKNOWLEDGED_OFFSET` |
| An isolated leader keeps acknowledging | `ForwardingTest.isolatedRegionHoldsForTwoSecondsThenFailsAtOnce` |
| Power fails everywhere | `DiskFaultTest.acknowledgedWritesSurvivePowerLossOfAllNodes` |
| Bits flip in one replica's files | `DiskScheduleTest.corruptReplicaIsRepairedFromItsPeersAndThenLeads` |
| A controller's snapshot is corrupt | `DiskScheduleTest.corruptControllerSnapshotDeletesNoPartition` |
| An fsync fails | `DiskFaultTest.failedFsyncStopsTheNodeWithoutAnAcknowledgement` |
| Power fails before a new file's directory is synced | `CrashRecoveryTest.recoversFromPowerLossAtEveryDiskOperation` |
| A wiped replica votes for a lagging one | `DiskFaultTest.wipedDiskDoesNotElectALaggingReplica` |
| A follower starts from an old copy | `DiskFaultTest.restoredDiskTakesANewIdBeforeItVotes`, `DiskScheduleTest.backupRestoredAfterAStartOnAnEmptyDiskDoesNotVote` |
| One link fails, in one or both directions | `ElectionScheduleTest.leadershipSettlesAndAllRegionsWriteWithOneDirectionOfALinkCut`, `ForwardingTest.allRegionsKeepWritingWhenOneLinkIsCut` |
| A disk hangs | `DiskFaultTest.stalledDiskLosesItsLeaders` |
| Slow followers depose a healthy leader | `DiskFaultTest.followerDisksThatAreSlowBelowTheStallLimitCauseNoElection` |
| A new leader changes membership too early | `MembershipTest.refusesChangeBeforeCommitInLeadersTerm` |
| Removals overlap kills and cuts | `SimulationTest.invariantsHoldAndEveryKindOfFaultOccurs` |
| A region fails during a move | `MoveTest.losingAnyRegionAtAnyStepOfAMoveLosesNothing`, `MoveScheduleTest.sourceServesItsClientsWhileARegionOutageDelaysTheEndOfTheMove` |
| A leader's removal of itself is interrupted | `MembershipTest.onlyHolderOfItsOwnRemovalStillCampaigns` |
| A rolling restart trusts process readiness | `GateTest.permitIsHeldWhileTheNewProcessCatchesUp` |
| Elections follow each other without writes | `ElectionScheduleTest.replicasConvergeAfterManyElectionsWithoutWrites` |
| The latest offset falls after a failover | `PartitionReadTest.laggingReplicaNeitherResetsAConsumerNorReportsAnOldEnd`; `LATEST_OFFSET_MONOTONIC` |
| A tail read races an uncommitted append | `ElectionScheduleTest.stalledFollowersLetNeitherReadsNorRetentionPassTheCommittedEnd` |
| Retention runs while commits lag | The same test; `PartitionStateTest.logStartNeverDecreasesOrPassesTheEnd` |
| A follower loses its whole log to retention, then leads | `ElectionScheduleTest.followerThatRetentionHasOvertakenLeadsAndServesValidOffsets` |
| A partition moves under a lagging consumer | `MoveScheduleTest.laggingConsumerIsNeverResetWhileItsReplicaMoves` |
| A consumer is ahead of the replica that it reads | `PartitionReadTest.laggingReplicaNeitherResetsAConsumerNorReportsAnOldEnd`, `FetchTest.reportsOutOfRangeOnlyWhenItIsConfirmed` |
| The replica that a consumer reads is moved | `MoveScheduleTest.laggingConsumerIsNeverResetWhileItsReplicaMoves`, `MoveScheduleTest.replicaThatMissedItsRemovalServesClientsWithAllControllersDown` |
| One leader epoch names two leaders | Cannot occur: clients are given no epoch (always -1). `RoutingTest.namesOnlyLocalBrokersAndTheLocalReplicaAsLeader` |
| The advertised epoch falls to -1 | Cannot occur: it has no other value |
| Acknowledged records are unreadable after a restart until the next write | `DiskScheduleTest.recordsAreReadableAfterAPowerFailureEverywhereWithoutANewWrite` |
| A fetch of many partitions exceeds its total limit | `FetchTest.honoursTheTotalLimitAndServesEveryPartition` |
| A retried batch is refused as out of order | `PartitionReadTest.retriedBatchesKeepTheirOffsetsAfterAFailoverAndARestartOfAllNodes` |
| A new partition accepts a nonzero first sequence | `PartitionStateTest.refusesTheSecondBatchUntilTheFirstIsWritten` |
| Responses are lost while replicas move | `MoveScheduleTest.batchWhoseResponsesAreLostDuringMovesAppearsOnce` |
| An error response carries offset 0 | `ProduceTest.refusesInvalidBatchesWithoutAppending`; `ACKNOWLEDGED_OFFSET` |
| Producer ids repeat after a controller change | Cannot occur: controllers do not issue them |
| Millions of short-lived producers | `PartitionStateTest.aMillionShortLivedProducersStayBoundedAndKeepAnActiveOne` |
| A new coordinator forgets the group | `MembershipTest.membersKeepGenerationAndAssignmentWhenTheCoordinatorDies` |
| Committed offsets are missing during recovery | `CommittedOffsetsTest.fetchDuringRecoveryReturnsTheCommitOrARetriableError` |
| A member never sends SyncGroup | `MembershipTest.memberThatWithholdsSyncIsRemovedAtTheRebalanceTimeout` |
| A client cannot decode nulls in OffsetFetch | `CommittedOffsetsTest.metadataOfCommittedAndAbsentOffsetsIsNeverNull` |
