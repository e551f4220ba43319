# The checkers excused more than the documents

Found by a model's review of the checkers' history.

| Was excused | Now |
| --- | --- |
| Any duplicate or reordering of librdkafka without idempotence, and of a Java send that took 2 s | Only at a gateway's failure or a request timeout |
| 30 to 60 s after a power loss | Reported as `k15-silent-broker-stalls-client` |
| All waits of a region with one failed broker | Only if all its brokers are unusable |
| Any failed send near an outage | Only after 60 s |
| In the bench, retries in all partitions of a silent broker's region | Only in that broker's partitions |

`test_check.py` and `ReportTest` have a constructed history for each rule.

Two runs of the short schedule on four cores, half of what it needs: one had no violation and 2 reorderings of librdkafka, which had only been counted before. The other shared the cores with a build. It had 39 waits over 15 s by both the old and the new rules, and 14,587 more that the old rules hid.

**Remains.** A history does not name a send's gateway, so any broker of its region excuses it, and a client's move to another region excuses nothing.

## Tests that had not been seen to fail

| Removed | Fails |
| --- | --- |
| The release check without a controller | `PermitCommandsTest` |
| The preemption for a dead decommissioning broker | `PermitLivenessTest`, 3 of 20 seeds |
| The stale status check of `broker decommission`; the status line of stopped replicas | Each case of `StatusCommandsTest` |
