# Ordering LogAppendTime

## Problem

Three gateways stamp batches before the leader orders them, so timestamps decreased with the offset even with perfect clocks. A retry was answered with its own stamp, which was never stored.

## Options

Only the chosen ones were built.

| Where the time is fixed | Verdict |
| --- | --- |
| The leader stamps | The entry no longer matches the gateway's copy, so the payload crosses the WAN a third time |
| Each replica raises it to the predecessor's when it applies the batch | Chosen. It costs a copy and a CRC for each raised batch. |

| How the gateway learns it | Verdict |
| --- | --- |
| A second result of `apply` | Changes the origin table, the peer format and each producer's state, for a rare setting |
| A delta in the spare bits of the offset | Still needs a fallback for late retries |
| It reads the stored batch | Chosen. Usually a read from memory. A gateway without a current replica makes one more request. This also corrects retries at feature level 0. |

## Starting the rule

The rule starts at an entry of the partition's log. A marker in the batch would have needed no entry, but gateways of `6a85a4c` pass the only spare field through from the client, who could then have made mixed replicas diverge. A periodic sweep would have left a new partition's first batches under the old rule. So a gateway proposes the entry ahead of its first batch (`FeatureLevelProposer`).

With that extra entry, `retentionFreesAFullFollowerThatCannotTakeASnapshotYet` failed. The cause was older: on a full disk, the retry of a queued segment write recreated the file that retention had just deleted, and blocked the queue for ever.
