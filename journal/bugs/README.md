# Bugs

Each entry has the symptom, the cause and the fix. `journal/write_index.py` generates this page.

- [abandon-gap-with-lost-disk](abandon-gap-with-lost-disk.md): A range that nobody held could not be abandoned during a disk replacement
- [abandoned-copies-elect-leader](abandoned-copies-elect-leader.md): Two abandoned copies elected a leader
- [abandoned-copies-with-wiped-survivor](abandoned-copies-with-wiped-survivor.md): Abandoned copies elected a leader beside a survivor without its replica
- [abandoned-copies-without-survivor](abandoned-copies-without-survivor.md): Abandoned copies elected a leader while nobody could tell them
- [abandoned-copy-backfills](abandoned-copy-backfills.md): An abandoned copy was a source of backfill
- [abort-in-isolation-stops-librdkafka](abort-in-isolation-stops-librdkafka.md): An abort in an isolation stopped librdkafka
- [accepted-partitions-exhaust-heap](accepted-partitions-exhaust-heap.md): Accepted partitions exhausted the heap in an outage
- [added-broker-certificate-not-reissued](added-broker-certificate-not-reissued.md): The certificate of an added broker was not reissued
- [added-broker-loses-directory](added-broker-loses-directory.md): Added brokers restarted on empty directories
- [admin-api-ignores-unknown-input](admin-api-ignores-unknown-input.md): The admin API executed requests with unknown fields
- [aws-config-file-prevents-start](aws-config-file-prevents-start.md): An unrelated AWS configuration file kept a broker from starting
- [backlog-stalls-gap-readers](backlog-stalls-gap-readers.md): A returned region's backlog stalled its consumers
- [backpressure-repeats-elections](backpressure-repeats-elections.md): Elections repeated during an overload of the disks
- [backup-after-stop-cluster-fails](backup-after-stop-cluster-fails.md): `stop-cluster` exited with 0 while the nodes still wrote
- [backup-lacks-deleted-tiered-topic](backup-lacks-deleted-tiered-topic.md): The runbook's backup lacked the buckets
- [batch-consume-skips-at-eviction](batch-consume-skips-at-eviction.md): librdkafka 2.0.2's consume() skips records in a rebalance
- [bench-fails-implicit-acknowledgement](bench-fails-implicit-acknowledgement.md): `bench` failed a correct log
- [bootstrap-at-silent-region](bootstrap-at-silent-region.md): A client that bootstraps at a silent region waits for its own timeout
- [bootstrap-password-change-ignored](bootstrap-password-change-ignored.md): A change of the bootstrap user's password succeeded without effect
- [broker-list-reports-silent-leaders](broker-list-reports-silent-leaders.md): `broker list` always reported leaders that did not answer
- [cancelled-move-target-serves-deleted-keys](cancelled-move-target-serves-deleted-keys.md): The target of a cancelled move served deleted keys
- [cancelled-rollback](cancelled-rollback.md): A cancelled rollback applied to the next crash
- [cancelled-upgrade-keeps-broken-release](cancelled-upgrade-keeps-broken-release.md): A cancelled upgrade kept a node on a broken release
- [cancelled-upgrade-leaves-withdrawing-permit](cancelled-upgrade-leaves-withdrawing-permit.md): A cancelled upgrade leaves a dead broker's permit open
- [chart-routes-refused-by-config-image](chart-routes-refused-by-config-image.md): The chart gave HAProxy's configuration command routes that it refused
- [check-config-passes-unstartable-node](check-config-passes-unstartable-node.md): `check-config --id` passed nodes that could not start
- [checker-excuses](checker-excuses.md): The checkers excused more than the documents
- [checker-takes-slow-peer-for-down](checker-takes-slow-peer-for-down.md): The history checker took a slow peer for one that is down
- [chunk-window-stays-closed](chunk-window-stays-closed.md): A snapshot's transfer stayed at 4 KiB per round trip
- [claim-after-eviction](claim-after-eviction.md): A claim could not be deleted behind a permit that could not end
- [claim-after-withdrawn-grant](claim-after-withdrawn-grant.md): The operator withdrew a dead broker's grant
- [claim-of-unregistered-broker](claim-of-unregistered-broker.md): The claim of a broker that never started could not be deleted
- [cleanup-policy-update-lost](cleanup-policy-update-lost.md): Concurrent list operations on cleanup.policy lost one of them
- [client-certificate-joins-as-broker](client-certificate-joins-as-broker.md): With one CA, a client's certificate registered a broker
- [client-timeouts-against-kafka](client-timeouts-against-kafka.md): Five waits and errors that Apache Kafka has too
- [clock-beside-previous-release](clock-beside-previous-release.md): The first upgraded broker trusted its own clock
- [close-drops-responses](close-drops-responses.md): Closing a connection duplicated its last batches
- [commits-displace-audit-events](commits-displace-audit-events.md): One user's commits erased other users' resets from the audit trail
- [compacted-range-is-never-tiered](compacted-range-is-never-tiered.md): Formerly compacted records never moved to object storage
- [compaction-changes-header-name](compaction-changes-header-name.md): Compaction changed header names
- [compaction-drops-batch-timestamp](compaction-drops-batch-timestamp.md): Compaction made a record without a timestamp expire early
- [compressed-batches-pause-broker](compressed-batches-pause-broker.md): One client's highly compressed batches stalled a broker's other clients
- [confirm-with-degraded-peer](confirm-with-degraded-peer.md): The last check passed beside a full disk
- [confirmed-stop-waits-for-neighbor](confirmed-stop-waits-for-neighbor.md): A confirmed stop and its degraded neighbor's restart waited for each other
- [connect-task-waits-five-minutes](connect-task-waits-five-minutes.md): A lost Connect worker's tasks wait for five minutes
- [consumer-protocol-offsets-expire](consumer-protocol-offsets-expire.md): Offsets of idle partitions expired during a short stop
- [consumer-waits-for-returned-broker](consumer-waits-for-returned-broker.md): A Java consumer waits for a broker that returns after a power loss
- [controller-recovery-elects-empty-replicas](controller-recovery-elects-empty-replicas.md): `recover-controllers` replaced a partition's log with an empty one
- [controller-recovery-strands-recovered-partition](controller-recovery-strands-recovered-partition.md): `recover-controllers` after a single-copy recovery left partitions leaderless
- [converted-batches-exhaust-heap](converted-batches-exhaust-heap.md): Converted batches exhausted a broker's heap
- [crash-applies-blocked-rollout](crash-applies-blocked-rollout.md): The operator applied a blocked rollout to a crashed pod
- [crash-applies-pending-upgrade](crash-applies-pending-upgrade.md): A supervisor applied a blocked upgrade to a crashed node
- [crash-restarts-maximum-lag](crash-restarts-maximum-lag.md): Behind a future timestamp, a crash restarted `max.compaction.lag.ms`
- [crash-wipes-disk-past-gate](crash-wipes-disk-past-gate.md): A crashed broker's volume was deleted past the gate
- [crashed-broker-omits-audit-events](crashed-broker-omits-audit-events.md): A broker's crash omitted acknowledged resets from the audit trail
- [create-topics-reports-wrong-settings](create-topics-reports-wrong-settings.md): CreateTopics reported other settings than the topic got
- [damaged-inode-crash-loop](damaged-inode-crash-loop.md): A damaged inode stopped its broker at every read
- [dead-broker-move-fills-disk](dead-broker-move-fills-disk.md): A move off a dead broker was budgeted with its size at its death
- [decommission-deadlock](decommission-deadlock.md): A dead broker's decommission and another region's moves waited for each other
- [decommission-waits-for-dead-target](decommission-waits-for-dead-target.md): A decommission waited for a target that had died
- [decommissioned-broker-stays-impaired](decommissioned-broker-stays-impaired.md): A decommissioned broker stayed impaired
- [decompression-ignores-pause](decompression-ignores-pause.md): A paused link still expanded every frame that it had read
- [degraded-broker-skips-client-ramp](degraded-broker-skips-client-ramp.md): A restarted broker that was judged degraded skipped its client ramp
- [delayed-commit-changes-offset](delayed-commit-changes-offset.md): K4: a delayed commit replaced a newer one
- [delete-node-bypasses-gate](delete-node-bypasses-gate.md): kubectl delete node stopped pods without the gate
- [delete-records-removes-later-records](delete-records-removes-later-records.md): A failed DeleteRecords removed later records
- [delete-statefulset-deadlock](delete-statefulset-deadlock.md): Deleting the brokers' StatefulSet blocked all permits
- [deleted-group-returns-after-commit](deleted-group-returns-after-commit.md): A deleted group's offset returned
- [deleted-key-returns-after-repair](deleted-key-returns-after-repair.md): Compaction progress outlived a repair
- [deleted-topic-keeps-extents](deleted-topic-keeps-extents.md): A deleted topic kept its space in shared extent files
- [deleted-topic-keeps-offsets](deleted-topic-keeps-offsets.md): A topic that was deleted during a failover kept its offsets
- [deleted-topic-reorders-other-topic](deleted-topic-reorders-other-topic.md): A topic's deletion reordered a producer's records in another topic
- [deleted-user-writes-after-outage](deleted-user-writes-after-outage.md): A deleted user wrote, or restored its own login, after a broker's outage
- [describe-cluster-duplicates-at-restart](describe-cluster-duplicates-at-restart.md): A planned restart duplicates records of a librdkafka producer that calls DescribeCluster
- [describe-topics-crashes-confluent-kafka](describe-topics-crashes-confluent-kafka.md): `describe_topics` crashed confluent-kafka 2.3 for Python
- [disk-replacement-stalls-beside-full-disk](disk-replacement-stalls-beside-full-disk.md): A disk replacement never ended beside a full disk
- [drill-clients-routed-to-original](drill-clients-routed-to-original.md): A restored copy sent its clients to the original's brokers
- [duplicate-names-stall-broker](duplicate-names-stall-broker.md): One request with repeated names stalled a broker
- [early-proxy-close-duplicates-records](early-proxy-close-duplicates-records.md): HAProxy duplicated the records of other libraries
- [empty-controller-refuses-stop-cluster](empty-controller-refuses-stop-cluster.md): An empty controller advised SIGTERM instead of `stop-cluster`
- [evicted-kafkajs-member-commits](evicted-kafkajs-member-commits.md): An evicted KafkaJS member committed its transaction
- [evicted-member-cannot-rejoin-mixed-group](evicted-member-cannot-rejoin-mixed-group.md): An evicted member of the consumer protocol could not rejoin its mixed group
- [evicted-member-commits-its-positions](evicted-member-commits-its-positions.md): An evicted Java member that committed its positions duplicated its batch
- [evicted-member-dies-group-not-found](evicted-member-dies-group-not-found.md): An evicted member died with GroupIdNotFoundException
- [evicted-member-rejoins-and-commits](evicted-member-rejoins-and-commits.md): An evicted member rejoined in the background, and committed its stale records
- [evicted-streams-punctuator-commits](evicted-streams-punctuator-commits.md): An evicted Streams thread committed its punctuator's output
- [eviction-after-recovery](eviction-after-recovery.md): Members were evicted after their region had recovered
- [eviction-at-free-space-limit-crashes-broker](eviction-at-free-space-limit-crashes-broker.md): A broker exited if its free space rose as an eviction started
- [eviction-leaves-topic-unread](eviction-leaves-topic-unread.md): An eviction left a topic without a reader
- [eviction-replays-future-timestamps](eviction-replays-future-timestamps.md): An eviction replayed history, and three more ways for it to skip records
- [eviction-skips-after-commit-above-end](eviction-skips-after-commit-above-end.md): An eviction skipped records after a commit above the log's end
- [eviction-skips-after-expired-offset](eviction-skips-after-expired-offset.md): An eviction skipped records after an expired offset
- [eviction-skips-uncommitted-partition](eviction-skips-uncommitted-partition.md): An eviction made a default group skip records
- [exception-forges-log-line](exception-forges-log-line.md): An exception's message could forge a log line
- [exit-after-pause-keeps-pin](exit-after-pause-keeps-pin.md): A broker that paused before its exit keeps its pins
- [expired-intermediate-loaded](expired-intermediate-loaded.md): A chain with an expired intermediate was loaded
- [expired-token-leaks-produce-window](expired-token-leaks-produce-window.md): Writes after an OAuth token's expiry leaked the Produce window
- [failback-drops-first-acks0-burst](failback-drops-first-acks0-burst.md): A failback dropped a producer's batches with acks=0
- [failed-broker-fails-certificate-check](failed-broker-fails-certificate-check.md): librdkafka reports a certificate error when a broker fails
- [failed-node-keeps-broker](failed-node-keeps-broker.md): A broker stayed on a failed Kubernetes node
- [failed-node-keeps-recovering-broker](failed-node-keeps-recovering-broker.md): A recovering broker stayed on a failed Kubernetes node
- [failed-s3-response-with-status-200](failed-s3-response-with-status-200.md): A failed S3 response with status 200 counted as a success
- [finalize-duplicates-records-behind-proxy](finalize-duplicates-records-behind-proxy.md): `upgrade finalize` behind HAProxy duplicated records
- [first-transaction-after-eviction](first-transaction-after-eviction.md): The first transaction after an eviction duplicated its input
- [follower-gap-permits-uncompacted-deletion](follower-gap-permits-uncompacted-deletion.md): An uncompacted leader deleted a live key while its only follower backfilled
- [full-bucket-is-never-freed](full-bucket-is-never-freed.md): A bucket at its quota kept its expired objects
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
- [full-replica-keeps-deleted-values](full-replica-keeps-deleted-values.md): A full broker stayed full after its keys were deleted
- [full-request-buffer-starves-light-producer](full-request-buffer-starves-light-producer.md): A full request buffer starved light producers
- [full-survivor-drops-writes](full-survivor-drops-writes.md): A log started after its state's end
- [full-tmpdir-disables-snappy](full-tmpdir-disables-snappy.md): A full `java.io.tmpdir` disabled the codecs
- [future-timestamp-delays-eviction](future-timestamp-delays-eviction.md): A future timestamp kept tiered records on the disk
- [future-timestamp-suspends-maximum-lag](future-timestamp-suspends-maximum-lag.md): A future timestamp suspended `max.compaction.lag.ms`
- [gap-keeps-compacted-disk-full](gap-keeps-compacted-disk-full.md): A full broker never compacted the records behind a gap
- [gap-reader-waits-for-other-readers](gap-reader-waits-for-other-readers.md): A reader in a gap waits for the readers of other partitions
- [gap-reader-waits-for-slow-source](gap-reader-waits-for-slow-source.md): A reader in a gap waited for a slow source beside a healthy one
- [gate-checker-judges-withdrawn-permit](gate-checker-judges-withdrawn-permit.md): The simulator judged a stop by a withdrawn permit
- [grant-ignores-degraded-peer](grant-ignores-degraded-peer.md): In a rolling restart, the last check ignored a peer that became degraded after the grant
- [haproxy-restart-crashes-consumers](haproxy-restart-crashes-consumers.md): Behind HAProxy, a broker's restart made Java consumers' poll throw
- [held-batch-follows-its-refusal](held-batch-follows-its-refusal.md): A held batch was stored after the refusal of its retry, and its successor twice
- [idempotent-librdkafka-duplicates](idempotent-librdkafka-duplicates.md): A silent broker made idempotent librdkafka producers store records twice
- [idle-group-is-not-evicted](idle-group-is-not-evicted.md): An idle group waited for its session timeout
- [idle-java-reordered-after-pause](idle-java-reordered-after-pause.md): A pause reordered a Java producer that was idle during it
- [idle-librdkafka-reordered-at-recovery](idle-librdkafka-reordered-at-recovery.md): A recovery reordered librdkafka that had been idle during the degradation
- [init-after-start](init-after-start.md): init reported success on a directory that it had not formatted
- [invalid-config-breaks-operator](invalid-config-breaks-operator.md): An invalid configuration restarted the operator without its token
- [invalid-timestamp-duplicates-idempotent-batch](invalid-timestamp-duplicates-idempotent-batch.md): An invalid batch makes an idempotent producer store valid records twice
- [isolated-connect-worker-keeps-task](isolated-connect-worker-keeps-task.md): An isolated Connect worker kept its tasks
- [isolated-controller-accepts-revoked-token](isolated-controller-accepts-revoked-token.md): A cut-off or paused controller stopped nodes for a revoked token
- [isolated-region-earliest-offset](isolated-region-earliest-offset.md): A cut-off region reported an old end and an old start
- [isolated-stale-quorum-loses-writes](isolated-stale-quorum-loses-writes.md): An isolated quorum of a deleted topic acknowledged its successor's writes
- [java-first-batch-duplicated](java-first-batch-duplicated.md): A Java producer's first batch was stored twice
- [java-producer-waits-for-slow-broker](java-producer-waits-for-slow-broker.md): An idempotent Java producer waited for a slow broker that it had left
- [java3-blocks-after-timed-out-abort](java3-blocks-after-timed-out-abort.md): Java 3.9 blocked after it had aborted a timed-out transaction
- [java3-blocks-in-timed-out-transaction](java3-blocks-in-timed-out-transaction.md): Java 3.9 blocks in a transaction that has timed out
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
- [kafka-python-forgets-restarted-broker](kafka-python-forgets-restarted-broker.md): After a planned restart, kafka-python knew only one broker
- [kafka-python-offsets-hang-after-abort](kafka-python-offsets-hang-after-abort.md): kafka-python hung in `send_offsets_to_transaction`
- [kafka-python-reordered-at-restart](kafka-python-reordered-at-restart.md): A planned restart reorders kafka-python's retries
- [kafka-python-transaction-hangs-at-restart](kafka-python-transaction-hangs-at-restart.md): A transaction of kafka-python 2.3 hangs at a restart
- [kafkajs-acknowledged-not-stored](kafkajs-acknowledged-not-stored.md): KafkaJS got success for a record that was never stored
- [kafkajs-acks0-lost-at-restart](kafkajs-acks0-lost-at-restart.md): A planned restart lost KafkaJS's messages with acks=0
- [kafkajs-batch-lost-at-restart](kafkajs-batch-lost-at-restart.md): A KafkaJS send to several partitions succeeded with records missing
- [kafkajs-commit-refused-after-restart](kafkajs-commit-refused-after-restart.md): A planned restart failed KafkaJS's commit
- [kafkajs-commit-refused-during-drain](kafkajs-commit-refused-during-drain.md): A drain failed KafkaJS's commit
- [kafkajs-group-stalls-at-region-return](kafkajs-group-stalls-at-region-return.md): A KafkaJS group stalled for 30 s when a region returned
- [kafkajs-heartbeat-lifts-eviction-fence](kafkajs-heartbeat-lifts-eviction-fence.md): An evicted KafkaJS member commits its stale transaction after a heartbeat
- [kafkajs-high-watermark-unknown](kafkajs-high-watermark-unknown.md): KafkaJS got no high watermark with forwarded records
- [kafkajs-lost-after-compaction](kafkajs-lost-after-compaction.md): KafkaJS got success for a record that was never stored, after compaction
- [kafkajs-offsets-refused-after-abort](kafkajs-offsets-refused-after-abort.md): After one abort, KafkaJS never committed offsets again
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
- [last-check-uses-old-evidence](last-check-uses-old-evidence.md): The last check confirmed a stop 2 s after a needed broker had exited
- [late-resend-lowers-offset](late-resend-lowers-offset.md): A commit that is resent over 5 s after a reconnection lowers its offset
- [leaders-stay-in-survivor-region](leaders-stay-in-survivor-region.md): All leaders stayed in the survivor's region
- [learner-replay-serves-deleted-keys](learner-replay-serves-deleted-keys.md): A moved replica replayed deleted values
- [librdkafka-duplicates-at-restart](librdkafka-duplicates-at-restart.md): A planned restart duplicated records of librdkafka 2.13 without idempotence
- [librdkafka-duplicates-during-drain](librdkafka-duplicates-during-drain.md): A drain beside a slow disk duplicated librdkafka's records
- [librdkafka-first-batch-lost](librdkafka-first-batch-lost.md): librdkafka's first batch was reported as delivered and never stored
- [librdkafka-first-batch-overtaken](librdkafka-first-batch-overtaken.md): librdkafka's first batch is lost if one of its threads stalls
- [librdkafka-offset-fetch-stalls](librdkafka-offset-fetch-stalls.md): NOT_COORDINATOR for OffsetFetch stopped a librdkafka consumer
- [librdkafka-offset-lookups-stall](librdkafka-offset-lookups-stall.md): A librdkafka consumer of many partitions started slowly
- [librdkafka-offsets-hang-after-failover](librdkafka-offsets-hang-after-failover.md): `send_offsets_to_transaction` of librdkafka 2.13 hung after a broker's crash or pause
- [librdkafka-reordered-at-handover](librdkafka-reordered-at-handover.md): A refresh during a degraded broker's handover reordered librdkafka
- [librdkafka-reordered-at-restart](librdkafka-reordered-at-restart.md): A planned restart reordered a default librdkafka producer
- [link-overload-test-is-marginal](link-overload-test-is-marginal.md): One region's gateways left a tenth of overloaded links idle
- [list-groups-omits-groups](list-groups-omits-groups.md): listGroups omitted groups during a restart
- [local-up-with-decommissioned-broker](local-up-with-decommissioned-broker.md): `local up` failed with a decommissioned broker
- [log-append-time-pinned](log-append-time-pinned.md): One fast clock pinned LogAppendTime
- [long-client-id-unloads-shard](long-client-id-unloads-shard.md): A long client id unloaded an offsets shard
- [long-cut-drops-rejoin-fence](long-cut-drops-rejoin-fence.md): After a long outage an evicted member rejoined without its fence
- [long-group-names-crash-controllers](long-group-names-crash-controllers.md): Long group names made a scrape crash the controller leader
- [lowered-limit-blocks-available-partitions](lowered-limit-blocks-available-partitions.md): A lowered request limit blocked the available partitions
- [many-names-stall-broker](many-names-stall-broker.md): One request with 990,000 names stalled a broker for seconds
- [many-producers-break-flink-listing](many-producers-break-flink-listing.md): Flink could not start on a topic that had had 8,200 producers
- [max-timestamp-rescans-log](max-timestamp-rescans-log.md): A lookup read the whole log many times
- [member-delayed-commit-applies](member-delayed-commit-applies.md): A member's delayed commit replaced its newer one
- [memory-limits-exceed-heap](memory-limits-exceed-heap.md): The memory limits add up to more than the heap
- [merge-counts-uncompressed-bytes](merge-counts-uncompressed-bytes.md): Merges on a nearly full disk counted bytes before compression
- [merge-hides-missing-extents](merge-hides-missing-extents.md): A merge hid the damage that it found
- [metrics-reveal-names](metrics-reveal-names.md): `/metrics` revealed the names of topics and groups
- [migrated-offset-below-log-start](migrated-offset-below-log-start.md): A migrated group skipped its backlog after a successful verification
- [migration-accepts-uncompacted-copy](migration-accepts-uncompacted-copy.md): `migration verify` accepted an uncompacted copy with the same size limit
- [migration-check-misses-timestamp-limit](migration-check-misses-timestamp-limit.md): `migration check` passed a setting that stops MirrorMaker
- [migration-compares-cluster-with-itself](migration-compares-cluster-with-itself.md): The migration commands missed one cluster on both sides, and a higher transaction timeout
- [migration-exposes-aborted-records](migration-exposes-aborted-records.md): The migration copied aborted records as committed ones
- [migration-ignores-settings](migration-ignores-settings.md): `migration verify` accepted a copy that would delete its records
- [migration-loses-large-records](migration-loses-large-records.md): A migration stopped at one large record and looked complete
- [migration-omits-names](migration-omits-names.md): A migration omitted groups and topics without saying so
- [migration-skips-records](migration-skips-records.md): A migrated group skipped records in partitions that were empty
- [migration-verify-accepts-extra-partitions](migration-verify-accepts-extra-partitions.md): `migration verify` accepted a copy with more partitions
- [migration-verify-accepts-foreign-records](migration-verify-accepts-foreign-records.md): The verification accepted records that Kafka never had
- [migration-verify-accepts-loss](migration-verify-accepts-loss.md): `migration verify` accepted a missing prefix and a deleted offset
- [migration-verify-compares-all-records](migration-verify-compares-all-records.md): `migration verify` missed a dropped record and a rewound group
- [mirror-maker-settings-exceed-string-limit](mirror-maker-settings-exceed-string-limit.md): MirrorMaker could not copy the settings of 2,000 topics
- [missing-state-file-empties-voter](missing-state-file-empties-voter.md): A missing `.state` file let a broker vote with an empty log
- [missing-topic-lacks-authorized-operations](missing-topic-lacks-authorized-operations.md): Metadata omitted the authorized operations of a missing topic
- [missing-wal-file-keeps-vote](missing-wal-file-keeps-vote.md): A missing last WAL file looked like the end of the WAL
- [mixed-group-misses-new-partitions](mixed-group-misses-new-partitions.md): After an eviction, a mixed group never read added partitions
- [mixed-protocol-start-kills-member](mixed-protocol-start-kills-member.md): A member died when it joined a classic group that was forming
- [move-blocks-decommission-of-slow-broker](move-blocks-decommission-of-slow-broker.md): Another region's move blocked the decommission of a degraded broker
- [move-deletes-copy-during-bucket-outage](move-deletes-copy-during-bucket-outage.md): A move deleted a readable copy while two buckets were unavailable
- [move-forgets-unreadable-object](move-forgets-unreadable-object.md): A move forgot that an object was unreadable
- [move-strands-records-on-source](move-strands-records-on-source.md): A move removed the second copy of acknowledged records from the group
- [moved-controller-keeps-old-certificate](moved-controller-keeps-old-certificate.md): A moved controller's admin API was unusable, and every check passed
- [moved-directory-blocks-partitions](moved-directory-blocks-partitions.md): A copied directory stayed leaderless after a single-copy recovery
- [moves-stay-on-full-target](moves-stay-on-full-target.md): Decommissions ignored the space, and a move stayed on a full target
- [neighbor-restart-unpins-producers](neighbor-restart-unpins-producers.md): A broker that starts during a neighbor's pause moved its pinned producers
- [nested-data-directory-wiped](nested-data-directory-wiped.md): A disk replacement deleted another node's data
- [new-address-without-controllers](new-address-without-controllers.md): Without controllers, a broker's new address was not advertised
- [new-disk-id-discards-compacted-log](new-disk-id-discards-compacted-log.md): A replica with a new disk id discarded its compacted log at once
- [new-epoch-overtakes-java-batch](new-epoch-overtakes-java-batch.md): A Java producer's send failed with `INVALID_PRODUCER_EPOCH`
- [new-member-takes-rejoin-fence](new-member-takes-rejoin-fence.md): A new member took an evicted member's fence, and the committed offset went back
- [no-inode-blocks-topic-deletion](no-inode-blocks-topic-deletion.md): Without a free inode, a deleted topic was never freed
- [no-space-blocks-topic-deletion](no-space-blocks-topic-deletion.md): A broker without a free byte never learned that a topic was deleted
- [offline-partition-stalls-group](offline-partition-stalls-group.md): After an eviction, a partition without a quorum stalled its member's other partitions
- [offset-reset-missing-from-audit](offset-reset-missing-from-audit.md): After 1,024 partitions, a connection's resets were not audited
- [old-controller-not-refused](old-controller-not-refused.md): A controller that outlived recover-controllers was never refused
- [old-release-copy-joins-original](old-release-copy-joins-original.md): A restored copy can still reach its original
- [old-retry-reports-offset-zero](old-retry-reports-offset-zero.md): librdkafka reported a record at another record's offset
- [old-segments-stay-unsalted](old-segments-stay-unsalted.md): Segments of format 2 accepted another partition's batch for good
- [operator-confuses-regions](operator-confuses-regions.md): The operator took another region's broker for its pod
- [operator-ends-reservation](operator-ends-reservation.md): The Kubernetes operator ended other requesters' permits
- [operator-overrides-disruption-budget](operator-overrides-disruption-budget.md): The operator deleted a pod whose eviction a disruption budget had refused
- [orphan-is-missing-from-age-metric](orphan-is-missing-from-age-metric.md): The age metric missed an orphan
- [orphan-outlives-eviction](orphan-outlives-eviction.md): An orphaned transaction outlived its member's eviction
- [outage-permits-uncompacted-deletion](outage-permits-uncompacted-deletion.md): An outage of the only compacted replica lets retention delete live keys
- [overlapping-pauses-without-witness](overlapping-pauses-without-witness.md): Overlapping pauses of a region's only two brokers unpinned producers
- [overload-stalls-gap-readers](overload-stalls-gap-readers.md): An overload of the links stalled a returned region's consumers
- [partial-copy-stays-on-full-disk](partial-copy-stays-on-full-disk.md): The partial copy of a rewrite stayed on a full disk
- [partial-copy-trusts-original](partial-copy-trusts-original.md): A copy of two regions trusted the original's third controller
- [pause-behind-proxy-duplicates-records](pause-behind-proxy-duplicates-records.md): A pause behind HAProxy duplicated records
- [pause-lets-region-stop-at-once](pause-lets-region-stop-at-once.md): After a short pause, all brokers of a region stopped at once
- [paused-broker-executes-queued-requests](paused-broker-executes-queued-requests.md): A resumed broker executed the requests of connections that it accepted late
- [paused-broker-paces-compressed-producers](paused-broker-paces-compressed-producers.md): After a pause, a broker held producers of compressible data for twice as long
- [pending-rollback-after-finalize](pending-rollback-after-finalize.md): A pending rollback was executed after `upgrade finalize`
- [permit-id-reused-after-restore](permit-id-reused-after-restore.md): The supervisor ignored restarts after a restore
- [plain-accepts-replaced-password](plain-accepts-replaced-password.md): PLAIN accepted a password that was replaced
- [platformatic-acknowledged-not-stored](platformatic-acknowledged-not-stored.md): @platformatic/kafka got success for records that were never stored
- [platformatic-close-race](platformatic-close-race.md): The @platformatic/kafka test driver could exit with 1 while it closed
- [platformatic-commits-fail-after-rebalance](platformatic-commits-fail-after-rebalance.md): Commits of @platformatic/kafka failed after a plain rebalance
- [platformatic-resend-lowers-offset](platformatic-resend-lowers-offset.md): Resent commits of @platformatic/kafka lowered offsets
- [platformatic-transaction-fails-at-restart](platformatic-transaction-fails-at-restart.md): A pause or restart fails a transaction of @platformatic/kafka
- [producer-pool-outlives-eviction](producer-pool-outlives-eviction.md): An eviction missed the open transaction of a producer pool
- [promise-check-false-reports](promise-check-false-reports.md): The long promise check reported four things that were allowed
- [proxy-failback-duplicates-records](proxy-failback-duplicates-records.md): A broker's return behind HAProxy duplicated records
- [proxy-failback-reorders-java](proxy-failback-reorders-java.md): The backups of the pinned listener reordered Java producers
- [queued-wipe-applies-blocked-upgrade](queued-wipe-applies-blocked-upgrade.md): A queued disk replacement applied a blocked upgrade
- [quota-exceeded-by-large-requests](quota-exceeded-by-large-requests.md): Large requests exceeded a byte rate quota
- [quota-filter-closes-connection](quota-filter-closes-connection.md): A malformed quota filter closed its connection
- [quota-pause-reorders-java-producer](quota-pause-reorders-java-producer.md): A long quota pause reordered a Java producer
- [quota-test-race](quota-test-race.md): `QuotaTest` failed now and then with several loops
- [rebalance-ignores-spread](rebalance-ignores-spread.md): Rebalancing pinned topics that set their number of brokers
- [rebalance-onto-full-disk](rebalance-onto-full-disk.md): Replicas moved onto a full disk
- [rebalancing-during-overload](rebalancing-during-overload.md): Rebalancing started moves during an overload
- [rebootstrap-at-silent-region](rebootstrap-at-silent-region.md): A running Java client bootstraps again, at a silent region
- [rebootstrap-on-open-bootstrap-connection](rebootstrap-on-open-bootstrap-connection.md): A rebootstrap ended early if the producer's bootstrap connection was still open
- [recompressed-batch-stops-backfill](recompressed-batch-stops-backfill.md): Backfill refused a batch that compaction had expanded
- [recompressed-zstd-batch-unreadable](recompressed-zstd-batch-unreadable.md): librdkafka could not read a large zstd batch after its compaction
- [reconnected-broker-exits-without-check](reconnected-broker-exits-without-check.md): A broker exited without its last check after it had reconnected
- [reconnected-java-reordered-after-pause](reconnected-java-reordered-after-pause.md): An idle Java producer was reordered after two brokers' pause
- [record-headers-crash-brokers](record-headers-crash-brokers.md): A batch of millions of headers crashed every broker
- [recover-with-moved-controller](recover-with-moved-controller.md): recover-controllers loaded an older copy than its plan had shown
- [recovered-coordinator-loses-later-transactions](recovered-coordinator-loses-later-transactions.md): A recovered coordinator lost later transactions
- [recovered-region-blocks-eviction](recovered-region-blocks-eviction.md): A region that had flapped blocked the eviction of a lost one
- [recovery-commits-aborted-transaction](recovery-commits-aborted-transaction.md): A single-copy recovery committed a decision that the cluster had overwritten
- [recovery-exposes-aborted-records](recovery-exposes-aborted-records.md): A single-copy recovery committed an aborted transaction
- [recovery-selects-abandoned-metadata](recovery-selects-abandoned-metadata.md): A recovery of the controllers chose an abandoned history
- [recovery-with-gaps](recovery-with-gaps.md): Recovery from a survivor with a gap
- [recreated-topic-inherits-sarama-offset](recreated-topic-inherits-sarama-offset.md): A recreated topic inherited sarama's offsets
- [recreated-topic-kills-librdkafka](recreated-topic-kills-librdkafka.md): Recreating a topic stopped idempotent librdkafka producers
- [refresh-refusal-reorders](refresh-refusal-reorders.md): The refusal that asks for a refresh reordered librdkafka's records
- [refusals-hide-other-principals](refusals-hide-other-principals.md): One principal's refusals hid those of others
- [refused-user-listing-closes-connection](refused-user-listing-closes-connection.md): A refused listing of users closed its connection
- [regex-subscription-stops-brokers](regex-subscription-stops-brokers.md): One regular expression stopped brokers in all regions
- [regional-controller-settings](regional-controller-settings.md): One region's controller settings applied to the whole cluster
- [rejoined-kafkajs-member-is-refused](rejoined-kafkajs-member-is-refused.md): A KafkaJS member that had rejoined was refused for two minutes
- [rejoined-replica-ignores-segment-bytes](rejoined-replica-ignores-segment-bytes.md): A replaced log ignored `segment.bytes`
- [relay-restart](relay-restart.md): The gate permitted the stop of the last relay
- [reloaded-client-ca-prevents-restart](reloaded-client-ca-prevents-restart.md): A running broker loaded a client CA with which it refused to start
- [remote-reads-exceed-memory](remote-reads-exceed-memory.md): Remote reads of large batches had no memory limit
- [remove-after-recommission](remove-after-recommission.md): A recommissioned broker was removed with its replicas
- [remove-dead-broker](remove-dead-broker.md): The removal of a dead broker never ended
- [remove-timeout](remove-timeout.md): A cancelled removal left the broker decommissioned
- [removed-replica-serves-deleted-keys](removed-replica-serves-deleted-keys.md): A removed replica served deleted keys
- [renamed-librdkafka-first-batch-lost](renamed-librdkafka-first-batch-lost.md): librdkafka under another name lost its first batch
- [renamed-librdkafka-lowers-offset](renamed-librdkafka-lowers-offset.md): A renamed librdkafka's resent commit lowered an offset
- [renamed-librdkafka-never-reads](renamed-librdkafka-never-reads.md): A renamed librdkafka consumer never read after an isolation
- [repair-planner-sees-one-replica](repair-planner-sees-one-replica.md): A decommission blocked the repair of another region
- [repeated-crash-pins-blocked-upgrade](repeated-crash-pins-blocked-upgrade.md): A blocked upgrade kept a node down after several failed starts
- [repeated-group-exhausts-heap](repeated-group-exhausts-heap.md): A small OffsetFetch exhausted the heap
- [repeated-init](repeated-init.md): K8: brokers applied the history of a second init to their metadata
- [repeated-topic-hangs-broker](repeated-topic-hangs-broker.md): One request with repeated names hung a broker
- [repeated-topic-hangs-offset-delete](repeated-topic-hangs-offset-delete.md): OffsetDelete with a repeated topic hung a broker
- [repeated-user-deletion-confirms-nothing](repeated-user-deletion-confirms-nothing.md): Repeating a user's deletion confirmed nothing
- [replace-disk-lost-and-found](replace-disk-lost-and-found.md): A disk replacement stopped halfway at `lost+found`
- [replaced-broker-resumes](replaced-broker-resumes.md): A replaced broker that resumed displaced its replacement without end
- [replay-before-snapshot-restores-deleted-keys](replay-before-snapshot-restores-deleted-keys.md): Replay restored deleted keys in place of a log's last file
- [replay-restores-evicted-values](replay-restores-evicted-values.md): A replay restored deleted keys and aborted records of a formerly compacted topic
- [request-burst-delays-timers](request-burst-delays-timers.md): A burst of requests delayed timers and sockets
- [request-overtakes-retry-after-refresh](request-overtakes-retry-after-refresh.md): A request that had waited for metadata overtook the gateway's retry
- [reschedule-behind-load-balancer](reschedule-behind-load-balancer.md): A rescheduled broker was unreachable behind its load balancer
- [resent-commit-at-planned-restart](resent-commit-at-planned-restart.md): A resent commit lowered an offset at a planned restart
- [resent-commit-lowers-offset](resent-commit-lowers-offset.md): librdkafka's resent commits lowered offsets after a kill
- [reservation-ends-before-brokers-stop](reservation-ends-before-brokers-stop.md): Brokers of two regions stopped at once after a reservation had ended
- [reserved-region-stops-last-relay](reserved-region-stops-last-relay.md): SIGTERM in a reserved region stopped the last relay
- [response-follows-omitted-one](response-follows-omitted-one.md): A Java producer's send ended without a result
- [restart-full-disk](restart-full-disk.md): A broker without a free byte never got its permit
- [restart-hung-controller](restart-hung-controller.md): A hung controller could not be restarted
- [restart-removed-broker](restart-removed-broker.md): A removed broker was reported as restarted
- [restart-skips-starting-node](restart-skips-starting-node.md): `broker restart` counted a process that was already starting
- [restart-while-recovering](restart-while-recovering.md): A broker that hung while it caught up could not be restarted
- [restart-with-invalid-certificate](restart-with-invalid-certificate.md): The supervisor stopped a node that could not start with its certificate
- [restart-with-invalid-configuration](restart-with-invalid-configuration.md): After an invalid edit, restarts used the old configuration
- [restore-added-broker](restore-added-broker.md): One leftover directory made every restored node give up its disk id
- [restore-drill-joins-original](restore-drill-joins-original.md): A restored copy joined the original cluster
- [restore-in-place-undetected](restore-in-place-undetected.md): A restore over the existing files was not detected as a copy
- [restore-misses-node](restore-misses-node.md): A node that a restore missed invalidates the restored ones
- [restore-over-existing-files](restore-over-existing-files.md): A backup that was unpacked over the data directories was taken for damage
- [restore-without-region-stays-leaderless](restore-without-region-stays-leaderless.md): The runbook's restore without a region gave no leader
- [restored-copy-misses-compaction](restored-copy-misses-compaction.md): A restored backup served deleted keys of a topic that it took for uncompacted
- [restored-disk-serves-deleted-keys](restored-disk-serves-deleted-keys.md): A restored disk served deleted keys
- [rollback-check-skipped](rollback-check-skipped.md): A rollback skipped its check while the controller was silent
- [rollback-refused-after-address-change](rollback-refused-after-address-change.md): After a start at new addresses, nodes of 0.2.0 were refused
- [rollback-skips-crash-loop](rollback-skips-crash-loop.md): A rollback never replaced a pod that was ready before each crash
- [rolling-restart-skips-node](rolling-restart-skips-node.md): A rolling restart skipped a node
- [runbook-drill-takes-over-buckets](runbook-drill-takes-over-buckets.md): A drill that followed the restore runbook deleted its original's objects
- [sarama-stuck-after-failed-send](sarama-stuck-after-failed-send.md): An idempotent sarama 1.22 producer fails every send after an outage
- [scale-down-behind-load-balancer](scale-down-behind-load-balancer.md): A scale-down removed Services that brokers still advertised
- [scale-up-fills-shared-volume](scale-up-fills-shared-volume.md): Rebalancing filled the volume that a region's brokers shared
- [scale-up-recommissions-absent-broker](scale-up-recommissions-absent-broker.md): A broker without a process was recommissioned
- [scram-without-tls](scram-without-tls.md): SCRAM was accepted without TLS off loopback
- [scrub-charges-unread-bytes](scrub-charges-unread-bytes.md): A scrub pass could take twice its time
- [scrub-stalls-on-busy-partition](scrub-stalls-on-busy-partition.md): A busy partition stopped the scrub
- [second-controller-recovery-elects-empty-replicas](second-controller-recovery-elects-empty-replicas.md): A second `recover-controllers` disabled the merge of placements
- [second-controller-recovery](second-controller-recovery.md): A second recovery of the controllers reused group ids
- [second-restart-withdraws-first](second-restart-withdraws-first.md): A second `broker restart` withdrew the first one's permit
- [sequential-names-close-connection](sequential-names-close-connection.md): Three guards refused legitimate input
- [shared-quota-starves-consumer](shared-quota-starves-consumer.md): Consumers that shared a quota starved each other
- [short-pause-evicts-members](short-pause-evicts-members.md): A broker's pause of 0.7 s evicted group members
- [sigterm-permit-deadlocks-repair](sigterm-permit-deadlocks-repair.md): A node that waited after SIGTERM blocked the repair that it waited for
- [silent-broker-after-restart](silent-broker-after-restart.md): After a restart, a silent broker's clients were not moved
- [single-copy-beyond-plan](single-copy-beyond-plan.md): A single-copy recovery went beyond its plan
- [single-copy-empty-regions](single-copy-empty-regions.md): Recovered partitions stayed leaderless if the other brokers started later
- [single-copy-replacement-broker](single-copy-replacement-broker.md): A broker with a new id could not complete a single-copy recovery
- [size-retention-before-finalize](size-retention-before-finalize.md): `retention.bytes` deleted live keys before `upgrade finalize`
- [slow-bucket-flaps-drain](slow-bucket-flaps-drain.md): A slow bucket made a restart drain its broker again and again
- [slow-clock-expires-fresh-records](slow-clock-expires-fresh-records.md): An isolated broker stamped with its slow clock
- [slow-clock-refuses-timestamps](slow-clock-refuses-timestamps.md): A broker with a slow clock refused correct records for good
- [slow-gateway-lowers-offset](slow-gateway-lowers-offset.md): A delayed commit replaced a later one across two gateways
- [slow-lookups-block-others](slow-lookups-block-others.md): Four slow lookups by time blocked all others
- [slow-region-blocks-returning-region](slow-region-blocks-returning-region.md): A slow region formed no session with a returning one
- [slow-region-exhausts-heap](slow-region-exhausts-heap.md): A slow region filled the heaps of the others' brokers
- [slow-responses-reorder-handover](slow-responses-reorder-handover.md): A handover reordered librdkafka when the degraded broker's responses were slow
- [small-objects-stall-gap-readers](small-objects-stall-gap-readers.md): Small objects stalled the consumers of a returned region
- [snapshot-without-sync](snapshot-without-sync.md): Installing a snapshot without a segment sync
- [split-batch-reordered](split-batch-reordered.md): A Java producer without idempotence is reordered when it splits a batch
- [stale-broker-denies-topic](stale-broker-denies-topic.md): Without controllers, a returning broker denied a topic that exists
- [stale-broker-misses-acl-changes](stale-broker-misses-acl-changes.md): Without controllers, a returning broker applied old ACLs
- [stale-brokers-acknowledge-deleted-topic](stale-brokers-acknowledge-deleted-topic.md): Two stale replicas acknowledged writes to a deleted topic
- [stale-coordinator-revokes-partitions](stale-coordinator-revokes-partitions.md): Without controllers, a returning broker revokes the partitions of other regions' consumers
- [stale-fallback-stalls-java](stale-fallback-stalls-java.md): A fallback connection outlived the failback
- [stale-feature-level](stale-feature-level.md): Commands trusted one controller's feature level
- [stale-local-state](stale-local-state.md): Answers from a broker's local state
- [stale-region-serves-deleted-topic-offsets](stale-region-serves-deleted-topic-offsets.md): A lagging region served a recreated topic's predecessor
- [stale-retention-setting](stale-retention-setting.md): Old metadata deleted records
- [starved-cell-collapses](starved-cell-collapses.md): Two replicas without CPU time collapsed their partitions
- [static-member-fenced-at-failover](static-member-fenced-at-failover.md): A failover fenced a restarted static member
- [status-after-swap](status-after-swap.md): Status ignored a move's target that already voted
- [status-page-overstates-disk-rebuild](status-page-overstates-disk-rebuild.md): The status page during a disk's rebuild
- [status-page](status-page.md): Six faults of the status page
- [stop-cluster-names-no-node](stop-cluster-names-no-node.md): A supervisor stopped its controller before `stop-cluster` had its answer
- [stop-cluster-trusts-old-controller](stop-cluster-trusts-old-controller.md): `stop-cluster` took an earlier release's answer for a confirmation
- [streams-counts-regress](streams-counts-regress.md): An evicted Streams instance overwrote its successor's state
- [substitute-reads-from-starting-replica](substitute-reads-from-starting-replica.md): Substitutes forwarded reads to a restarted replica that could not answer yet
- [substitute-refuses-list-offsets](substitute-refuses-list-offsets.md): After a recovery, a substitute refused librdkafka's ListOffsets without end
- [supervisor-keeps-old-endpoint](supervisor-keeps-old-endpoint.md): A supervisor kept its controller's first address and CA
- [supervisor-keeps-old-token](supervisor-keeps-old-token.md): The supervisor kept a replaced admin token
- [supervisor-on-full-disk](supervisor-on-full-disk.md): A supervisor on a full disk started no node
- [survivor-decommission-blocks-recovery](survivor-decommission-blocks-recovery.md): Decommissioning the survivor kept recovered partitions leaderless
- [throttled-acks0-lost-at-restart](throttled-acks0-lost-at-restart.md): A planned restart lost the messages of a throttled producer with acks=0
- [throttled-java-reordered-at-restart](throttled-java-reordered-at-restart.md): A planned restart reordered a throttled Java producer without idempotence
- [tiered-move-fills-disk](tiered-move-fills-disk.md): Rebalancing filled a disk in a region without a bucket
- [time-lookup-exhausts-heap](time-lookup-exhausts-heap.md): Concurrent lookups by time exhausted the heap
- [tls-acks0-lost-at-restart](tls-acks0-lost-at-restart.md): Over TLS, a planned restart lost librdkafka's messages with acks=0
- [token-expiry-duplicates-batches](token-expiry-duplicates-batches.md): A token's expiry duplicated the batches in flight
- [topic-delete-retry](topic-delete-retry.md): One `topic delete` deleted two topics
- [transaction-pattern-stalls-coordinator](transaction-pattern-stalls-coordinator.md): The pattern of ListTransactions had no useful bound
- [transactional-reset-missing-from-audit](transactional-reset-missing-from-audit.md): An offset reset inside a transaction was not audited
- [two-brokers-reorder-at-neighbor-restart](two-brokers-reorder-at-neighbor-restart.md): With two brokers per region, a restart during the other's pause reordered records
- [two-proxies-list-groups-twice](two-proxies-list-groups-twice.md): Behind two proxies, a healthy cluster listed every group twice
- [uncompacted-leader-deletes-by-size](uncompacted-leader-deletes-by-size.md): A leader that had missed a compaction deleted live keys by its size
- [undetected-copy-deletes-objects](undetected-copy-deletes-objects.md): An exact copy of a stopped cluster deleted its original's objects
- [unordered-commits-fail](unordered-commits-fail.md): Commits that were out of order overflowed the queue
- [unpinned-failback-reorders-java](unpinned-failback-reorders-java.md): Without a pinned port, a restart reorders Java producers
- [unreachable-route-stalls-clients](unreachable-route-stalls-clients.md): Clients wait while only HAProxy cannot reach a broker
- [unreadable-object-is-never-repaired](unreadable-object-is-never-repaired.md): An object that its server could not read was never repaired
- [unreadable-sector-prevents-start](unreadable-sector-prevents-start.md): One unreadable sector kept a broker from starting
- [unreadable-segment-block-crash-loop](unreadable-segment-block-crash-loop.md): An unreadable block of an open segment stopped every start
- [upgrade-keeps-dead-brokers-permit](upgrade-keeps-dead-brokers-permit.md): An upgrade kept a dead broker's permit after its decommission
- [upgrade-skips-starting-node](upgrade-skips-starting-node.md): `supervisor upgrade` left a starting node on its old release
- [verdicts-spread-under-load](verdicts-spread-under-load.md): Load got healthy brokers judged degraded
- [verify-advises-deleting-moved-producers-records](verify-advises-deleting-moved-producers-records.md): The verification advised deleting an early producer's records
- [verify-advises-skipping-offset](verify-advises-skipping-offset.md): The verification named an offset that skipped unread records
- [verify-misses-group-before-marker](verify-misses-group-before-marker.md): The verification missed a finished group before a transaction marker
- [verify-misses-tombstone-with-delete-policy](verify-misses-tombstone-with-delete-policy.md): The verification missed a lost tombstone with `compact,delete`
- [verify-names-no-offset-to-delete](verify-names-no-offset-to-delete.md): The verification's remedy for deleted records named no offset
- [verify-takes-lost-tombstone-for-retention](verify-takes-lost-tombstone-for-retention.md): The verification took a lost tombstone for retention by size
- [viewer-token-renews-permit](viewer-token-renews-permit.md): A viewer's read made an abandoned permit permanent
- [waiting-move-blocks-repair](waiting-move-blocks-repair.md): A broker's repair and another region's move waited for each other
- [wal-replay-restores-deleted-keys](wal-replay-restores-deleted-keys.md): WAL replay restored compacted values
- [weakened-degradation-checks](weakened-degradation-checks.md): Three checks of degraded brokers had been weakened
- [webhook-configuration-has-token](webhook-configuration-has-token.md): The webhook's configuration contains its token
- [webhook-token-in-url](webhook-token-in-url.md): The webhook's token was in a printed URL
- [wide-groups-stall-takeover](wide-groups-stall-takeover.md): The offset lookups of wide groups delayed takeovers and writes
- [wipe-deletes-bucket-credentials](wipe-deletes-bucket-credentials.md): A disk replacement could delete the bucket's credentials
- [wiped-broker-reports-empty-partitions](wiped-broker-reports-empty-partitions.md): A wiped broker reported empty partitions
- [withheld-offset-acknowledges-later-record](withheld-offset-acknowledges-later-record.md): A withheld offset acknowledged a later record
- [zero-rebalance-timeout-floods-log](zero-rebalance-timeout-floods-log.md): A rebalance timeout of 0 flooded the log
