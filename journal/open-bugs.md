# The open bugs of 0.3.1, and what was tried

One row for each [open issue](../docs/known-issues.md#open), in that order. "Rejected" means by reasoning, without building it.

| Bug | Script | What was tried | Details |
| --- | --- | --- | --- |
| Without a pinned port or a fallback mark, a restart reorders Java producers before 4.4 | `unmarked-failback-reorders-java3` | Fixed wherever a backup can recognize the connection. These clients name no broker, and a handover of all that write to a substitute would never end. | [Entry](bugs/unpinned-failback-reorders-java.md) |
| A delayed commit of kafka-python ends its next transaction | `TransactionsTest` | It did not show on real processes. Telling it from KafkaJS by the first correlation id was built, and would fail KafkaJS's commits. | [Entry](bugs/kafkajs-commit-refused-after-restart.md) |
| An evicted member's first transaction duplicates output | `first-transaction-after-eviction` | Offsets that repeat the successor's are refused. Revoking before fencing was built: it passed the script, but broke applications with a rebalance listener. Five other ways were rejected. | [Entry](bugs/first-transaction-after-eviction.md) |
| So does that of a KafkaJS handler that ignores failed heartbeats | `kafkajs-heartbeat-lifts-eviction-fence` | Nothing was built. Refusing each producer once was rejected, and matching the join's connection needs a new forwarded field. | [Entry](bugs/kafkajs-heartbeat-lifts-eviction-fence.md) |
| A region's stop without the gate duplicates records | `check_promises.py` | Nothing. It was seen once, in the last long run, and has no script of its own. | [Run](promise-check-results.md#release-031) |
| The webhook's token is in its configuration | `webhook-configuration-has-token` | A second webhook keeps it out of users' errors. An aggregated API was built with a mock operator: it needs no token, but blocks the deletion of every namespace while the operator is down. Three other ways were rejected. | [Entry](bugs/webhook-configuration-has-token.md), [errors](bugs/webhook-token-in-url.md) |
| No eviction with an old partition that lacks an offset, or with transactions that cannot be fenced | `StartOffsetsTest` | The coordinator commits the log start of partitions without older records. Four ways to cover the others and two other fences were rejected. | [Offsets](bugs/eviction-skips-uncommitted-partition.md), [transactions](bugs/evicted-member-commits-its-positions.md) |
| No eviction before a member's first commit | `idle-group-is-not-evicted` | Earlier members' commits now count. A test for zero lag was rejected. | [Entry](bugs/idle-group-is-not-evicted.md) |
| Writes wait at full size | `full-outage.properties` | Multiplied resends and four causes of false verdicts are fixed, which took the longest write of a rolling restart from 139 s to 8.5 s, on other machines. Separate loop threads did not prevent long waits, and a pre-touched heap delayed the return. | [Full size](where-the-time-goes.md#what-stands-in-the-way-of-031), [a tenth](comparison-at-a-tenth.md), [150,000 partitions](limit-runs.md) |
| A hung controller cannot be restarted remotely | `hung-controller-remote-restart` | Fixed on the supervisor's machine. A liveness timer was rejected, and a new channel to the supervisor was not built. | [Entry](bugs/restart-hung-controller.md) |
| Streams without `exactly_once_v2` is not evicted | `streams-stall-in-impaired-region` | A fence of the evicted producer was built, and left 1,670 of 40,000 counts too low. Four other ways were not built. | [Entry](bugs/streams-counts-regress.md) |
| `helm template` and `helm rollback` remove routes | `helm-template-removes-routes` | Routes to every possible broker were built and reverted: 100 Services, and 200 DNS queries a second. Proxies that the operator owns were not tried. | [Entry](bugs/scale-down-behind-load-balancer.md) |
| An invalid `clusterConfig` changes Services | `invalid-config-changes-services` | The chart refuses unknown top-level keys and missing credentials. A validating hook and a lookup of the last valid file were rejected. | [Entry](bugs/invalid-config-breaks-operator.md) |
| A lost Connect worker's tasks wait | `connect-task-waits-five-minutes` | Nothing was built. Connect's leader computes the delay, and rewriting its assignment was rejected. | [Entry](bugs/connect-task-waits-five-minutes.md) |
| A copied directory waits for both other regions | `copied-directory-waits-for-region` | A single-copy recovery now ends the wait. Nothing else: a complete copy has the same bytes as a stale backup. | [Entry](bugs/moved-directory-blocks-partitions.md) |
| A restore that misses a node leaves no leaders | `restore-misses-node` | Nothing was built. It needs the operator's intent, and inferring that from copied directories was rejected. | [Entry](bugs/restore-misses-node.md) |
| A full bucket stays full after a start of the whole cluster | `FullBucketTest` | Restarts and elections are fixed. Deleting without the write, and a reserve object, were rejected. A release in the metadata was not built. | [Entry](bugs/full-bucket-is-never-freed.md) |
| JavaScript clients wait up to 18 s behind HAProxy | `kafkajs-reads-late-behind-proxy` | The close moved from 10.2 s to 9.6 s; an earlier one duplicates records. The rest is the clients' own sleep and backlog. Two changes of Metadata were rejected by reading. | [Entry](bugs/early-proxy-close-duplicates-records.md#the-javascript-clients-wait) |
| Clients wait while only HAProxy cannot reach a broker | `unreachable-route-stalls-clients` | Nothing was built. A backup that served them would have unpinned producers. | [Entry](bugs/unreachable-route-stalls-clients.md) |
| A returning region's producers wait for their backlog | `k17-returning-region-backlog` | The backlog's size over the link's capacity is a lower bound. New pacing cut one case from 18 to 23 s to 7 to 9 s. | [Entry](bugs/k17-returning-region-backlog.md), [pacing](backlog-scheduling.md#measurements) |
| Idempotent librdkafka starves partitions | `k18-latency-starves-partitions` | Traced to the client's scheduling, and measured with other client settings. Nothing in the broker, which cannot see the backlog. | [Entry](bugs/k18-backlog-after-outage.md) |
| An overload costs goodput, or slows a failover | `overload.py` | Links: admission, socket rate limits and a higher gain were kept, and three other parameters were measured. Disks: [votes no longer wait](bugs/backpressure-repeats-elections.md), which has run only in simulation. | [Links](overload-control.md#goodput-after-a-return), [disks](heap-and-disk-limits.md#overload-of-the-disks) |
| A rolling restart on busy links delays writes | `full-outage.properties` | A young socket yields at 1% loss, and three causes at full size are fixed. The wait of 16 s is not traced. | [Busy links](overload-control.md#a-restart-at-peak), [full size](rolling-restart.md#waits-of-5-to-21-s-at-full-size) |
| Writes wait after a second region's return | `second-outage.properties` | An earlier wait of 2.7 s and a regression to 28 s are fixed. Nothing for these 5 s. | [Runs](overload-control.md#latest-runs), [the regression](backlog-scheduling.md#measurements) |
| Survivors on a busy link wait | `outage-at-peak.properties` | Five causes at the return are fixed, and the remaining waits there are not traced. Nothing for the 0.6 s at the failure. | [Causes](overload-control.md#the-return-at-peak), [latest runs](backlog-scheduling.md#what-stands-in-the-way) |
| Load is judged as degradation | `k21-load-judged-as-degradation` | A surge is now excused. Nothing for a load that grows slowly. | [Entry](bugs/k21-load-judged-as-degradation.md) |
| Pinned producers wait for a broker that paused and exited | `exit-after-pause-keeps-pin` | Nothing. | [Entry](bugs/exit-after-pause-keeps-pin.md) |
| Degraded brokers exceed the simulator's bounds | `DegradationTest` | The consumer's wait is traced, but keeping it at the substitutes was not tried. One wait behind slow tasks is fixed. Nothing for packet loss. | [Consumer](bugs/consumer-waits-for-returned-broker.md), [slow tasks](bugs/java-producer-waits-for-slow-broker.md), [all misses](bugs/weakened-degradation-checks.md) |
| An election after a rollback takes 4.85 s | `RollbackOnReplicaLoopTest` | Nothing. The bound had been raised, and is an expected failure since. | No entry; commit `b706beec` |
| 6,000 simultaneous joins take a minute | `group-join-burst` | Nothing. One run took 41 s, and one on a saturated machine 66 s, which is not traced. | [First run](overload-control.md#surges-and-joins), [second](overload-control.md#latest-runs) |
| Backfill underuses noisy links | `PacingTest` | Two changes help under noise. Three faster searches were built, and each broke the bound on live writes' delay. | [Searches](backlog-scheduling.md#backfill), [design](backfill-pacing.md) |
| A large snapshot on a slow link takes 30 s | `SnapshotTransferTest` | Of three window sizes, none reached 20 s, and the largest delayed other writes too much. Spacing chunks in time was not tried. | [Entry](snapshot-transfer.md) |
| Long runs had untraced waits | `check_promises.py` | Nothing for the last run's 16 and 20 s, or for 0.3.0's 188 s on a saturated machine. | [Runs](promise-check-results.md#release-031) |
| DeleteRecords needs a controller leader | `delete-records-needs-controller` | Nothing. | No entry; commit `a1184493`. [Why retention waits too](bugs/stale-retention-setting.md) |
| A Helm upgrade restarts each pod twice | `KubernetesUpgradeIT` | Nothing. The outgoing operator can start the rollout, and the test allows two restarts. | No entry; commit `61c5840a` |
| An evicted member's commit fails | `k23-evicted-member-commit-fails` | Nothing was built. Accepting every such commit, or only those that lower nothing, was rejected. | [Entry](bugs/k23-evicted-member-commit-fails.md) |
| A rejoined KafkaJS member's first transaction fails | `rejoined-kafkajs-member-is-refused` | A refusal and a join now admit that producer, so one transaction fails instead of all for two minutes. Two ways to avoid that one were rejected. | [Entry](bugs/rejoined-kafkajs-member-is-refused.md) |
| Thousands of similar names close a connection | `similar-groups-close-connection` | Temporary names fix seven APIs, but not these five. A higher limit and patching Kafka's class were rejected. | [Entry](bugs/duplicate-names-stall-broker.md#ordinary-names-that-are-refused) |
| librdkafka reports certificate errors | `failed-broker-fails-certificate-check` | Advertising port 0 was built and dropped: writes waited 9.4 s at the broker's return. | [Entry](bugs/failed-broker-fails-certificate-check.md) |
| A short pause times out a transaction of @platformatic/kafka | `platformatic-transaction-fails-at-restart` | Traced to its transaction timeout of 5 s, and measured with 60 s. Nothing in the broker: each retry that it causes prevents a wrong answer. | [Entry](bugs/platformatic-transaction-fails-at-restart.md) |
