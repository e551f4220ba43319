# Bugs

Each entry has the symptom, the cause and the fix. `journal/write_index.py` generates this page.

- [abandon-gap-with-lost-disk](abandon-gap-with-lost-disk.md): A range that nobody held could not be abandoned during a disk replacement
- [abandoned-copies-elect-leader](abandoned-copies-elect-leader.md): Two abandoned copies elected a leader
- [abandoned-copies-with-wiped-survivor](abandoned-copies-with-wiped-survivor.md): Abandoned copies elected a leader beside a survivor without its replica
- [abandoned-copies-without-survivor](abandoned-copies-without-survivor.md): Abandoned copies elected a leader while nobody could tell them
- [abandoned-copy-backfills](abandoned-copy-backfills.md): An abandoned copy was a source of backfill
- [added-broker-loses-directory](added-broker-loses-directory.md): Added brokers restarted on empty directories
- [admin-api-ignores-unknown-input](admin-api-ignores-unknown-input.md): The admin API executed requests with unknown fields
- [batch-consume-skips-at-eviction](batch-consume-skips-at-eviction.md): librdkafka 2.0.2's consume() skips records in a rebalance
- [bootstrap-at-silent-region](bootstrap-at-silent-region.md): A client that bootstraps at a silent region waits for its own timeout
- [bootstrap-password-change-ignored](bootstrap-password-change-ignored.md): A change of the bootstrap user's password succeeded without effect
- [cancelled-move-target-serves-deleted-keys](cancelled-move-target-serves-deleted-keys.md): The target of a cancelled move served deleted keys
- [cancelled-rollback](cancelled-rollback.md): A cancelled rollback applied to the next crash
- [cancelled-upgrade-keeps-broken-release](cancelled-upgrade-keeps-broken-release.md): A cancelled upgrade kept a node on a broken release
- [cancelled-upgrade-leaves-withdrawing-permit](cancelled-upgrade-leaves-withdrawing-permit.md): A cancelled upgrade leaves a dead broker's permit open
- [check-config-passes-unstartable-node](check-config-passes-unstartable-node.md): `check-config --id` passed nodes that could not start
- [checker-excuses](checker-excuses.md): The checkers excused more than the documents
- [checker-takes-slow-peer-for-down](checker-takes-slow-peer-for-down.md): The history checker took a slow peer for one that is down
- [chunk-window-stays-closed](chunk-window-stays-closed.md): A snapshot's transfer stayed at 4 KiB per round trip
- [claim-after-eviction](claim-after-eviction.md): A claim could not be deleted behind a permit that could not end
- [claim-after-withdrawn-grant](claim-after-withdrawn-grant.md): The operator withdrew a dead broker's grant
- [claim-of-unregistered-broker](claim-of-unregistered-broker.md): The claim of a broker that never started could not be deleted
- [cleanup-policy-update-lost](cleanup-policy-update-lost.md): Concurrent list operations on cleanup.policy lost one of them
- [clock-beside-previous-release](clock-beside-previous-release.md): The first upgraded broker trusted its own clock
- [close-drops-responses](close-drops-responses.md): Closing a connection duplicated its last batches
- [compaction-changes-header-name](compaction-changes-header-name.md): Compaction changed header names
- [compaction-drops-batch-timestamp](compaction-drops-batch-timestamp.md): Compaction made a record without a timestamp expire early
- [confirm-with-degraded-peer](confirm-with-degraded-peer.md): The last check passed beside a full disk
- [connect-task-waits-five-minutes](connect-task-waits-five-minutes.md): A lost Connect worker's tasks wait for five minutes
- [consumer-protocol-offsets-expire](consumer-protocol-offsets-expire.md): Offsets of idle partitions expired during a short stop
- [crash-applies-blocked-rollout](crash-applies-blocked-rollout.md): The operator applied a blocked rollout to a crashed pod
- [crash-applies-pending-upgrade](crash-applies-pending-upgrade.md): A supervisor applied a blocked upgrade to a crashed node
- [crash-restarts-maximum-lag](crash-restarts-maximum-lag.md): Behind a future timestamp, a crash restarts `max.compaction.lag.ms`
- [crash-wipes-disk-past-gate](crash-wipes-disk-past-gate.md): A crashed broker's volume was deleted past the gate
- [damaged-inode-crash-loop](damaged-inode-crash-loop.md): A damaged inode stopped its broker at every read
- [decommission-deadlock](decommission-deadlock.md): A dead broker's decommission and another region's moves waited for each other
- [delayed-commit-changes-offset](delayed-commit-changes-offset.md): K4: a delayed commit replaced a newer one
- [delete-node-bypasses-gate](delete-node-bypasses-gate.md): kubectl delete node stopped pods without the gate
- [delete-records-removes-later-records](delete-records-removes-later-records.md): A failed DeleteRecords removed later records
- [delete-statefulset-deadlock](delete-statefulset-deadlock.md): Deleting the brokers' StatefulSet blocked all permits
- [deleted-key-returns-after-repair](deleted-key-returns-after-repair.md): Compaction progress outlived a repair
- [deleted-topic-keeps-extents](deleted-topic-keeps-extents.md): A deleted topic kept its space in shared extent files
- [deleted-topic-keeps-offsets](deleted-topic-keeps-offsets.md): A topic that was deleted during a failover kept its offsets
- [describe-cluster-duplicates-at-restart](describe-cluster-duplicates-at-restart.md): A planned restart duplicates records of a librdkafka producer that calls DescribeCluster
- [drill-clients-routed-to-original](drill-clients-routed-to-original.md): A restored copy sent its clients to the original's brokers
- [duplicate-names-stall-broker](duplicate-names-stall-broker.md): One request with repeated names stalled a broker
- [evicted-member-dies-group-not-found](evicted-member-dies-group-not-found.md): An evicted member died with GroupIdNotFoundException
- [eviction-leaves-topic-unread](eviction-leaves-topic-unread.md): An eviction left a topic without a reader
- [expired-intermediate-loaded](expired-intermediate-loaded.md): A chain with an expired intermediate was loaded
- [failed-broker-fails-certificate-check](failed-broker-fails-certificate-check.md): librdkafka reports a certificate error when a broker fails
- [failed-node-keeps-broker](failed-node-keeps-broker.md): A broker stayed on a failed Kubernetes node
- [failed-node-keeps-recovering-broker](failed-node-keeps-recovering-broker.md): A recovering broker stayed on a failed Kubernetes node
- [follower-gap-permits-uncompacted-deletion](follower-gap-permits-uncompacted-deletion.md): An uncompacted leader deleted a live key while its only follower backfilled
- [full-disk-prevents-start](full-disk-prevents-start.md): A broker on a completely full disk started only once
- [full-disk-retention-prevents-start](full-disk-retention-prevents-start.md): A broker could not start after retention on a completely full disk
- [full-disk-stops-compaction](full-disk-stops-compaction.md): A disk full of superseded records stayed full
- [full-disks-stop-retention](full-disks-stop-retention.md): Retention stopped on three completely full disks
- [full-follower-deletes-by-uncompacted-size](full-follower-deletes-by-uncompacted-size.md): A full follower deleted keys by its uncompacted size
- [full-follower-kafkajs-high-watermark](full-follower-kafkajs-high-watermark.md): KafkaJS got no high watermark from a full follower
- [full-follower-permits-uncompacted-deletion](full-follower-permits-uncompacted-deletion.md): An uncompacted leader deleted a live key while its only follower was full
- [full-follower-stalls-compacted-reads](full-follower-stalls-compacted-reads.md): A full follower served one fetch of a compacted topic per 2 s
- [full-follower-stops-size-retention](full-follower-stops-size-retention.md): A full follower stopped retention by size
- [full-leader-gap-stops-retention](full-leader-gap-stops-retention.md): A leader's gap stopped retention when all disks were full
- [full-region-stops-reads](full-region-stops-reads.md): A broker without a free byte reported its old end
- [full-replica-keeps-deleted-values](full-replica-keeps-deleted-values.md): A full broker stays full after its keys are deleted
- [full-survivor-drops-writes](full-survivor-drops-writes.md): A log started after its state's end
- [future-timestamp-suspends-maximum-lag](future-timestamp-suspends-maximum-lag.md): A future timestamp suspended `max.compaction.lag.ms`
- [gap-reader-waits-for-other-readers](gap-reader-waits-for-other-readers.md): A reader in a gap waits for the readers of other partitions
- [gap-reader-waits-for-slow-source](gap-reader-waits-for-slow-source.md): A reader in a gap waited for a slow source beside a healthy one
- [gate-checker-judges-withdrawn-permit](gate-checker-judges-withdrawn-permit.md): The simulator judged a stop by a withdrawn permit
- [haproxy-restart-crashes-consumers](haproxy-restart-crashes-consumers.md): Behind HAProxy, a broker's restart made Java consumers' poll throw
- [idempotent-librdkafka-duplicates](idempotent-librdkafka-duplicates.md): A silent broker made idempotent librdkafka producers store records twice
- [idle-java-reordered-after-pause](idle-java-reordered-after-pause.md): A pause reordered a Java producer that was idle during it
- [init-after-start](init-after-start.md): init reported success on a directory that it had not formatted
- [invalid-config-breaks-operator](invalid-config-breaks-operator.md): An invalid configuration restarted the operator without its token
- [invalid-timestamp-duplicates-idempotent-batch](invalid-timestamp-duplicates-idempotent-batch.md): An invalid batch makes an idempotent producer store valid records twice
- [isolated-connect-worker-keeps-task](isolated-connect-worker-keeps-task.md): An isolated Connect worker kept its tasks
- [isolated-region-earliest-offset](isolated-region-earliest-offset.md): A cut-off region reported an old end and an old start
- [isolated-stale-quorum-loses-writes](isolated-stale-quorum-loses-writes.md): An isolated quorum of a deleted topic acknowledged its successor's writes
- [java-first-batch-duplicated](java-first-batch-duplicated.md): A Java producer's first batch was stored twice
- [joint-configuration-unrecoverable](joint-configuration-unrecoverable.md): Partitions whose voters were changing could not be recovered
- [k1-restored-disk-votes](k1-restored-disk-votes.md): K1: a restored disk voted while its only witness was down
- [k1-volume-snapshot-votes](k1-volume-snapshot-votes.md): After a volume's rollback, two histories shared a term
- [k12-remote-broker-does-not-exist](k12-remote-broker-does-not-exist.md): K12: admin tools called a remote broker nonexistent
- [k13-open-bootstrap-connection](k13-open-bootstrap-connection.md): An open bootstrap connection led a Java producer back to the silent broker
- [k14-rebootstrap-drops-batches](k14-rebootstrap-drops-batches.md): REBOOTSTRAP_REQUIRED in ApiVersions made a Java producer drop its batches
- [k16-moved-member-not-evicted](k16-moved-member-not-evicted.md): K16: a member behind another region's gateway was not evicted
- [k17-returning-region-backlog](k17-returning-region-backlog.md): K17: a returning region's producers wait behind their backlog
- [k18-backlog-after-outage](k18-backlog-after-outage.md): After an outage, librdkafka leaves some partitions' backlog unsent
- [k18-fatal-sequence-error](k18-fatal-sequence-error.md): A gateway's return stopped an idempotent librdkafka producer
- [k19-concurrent-uninstall](k19-concurrent-uninstall.md): K19: two regions could uninstall at once
- [k19-stop-without-last-check](k19-stop-without-last-check.md): A permit holder stopped without the last check
- [k20-abandoned-grant](k20-abandoned-grant.md): A permit whose requester died blocks the other regions
- [k21-load-judged-as-degradation](k21-load-judged-as-degradation.md): Overload is judged as degradation
- [k23-evicted-member-commit-fails](k23-evicted-member-commit-fails.md): An evicted member's commit fails
- [k24-restart-fails-sends-without-retries](k24-restart-fails-sends-without-retries.md): A planned restart fails sends without retries
- [k25-contradictory-peer-message](k25-contradictory-peer-message.md): K25: a contradictory peer message stopped the node
- [k26-oauth-subject-rights](k26-oauth-subject-rights.md): K26: an OAuth subject had another principal's rights
- [k27-password-change](k27-password-change.md): K27: a password change left connections open, and an isolated broker keeps its ACLs
- [k28-proxy-hides-client-address](k28-proxy-hides-client-address.md): ACL host rules behind a proxy
- [k5-success-without-offset](k5-success-without-offset.md): A success without an offset
- [k6-retry-after-eviction-stored-twice](k6-retry-after-eviction-stored-twice.md): A retry is stored twice after its producer's eviction
- [k7-evicted-write-error](k7-evicted-write-error.md): A write error could be lost before its fsync
- [kafka-python-reordered-at-restart](kafka-python-reordered-at-restart.md): A planned restart reorders kafka-python's retries
- [kafkajs-acknowledged-not-stored](kafkajs-acknowledged-not-stored.md): KafkaJS got success for a record that was never stored
- [kafkajs-acks0-lost-at-restart](kafkajs-acks0-lost-at-restart.md): A planned restart lost KafkaJS's messages with acks=0
- [kafkajs-batch-lost-at-restart](kafkajs-batch-lost-at-restart.md): A KafkaJS send to several partitions succeeded with records missing
- [kafkajs-high-watermark-unknown](kafkajs-high-watermark-unknown.md): KafkaJS got no high watermark with forwarded records
- [kafkajs-lost-after-compaction](kafkajs-lost-after-compaction.md): KafkaJS got success for a record that was never stored, after compaction
- [kafkajs-outbox-stuck](kafkajs-outbox-stuck.md): KafkaJS failed every send that repeated a failed send's records
- [kafkajs-resend-lowers-offset](kafkajs-resend-lowers-offset.md): Resent commits of KafkaJS lower offsets
- [kafkajs-retry-stored-twice](kafkajs-retry-stored-twice.md): An idempotent KafkaJS producer's retry is stored twice
- [kafkajs-send-batch-drops-topic](kafkajs-send-batch-drops-topic.md): A KafkaJS sendBatch succeeds without one topic's records
- [kafkajs-stuck-after-failed-send](kafkajs-stuck-after-failed-send.md): An idempotent KafkaJS producer failed every send after an outage
- [kubernetes-test-hang](kubernetes-test-hang.md): The Kubernetes test that did not finish
- [large-batch-slow-after-latency-rise](large-batch-slow-after-latency-rise.md): Large batches became slow after the latency rose
- [large-batch-stalls-writes](large-batch-stalls-writes.md): One large batch on a slow link stalled other topics
- [large-batches-exhaust-heap](large-batches-exhaust-heap.md): Large batches on saturated links exhaust a small heap
- [large-segment-stops-compaction](large-segment-stops-compaction.md): A large segment file could not be compacted on a full disk
- [large-snapshot-before-finalize](large-snapshot-before-finalize.md): K22: a snapshot above 63 MiB blocked its replica, its permit and the upgrade
- [last-check-ignores-degraded-peer](last-check-ignores-degraded-peer.md): A permit that skipped `WAITING` ignored degraded peers
- [late-resend-lowers-offset](late-resend-lowers-offset.md): A commit that is resent over 5 s after a reconnection lowers its offset
- [learner-replay-serves-deleted-keys](learner-replay-serves-deleted-keys.md): A moved replica replayed deleted values
- [librdkafka-duplicates-at-restart](librdkafka-duplicates-at-restart.md): A planned restart duplicated records of librdkafka 2.13 without idempotence
- [librdkafka-duplicates-during-drain](librdkafka-duplicates-during-drain.md): A drain beside a slow disk duplicated librdkafka's records
- [librdkafka-first-batch-lost](librdkafka-first-batch-lost.md): librdkafka's first batch was reported as delivered and never stored
- [librdkafka-first-batch-overtaken](librdkafka-first-batch-overtaken.md): librdkafka's first batch is lost if one of its threads stalls
- [librdkafka-offset-fetch-stalls](librdkafka-offset-fetch-stalls.md): NOT_COORDINATOR for OffsetFetch stopped a librdkafka consumer
- [librdkafka-offset-lookups-stall](librdkafka-offset-lookups-stall.md): A librdkafka consumer of many partitions started slowly
- [librdkafka-reordered-at-handover](librdkafka-reordered-at-handover.md): A refresh during a degraded broker's handover reordered librdkafka
- [librdkafka-reordered-at-restart](librdkafka-reordered-at-restart.md): A planned restart reordered a default librdkafka producer
- [list-groups-omits-groups](list-groups-omits-groups.md): listGroups omitted groups during a restart
- [local-up-with-decommissioned-broker](local-up-with-decommissioned-broker.md): `local up` failed with a decommissioned broker
- [log-append-time-pinned](log-append-time-pinned.md): One fast clock pinned LogAppendTime
- [long-client-id-unloads-shard](long-client-id-unloads-shard.md): A long client id unloaded an offsets shard
- [max-timestamp-rescans-log](max-timestamp-rescans-log.md): A lookup read the whole log many times
- [member-delayed-commit-applies](member-delayed-commit-applies.md): A member's delayed commit replaced its newer one
- [memory-limits-exceed-heap](memory-limits-exceed-heap.md): The memory limits add up to more than the heap
- [migrated-offset-below-log-start](migrated-offset-below-log-start.md): A migrated group skipped its backlog after a successful verification
- [migration-accepts-uncompacted-copy](migration-accepts-uncompacted-copy.md): `migration verify` accepted an uncompacted copy with the same size limit
- [migration-check-misses-timestamp-limit](migration-check-misses-timestamp-limit.md): `migration check` passed a setting that stops MirrorMaker
- [migration-exposes-aborted-records](migration-exposes-aborted-records.md): The migration copied aborted records as committed ones
- [migration-ignores-settings](migration-ignores-settings.md): `migration verify` accepted a copy that would delete its records
- [migration-loses-large-records](migration-loses-large-records.md): A migration stopped at one large record and looked complete
- [migration-omits-names](migration-omits-names.md): A migration omitted groups and topics without saying so
- [migration-skips-records](migration-skips-records.md): A migrated group skipped records in partitions that were empty
- [migration-verify-accepts-extra-partitions](migration-verify-accepts-extra-partitions.md): `migration verify` accepted a copy with more partitions
- [migration-verify-accepts-loss](migration-verify-accepts-loss.md): `migration verify` accepted a missing prefix and a deleted offset
- [migration-verify-compares-all-records](migration-verify-compares-all-records.md): `migration verify` missed a dropped record and a rewound group
- [mixed-protocol-start-kills-member](mixed-protocol-start-kills-member.md): A member died when it joined a classic group that was forming
- [moved-directory-blocks-partitions](moved-directory-blocks-partitions.md): A copied directory stayed leaderless after a single-copy recovery
- [neighbor-restart-unpins-producers](neighbor-restart-unpins-producers.md): A broker that starts during a neighbor's pause moved its pinned producers
- [nested-data-directory-wiped](nested-data-directory-wiped.md): A disk replacement deleted another node's data
- [new-address-without-controllers](new-address-without-controllers.md): Without controllers, a broker's new address was not advertised
- [no-inode-blocks-topic-deletion](no-inode-blocks-topic-deletion.md): Without a free inode, a deleted topic was never freed
- [no-space-blocks-topic-deletion](no-space-blocks-topic-deletion.md): A broker without a free byte never learned that a topic was deleted
- [old-controller-not-refused](old-controller-not-refused.md): A controller that outlived recover-controllers was never refused
- [old-release-copy-joins-original](old-release-copy-joins-original.md): A restored copy can still reach its original
- [operator-confuses-regions](operator-confuses-regions.md): The operator took another region's broker for its pod
- [operator-ends-reservation](operator-ends-reservation.md): The Kubernetes operator ended other requesters' permits
- [operator-overrides-disruption-budget](operator-overrides-disruption-budget.md): The operator deleted a pod whose eviction a disruption budget had refused
- [outage-permits-uncompacted-deletion](outage-permits-uncompacted-deletion.md): An outage of the only compacted replica lets retention delete live keys
- [partial-copy-trusts-original](partial-copy-trusts-original.md): A copy of two regions trusted the original's third controller
- [paused-broker-executes-queued-requests](paused-broker-executes-queued-requests.md): A resumed broker executed the requests of connections that it accepted late
- [pending-rollback-after-finalize](pending-rollback-after-finalize.md): A pending rollback was executed after `upgrade finalize`
- [permit-id-reused-after-restore](permit-id-reused-after-restore.md): The supervisor ignored restarts after a restore
- [platformatic-acknowledged-not-stored](platformatic-acknowledged-not-stored.md): @platformatic/kafka got success for records that were never stored
- [platformatic-close-race](platformatic-close-race.md): The @platformatic/kafka test driver could exit with 1 while it closed
- [platformatic-commits-fail-after-rebalance](platformatic-commits-fail-after-rebalance.md): Commits of @platformatic/kafka failed after a plain rebalance
- [platformatic-resend-lowers-offset](platformatic-resend-lowers-offset.md): Resent commits of @platformatic/kafka lowered offsets
- [queued-wipe-applies-blocked-upgrade](queued-wipe-applies-blocked-upgrade.md): A queued disk replacement applied a blocked upgrade
- [quota-exceeded-by-large-requests](quota-exceeded-by-large-requests.md): Large requests exceeded a byte rate quota
- [rebalance-ignores-spread](rebalance-ignores-spread.md): Rebalancing pinned topics that set their number of brokers
- [rebalance-onto-full-disk](rebalance-onto-full-disk.md): Replicas moved onto a full disk
- [rebootstrap-at-silent-region](rebootstrap-at-silent-region.md): A running Java client bootstraps again, at a silent region
- [rebootstrap-on-open-bootstrap-connection](rebootstrap-on-open-bootstrap-connection.md): A rebootstrap ended early if the producer's bootstrap connection was still open
- [recompressed-batch-stops-backfill](recompressed-batch-stops-backfill.md): Backfill refused a batch that compaction had expanded
- [recompressed-zstd-batch-unreadable](recompressed-zstd-batch-unreadable.md): librdkafka could not read a large zstd batch after its compaction
- [reconnected-java-reordered-after-pause](reconnected-java-reordered-after-pause.md): An idle Java producer was reordered after two brokers' pause
- [record-headers-crash-brokers](record-headers-crash-brokers.md): A batch of millions of headers crashed every broker
- [recover-with-moved-controller](recover-with-moved-controller.md): recover-controllers loaded an older copy than its plan had shown
- [recovered-region-blocks-eviction](recovered-region-blocks-eviction.md): A region that had flapped blocked the eviction of a lost one
- [recovery-selects-abandoned-metadata](recovery-selects-abandoned-metadata.md): A recovery of the controllers chose an abandoned history
- [recovery-with-gaps](recovery-with-gaps.md): Recovery from a survivor with a gap
- [recreated-topic-kills-librdkafka](recreated-topic-kills-librdkafka.md): Recreating a topic stopped idempotent librdkafka producers
- [refresh-refusal-reorders](refresh-refusal-reorders.md): The refusal that asks for a refresh reordered librdkafka's records
- [regex-subscription-stops-brokers](regex-subscription-stops-brokers.md): One regular expression stopped brokers in all regions
- [regional-controller-settings](regional-controller-settings.md): One region's controller settings applied to the whole cluster
- [rejoined-replica-ignores-segment-bytes](rejoined-replica-ignores-segment-bytes.md): A replaced log ignored `segment.bytes`
- [relay-restart](relay-restart.md): The gate permitted the stop of the last relay
- [remote-reads-exceed-memory](remote-reads-exceed-memory.md): Remote reads of large batches had no memory limit
- [remove-after-recommission](remove-after-recommission.md): A recommissioned broker was removed with its replicas
- [remove-dead-broker](remove-dead-broker.md): The removal of a dead broker never ended
- [remove-timeout](remove-timeout.md): A cancelled removal left the broker decommissioned
- [removed-replica-serves-deleted-keys](removed-replica-serves-deleted-keys.md): A removed replica served deleted keys
- [renamed-librdkafka-first-batch-lost](renamed-librdkafka-first-batch-lost.md): librdkafka under another name lost its first batch
- [renamed-librdkafka-lowers-offset](renamed-librdkafka-lowers-offset.md): A renamed librdkafka's resent commit lowered an offset
- [renamed-librdkafka-never-reads](renamed-librdkafka-never-reads.md): A renamed librdkafka consumer never read after an isolation
- [repeated-crash-pins-blocked-upgrade](repeated-crash-pins-blocked-upgrade.md): A blocked upgrade kept a node down after several failed starts
- [repeated-group-exhausts-heap](repeated-group-exhausts-heap.md): A small OffsetFetch exhausted the heap
- [repeated-init](repeated-init.md): K8: brokers applied the history of a second init to their metadata
- [replace-disk-lost-and-found](replace-disk-lost-and-found.md): A disk replacement stopped halfway at `lost+found`
- [replaced-broker-resumes](replaced-broker-resumes.md): A replaced broker that resumed displaced its replacement without end
- [replay-before-snapshot-restores-deleted-keys](replay-before-snapshot-restores-deleted-keys.md): Replay restored deleted keys in place of a log's last file
- [request-overtakes-retry-after-refresh](request-overtakes-retry-after-refresh.md): A request that had waited for metadata overtook the gateway's retry
- [reschedule-behind-load-balancer](reschedule-behind-load-balancer.md): A rescheduled broker was unreachable behind its load balancer
- [resent-commit-at-planned-restart](resent-commit-at-planned-restart.md): A resent commit lowered an offset at a planned restart
- [resent-commit-lowers-offset](resent-commit-lowers-offset.md): librdkafka's resent commits lowered offsets after a kill
- [restart-full-disk](restart-full-disk.md): A broker without a free byte never got its permit
- [restart-hung-controller](restart-hung-controller.md): A hung controller could not be restarted
- [restart-removed-broker](restart-removed-broker.md): A removed broker was reported as restarted
- [restart-skips-starting-node](restart-skips-starting-node.md): `broker restart` counted a process that was already starting
- [restart-while-recovering](restart-while-recovering.md): A broker that hung while it caught up could not be restarted
- [restart-with-invalid-configuration](restart-with-invalid-configuration.md): After an invalid edit, restarts used the old configuration
- [restore-added-broker](restore-added-broker.md): One leftover directory made every restored node give up its disk id
- [restore-drill-joins-original](restore-drill-joins-original.md): A restored copy joined the original cluster
- [restore-in-place-undetected](restore-in-place-undetected.md): A restore over the existing files was not detected as a copy
- [restore-misses-node](restore-misses-node.md): A node that a restore missed invalidates the restored ones
- [restore-over-existing-files](restore-over-existing-files.md): A backup that was unpacked over the data directories was taken for damage
- [restored-copy-misses-compaction](restored-copy-misses-compaction.md): A restored backup served deleted keys of a topic that it took for uncompacted
- [restored-disk-serves-deleted-keys](restored-disk-serves-deleted-keys.md): A restored disk served deleted keys
- [rollback-check-skipped](rollback-check-skipped.md): A rollback skipped its check while the controller was silent
- [rollback-refused-after-address-change](rollback-refused-after-address-change.md): After a start at new addresses, nodes of 0.2.0 were refused
- [rollback-skips-crash-loop](rollback-skips-crash-loop.md): A rollback never replaced a pod that was ready before each crash
- [rolling-restart-skips-node](rolling-restart-skips-node.md): A rolling restart skipped a node
- [sarama-stuck-after-failed-send](sarama-stuck-after-failed-send.md): An idempotent sarama 1.22 producer fails every send after an outage
- [scale-down-behind-load-balancer](scale-down-behind-load-balancer.md): A scale-down removed Services that brokers still advertised
- [scale-up-recommissions-absent-broker](scale-up-recommissions-absent-broker.md): A broker without a process was recommissioned
- [scrub-stalls-on-busy-partition](scrub-stalls-on-busy-partition.md): A busy partition stopped the scrub
- [second-controller-recovery](second-controller-recovery.md): A second recovery of the controllers reused group ids
- [second-restart-withdraws-first](second-restart-withdraws-first.md): A second `broker restart` withdrew the first one's permit
- [sequential-names-close-connection](sequential-names-close-connection.md): Three guards refused legitimate input
- [shared-quota-starves-consumer](shared-quota-starves-consumer.md): Consumers that shared a quota starved each other
- [silent-broker-after-restart](silent-broker-after-restart.md): After a restart, a silent broker's clients were not moved
- [single-copy-beyond-plan](single-copy-beyond-plan.md): A single-copy recovery went beyond its plan
- [single-copy-empty-regions](single-copy-empty-regions.md): Recovered partitions stayed leaderless if the other brokers started later
- [single-copy-replacement-broker](single-copy-replacement-broker.md): A broker with a new id could not complete a single-copy recovery
- [slow-clock-expires-fresh-records](slow-clock-expires-fresh-records.md): An isolated broker stamped with its slow clock
- [slow-clock-refuses-timestamps](slow-clock-refuses-timestamps.md): A broker with a slow clock refused correct records for good
- [slow-lookups-block-others](slow-lookups-block-others.md): Four slow lookups by time blocked all others
- [slow-region-blocks-returning-region](slow-region-blocks-returning-region.md): A slow region formed no session with a returning one
- [slow-region-exhausts-heap](slow-region-exhausts-heap.md): A slow region filled the heaps of the others' brokers
- [snapshot-without-sync](snapshot-without-sync.md): Installing a snapshot without a segment sync
- [split-batch-reordered](split-batch-reordered.md): A Java producer without idempotence is reordered when it splits a batch
- [stale-broker-denies-topic](stale-broker-denies-topic.md): Without controllers, a returning broker denied a topic that exists
- [stale-broker-misses-acl-changes](stale-broker-misses-acl-changes.md): Without controllers, a returning broker applied old ACLs
- [stale-brokers-acknowledge-deleted-topic](stale-brokers-acknowledge-deleted-topic.md): Two stale replicas acknowledged writes to a deleted topic
- [stale-coordinator-revokes-partitions](stale-coordinator-revokes-partitions.md): Without controllers, a returning broker revokes the partitions of other regions' consumers
- [stale-feature-level](stale-feature-level.md): Commands trusted one controller's feature level
- [stale-local-state](stale-local-state.md): Answers from a broker's local state
- [stale-retention-setting](stale-retention-setting.md): Old metadata deleted records
- [static-member-fenced-at-failover](static-member-fenced-at-failover.md): A failover fenced a restarted static member
- [status-after-swap](status-after-swap.md): Status ignored a move's target that already voted
- [status-page-overstates-disk-rebuild](status-page-overstates-disk-rebuild.md): The status page during a disk's rebuild
- [streams-counts-regress](streams-counts-regress.md): An evicted Streams instance overwrote its successor's state
- [supervisor-keeps-old-endpoint](supervisor-keeps-old-endpoint.md): A supervisor kept its controller's first address and CA
- [supervisor-keeps-old-token](supervisor-keeps-old-token.md): The supervisor kept a replaced admin token
- [supervisor-on-full-disk](supervisor-on-full-disk.md): A supervisor on a full disk started no node
- [survivor-decommission-blocks-recovery](survivor-decommission-blocks-recovery.md): Decommissioning the survivor kept recovered partitions leaderless
- [throttled-acks0-lost-at-restart](throttled-acks0-lost-at-restart.md): A planned restart lost the messages of a throttled producer with acks=0
- [throttled-java-reordered-at-restart](throttled-java-reordered-at-restart.md): A planned restart reordered a throttled Java producer without idempotence
- [time-lookup-exhausts-heap](time-lookup-exhausts-heap.md): Concurrent lookups by time exhausted the heap
- [tls-acks0-lost-at-restart](tls-acks0-lost-at-restart.md): Over TLS, a planned restart lost librdkafka's messages with acks=0
- [token-expiry-duplicates-batches](token-expiry-duplicates-batches.md): A token's expiry duplicated the batches in flight
- [topic-delete-retry](topic-delete-retry.md): One `topic delete` deleted two topics
- [two-proxies-list-groups-twice](two-proxies-list-groups-twice.md): Behind two proxies, a healthy cluster listed every group twice
- [uncompacted-leader-deletes-by-size](uncompacted-leader-deletes-by-size.md): A leader that had missed a compaction deleted live keys by its size
- [unordered-commits-fail](unordered-commits-fail.md): Commits that were out of order overflowed the queue
- [upgrade-keeps-dead-brokers-permit](upgrade-keeps-dead-brokers-permit.md): An upgrade kept a dead broker's permit after its decommission
- [upgrade-skips-starting-node](upgrade-skips-starting-node.md): `supervisor upgrade` left a starting node on its old release
- [verify-advises-skipping-offset](verify-advises-skipping-offset.md): The verification named an offset that skipped unread records
- [verify-misses-group-before-marker](verify-misses-group-before-marker.md): The verification missed a finished group before a transaction marker
- [verify-misses-tombstone-with-delete-policy](verify-misses-tombstone-with-delete-policy.md): The verification missed a lost tombstone with `compact,delete`
- [viewer-token-renews-permit](viewer-token-renews-permit.md): A viewer's read made an abandoned permit permanent
- [wal-replay-restores-deleted-keys](wal-replay-restores-deleted-keys.md): WAL replay restored compacted values
- [weakened-degradation-checks](weakened-degradation-checks.md): Three checks of degraded brokers had been weakened
- [webhook-token-in-url](webhook-token-in-url.md): The webhook's token was in a printed URL
- [wiped-broker-reports-empty-partitions](wiped-broker-reports-empty-partitions.md): A wiped broker reported empty partitions
- [zero-rebalance-timeout-floods-log](zero-rebalance-timeout-floods-log.md): A rebalance timeout of 0 flooded the log
