# Suspects in the operator's tools and object storage

| Suspect | Verdict | Evidence |
| --- | --- | --- |
| An S3 response with status 200 is empty or an error | Confirmed, [fixed](bugs/failed-s3-response-with-status-200.md) | Four unit cases failed against a mock |
| `migration verify` with one cluster on both sides; `transaction.max.timeout.ms` | Confirmed by reading, [fixed](bugs/migration-compares-cluster-with-itself.md) | `MigrationTest` |
| A copy without evidence deletes its stopped original's objects | Confirmed, open | `undetected-copy-deletes-objects`, 2 of 2 runs; below |
| An abandoned replica pauses between its check and its deletion | Confirmed by `model/objects.pml`, and no loss there | It deletes below a log start that its history had committed, so those records were expired, and only in its own region's bucket |
| A copy can upload during its first 10 s | No loss, by reading | Its objects have other epoch ids, so the original adopts none |
| `upgrade finalize` beside supervisors of 0.2.1 | Not reached | |
| A bucket that is restored alone counts as a copy until the daily audit | Not reached | The runbook claims a restored bucket, which lists it |
| The claim accepts a bucket with an expiry rule or versioning | True by reading, unchanged | A rule that is longer than the retention is harmless, and the claim knows no retention |
| A silent DNS server delays a read's failover | A stall; not reached | |
| A copy that 0.2.1 has started can join its original | Not reached | |

## The copy without evidence

An exact snapshot of a stopped cluster has the disks, configuration, peers and bucket of a restart. Anything that the original writes at its stop is in the snapshot.
An independent model tester tried to refute that, and could not. It did show that the argument proves less than a need to delete:

| Option | Cost | State |
| --- | --- | --- |
| After a start of all three controllers, deletions wait for a claim | A command after each restart of the whole cluster, and buckets that grow and keep deleted records until then | Untried |
| Use the evidence of every node, and of `restore --same-cluster`; today only the first leader's own counts | A false `not_owned` after more moves of directories | Untried; it does not cover the exact snapshot |
