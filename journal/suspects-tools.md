# Suspects in the operator's tools and object storage

| Suspect | Verdict | Evidence |
| --- | --- | --- |
| An S3 response with status 200 is empty or an error | Confirmed, [fixed](bugs/failed-s3-response-with-status-200.md) | Four unit cases failed against a mock |
| `migration verify` with one cluster on both sides; `transaction.max.timeout.ms` | Confirmed by reading, [fixed](bugs/migration-compares-cluster-with-itself.md) | `MigrationTest` |
| A copy without evidence deletes its stopped original's objects | Confirmed, [fixed](bugs/undetected-copy-deletes-objects.md) | `DeletionHoldTest` |
| An abandoned replica pauses between its check and its deletion | Confirmed by `model/objects.pml`, and no loss there | It deletes below a log start that its history had committed, so those records were expired, and only in its own region's bucket |
| A copy can upload during its first 10 s | No loss, by reading | Its objects have other epoch ids, so the original adopts none |
| `upgrade finalize` beside supervisors of 0.2.1 | Not reached | |
| A bucket that is restored alone counts as a copy until the daily audit | Not reached | The runbook claims a restored bucket, which lists it |
| The claim accepts a bucket with an expiry rule or versioning | True by reading, unchanged | A rule that is longer than the retention is harmless, and the claim knows no retention |
| A silent DNS server delays a read's failover | A stall; not reached | |
| A copy that 0.2.1 has started can join its original | Not reached | |
