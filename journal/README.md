# Design decisions

Each entry has the problem, the options with their numbers, and what failed. [Bugs](bugs/README.md) have their own entries. `journal/write_index.py` generates this page.

- [a-region-has-one-vote](a-region-has-one-vote.md): A region has one vote: the controller and its gate
- [admin-tools](admin-tools.md): Kafka's admin tools and the region-local view
- [apply-time-offsets](apply-time-offsets.md): Offsets and producer checks are decided at apply time
- [audit-trail](audit-trail.md): The audit trail
- [backfill-pacing](backfill-pacing.md): Pacing backfill
- [backlog-scheduling](backlog-scheduling.md): Live writes, the backlog and backfill, without feedback between them
- [balancing-by-bytes](balancing-by-bytes.md): Balancing by bytes
- [baseline](baseline.md): The baseline
- [batching](batching.md): Batching by pacing, and the collector
- [broker-leases](broker-leases.md): Two leases per broker
- [broker-memory](broker-memory.md): A broker's memory
- [brokers-fail](brokers-fail.md): Brokers fail, not partitions
- [bulk-throughput](bulk-throughput.md): Bulk throughput, replay and overload
- [cache-misses-and-codec](cache-misses-and-codec.md): Compression, cache misses and allocation
- [capacity-profile](capacity-profile.md): Where the time goes at 133,000 messages/s
- [client-loops](client-loops.md): Client loops
- [clients-never-cross-the-wan](clients-never-cross-the-wan.md): Clients never cross the WAN
- [cluster-clock](cluster-clock.md): Whose clock decides what expires
- [cluster-formation](cluster-formation.md): Forming a new cluster
- [cluster-instance-id](cluster-instance-id.md): A mandatory identity for restored copies
- [cold-start](cold-start.md): The start of a broker, and its cold JVM
- [compaction-head](compaction-head.md): The head of a compacted log
- [compaction-intent](compaction-intent.md): Replicating the intent to compact
- [comparison-at-a-tenth](comparison-at-a-tenth.md): 0.3.0 against 0.3.1 on the same machines
- [compatibility-and-fuzzing](compatibility-and-fuzzing.md): Compatibility and fuzzing
- [compression-at-rest](compression-at-rest.md): Compression at rest, and of backfill
- [consumer-takeover](consumer-takeover.md): Consumer takeover
- [controller-recovery](controller-recovery.md): Recovering from two lost controller disks
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of 0.3.1 cost at ordinary load
- [cpu-per-message](cpu-per-message.md): CPU per message
- [degradation-faults](degradation-faults.md): Injecting degraded machines
- [degraded-nodes](degraded-nodes.md): Degraded nodes
- [design-review](design-review.md): Design review
- [draining-clients](draining-clients.md): Moving clients off a draining broker
- [earlier-measurements](earlier-measurements.md): Measurements of 0.1 and 0.2
- [every-sigterm-passes-the-gate](every-sigterm-passes-the-gate.md): Every SIGTERM passes the gate
- [failover-time](failover-time.md): The time of a failover
- [fault-catalog](fault-catalog.md): Known failure schedules, and the test of each
- [fault-simulation](fault-simulation.md): The whole-cluster fault simulation
- [feature-level](feature-level.md): The feature level
- [fetch-pacing](fetch-pacing.md): Fetch pacing by the number of consumers
- [follower-group-state](follower-group-state.md): K22: commits exhausted the heap of a follower
- [forwarding](forwarding.md): Exactly-once forwarding
- [fresh-evidence-and-leases](fresh-evidence-and-leases.md): Fresh evidence for every stop, and leases for requests
- [full-size-runs](full-size-runs.md): Region loss and full size on separate machines
- [group-coordinator](group-coordinator.md): Running Kafka's group coordinator on the event loop
- [health-at-scale](health-at-scale.md): The cost of health reports with 90 brokers
- [heap-and-disk-limits](heap-and-disk-limits.md): Runs at the limits of heap and disk
- [holding-writes](holding-writes.md): Holding writes and commits until the client's timeout
- [kafka-request-path](kafka-request-path.md): The Kafka request path
- [kubernetes-operator](kubernetes-operator.md): The Kubernetes operator
- [kubernetes-webhook](kubernetes-webhook.md): The admission webhook
- [lag-and-load](lag-and-load.md): Consumer lag and the busiest clients
- [lagging-consumers](lagging-consumers.md): Consumers that were behind without a fault
- [latency-stages](latency-stages.md): Splitting produce latency
- [leader-placement](leader-placement.md): Where leaders go
- [limit-runs](limit-runs.md): Runs at the limits
- [link-compression](link-compression.md): Compression of peer links
- [live-settings](live-settings.md): Live settings
- [liveness-under-packet-loss](liveness-under-packet-loss.md): Liveness under packet loss
- [load-generator](load-generator.md): One load generator for every Kafka-protocol cluster
- [local-cluster](local-cluster.md): Local cluster and supervisor
- [log-append-time](log-append-time.md): Ordering LogAppendTime
- [misdirected-writes](misdirected-writes.md): Sectors at a wrong position
- [model](model.md): Model-checking follower commit, gaps and moves
- [monitoring](monitoring.md): Monitoring and the status page
- [object-storage](object-storage.md): Object storage
- [one-round-trip](one-round-trip.md): One round trip and two WAN copies
- [open-bugs](open-bugs.md): The open bugs of 0.3.1, and what was tried
- [overload-control](overload-control.md): Overload is no failure
- [paused-broker-duplicates-records](paused-broker-duplicates-records.md): A paused broker's clients duplicated records, which Apache Kafka's do not
- [placement](placement.md): Placement
- [produce-admission](produce-admission.md): Admitting a backlog
- [producer-archive](producer-archive.md): Durable producer state
- [producer-state-bound](producer-state-bound.md): Bounding the remembered producers
- [promise-check-results](promise-check-results.md): Results of the history checker
- [promise-check](promise-check.md): Checking the promises from the outside
- [proxy-closes](proxy-closes.md): When HAProxy may close a connection
- [region-return](region-return.md): What a returning region costs the others
- [relay](relay.md): Relaying around a cut link
- [replica-loops](replica-loops.md): Partitions on several event loops
- [response-memory](response-memory.md): Response memory
- [restored-disks](restored-disks.md): Restored disks that leave no trace
- [retries-without-idempotence](retries-without-idempotence.md): Retries without idempotence
- [rolling-restart](rolling-restart.md): Restarting 90 brokers
- [scale](scale.md): Scale: churn, start-up, idle partitions and bursts
- [security-defaults](security-defaults.md): Security defaults
- [segment-layout](segment-layout.md): A file per partition, or shared files; and replay
- [several-cores](several-cores.md): Using several cores in one broker
- [shared-loop-thread](shared-loop-thread.md): Event loops that share a thread
- [silent-brokers](silent-brokers.md): Moving the clients of a silent or degraded broker
- [slow-disks](slow-disks.md): Slow disks
- [snapshot-transfer](snapshot-transfer.md): Snapshots of any size
- [storage-loops](storage-loops.md): Storage for several event loops
- [storage-size](storage-size.md): Storage at 8 TB
- [suspects-answers](suspects-answers.md): Suspects: produce responses, groups and transactions
- [suspects-gate](suspects-gate.md): Suspects in the gate and moves
- [suspects-proxy](suspects-proxy.md): Suspects among pins, fences and the proxy
- [suspects-recovery](suspects-recovery.md): Verdicts on suspects: recoveries and storage
- [suspects-security](suspects-security.md): Suspects in access control, the audit trail and the cost of requests
- [suspects-tools](suspects-tools.md): Suspects in the operator's tools and object storage
- [tail-first-threshold](tail-first-threshold.md): When a returning follower gets a snapshot
- [tail-latency](tail-latency.md): Where the p99 of `tenth` goes
- [tombstone-horizon](tombstone-horizon.md): When a tombstone may be removed
- [topic-settings](topic-settings.md): Accepting Kafka's topic settings
- [traffic-priority](traffic-priority.md): Live writes, then the backlog, then backfill
- [transaction-aborts](transaction-aborts.md): Sequences after an abort
- [transaction-coordinator](transaction-coordinator.md): The transaction coordinator
- [transaction-participants](transaction-participants.md): Transactions in a partition
- [volume-rollback-evidence](volume-rollback-evidence.md): Evidence of a rollback from outside the volume
- [wal-and-segments](wal-and-segments.md): Consensus covers the tail; history is immutable
- [where-the-time-goes](where-the-time-goes.md): Where the time goes at full size
