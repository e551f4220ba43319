# Suspects in access control, the audit trail and the cost of requests

Independent model testers and reviewers of 0.3.0 listed these.

## Confirmed and fixed

| Suspect | Entry |
| --- | --- |
| 990,000 denied names stall a broker | [many-names-stall-broker](bugs/many-names-stall-broker.md) |
| A burst of requests delays timers | [request-burst-delays-timers](bugs/request-burst-delays-timers.md) |
| A denied listing of users throws | [refused-user-listing-closes-connection](bugs/refused-user-listing-closes-connection.md) |
| SCRAM without TLS passes `check-config` | [scram-without-tls](bugs/scram-without-tls.md) |
| A repeated deletion of a user confirms nothing | [repeated-user-deletion-confirms-nothing](bugs/repeated-user-deletion-confirms-nothing.md) |
| A stack trace can forge a log line | [exception-forges-log-line](bugs/exception-forges-log-line.md) |
| The pattern of ListTransactions meets every id | [transaction-pattern-stalls-coordinator](bugs/transaction-pattern-stalls-coordinator.md) |
| A scrape parses every classic assignment | Bounded by [long-group-names-crash-controllers](bugs/long-group-names-crash-controllers.md): a shard stops after the group that exceeds its share |
| A cut-off controller accepts a revoked token | [isolated-controller-accepts-revoked-token](bugs/isolated-controller-accepts-revoked-token.md), for changes |
| Any client displaces audit events, and a broker's stop omits them | [commits-displace-audit-events](bugs/commits-displace-audit-events.md), [refusals-hide-other-principals](bugs/refusals-hide-other-principals.md), [crashed-broker-omits-audit-events](bugs/crashed-broker-omits-audit-events.md) |

## Refuted

| Suspect | Evidence |
| --- | --- |
| `log.level=debug` for one region has no effect | After a reset connection to a broker of regions a and c, only c's log had a DEBUG line. The tester's broker had nothing to log. |
| Maximal AddPartitionsToTxn, TxnOffsetCommit, OffsetFetch and DeleteGroups requests | `system-tests/fuzzing/sweep arrays`, with 200,000 elements in each array of all 49 APIs and a heap of 512 MiB: no exit, and another connection waited at most 2.0 s on three busy cores. A repeated topic [did hang OffsetDelete](bugs/repeated-topic-hangs-offset-delete.md). `sweep fields` found [one exception](bugs/quota-filter-closes-connection.md), and none with `--denied`. |
| Bare SASL tokens complete a login under a deleted credential | By reading: the exchange can end on a broker without a lease, but every request after it is held, and then [dropped](bugs/deleted-user-writes-after-outage.md). |
| `recover-controllers` forgets revoked tokens | By reading: they are settings of the image, which the recovery takes from a broker. Only a revocation that no reachable broker has is lost, like any such change. |
| `kafka-transactions.sh abort` has no audit event | By reading: it only runs a partition's orphan check earlier, and cannot abort a listed transaction. `terminate` is the InitProducerId of any producer. |

## True by reading, and left

| Suspect | Why |
| --- | --- |
| An isolated broker answers FindCoordinator under a revoked ACL | The answer is the address of a local broker, which Metadata gives to any principal, and is the same whether or not the group exists. A refusal stops a KafkaJS consumer for good. |
| `group describe` deserializes all offsets of its shard | It needs an admin token, and `groups.max_state_mib` bounds it. Not measured. |
| A cut-off controller shows its stale status to a revoked token | It cannot know, and the page must work in an outage. |
| `recover-controllers` erases the trail | Only controllers have it. Their logs have each event. |
| A peer certificate proves only a region, and cannot be revoked | Peers are trusted. Binding certificates to node ids would break the chart, which has one per region. |

## Not reached

- A replaced process, or a rolled-back one, that renews leases at nodes which are cut off with it; former controllers after `recover-controllers`.
- The webhook's token in its URL, and the NetworkPolicy of the PROXY port. Both need Kubernetes.
- The status page in a browser.
