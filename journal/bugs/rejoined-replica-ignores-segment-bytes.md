# A replaced log ignored `segment.bytes`

Script `rejoined-replica-ignores-segment-bytes`, found by an independent model tester of safety leads.

- **Showed as:** a replica that discarded its inherited log wrote a file of 20 to 30 MB under a `segment.bytes` of 1 MiB.
- **Cause:** the second place that opens a log did not configure it.
- **Fix:** one method opens and configures it.
- **Test:** `ReplicaTrustTest.inheritedLogServesNoDeletedKeyBeforeItIsReplacedByOneWithTheTopicsSegmentSize`.
- **Cost:** none.
