# A failed DeleteRecords removed later records

Found by a model's reading of the code; no script.

- **Showed as:** in simulation, a gateway forwarded a deletion up to the high watermark over a slow link and was killed. Records that another broker acknowledged afterwards were deleted.
- **Cause:** the command held -1, which became the end offset when it was applied.
- **Fix:** the gateway looks up the confirmed end first, and proposes that offset. The rule for -1 stays, for stored entries and older gateways.
- **Test:** `PartitionReadTest.failedDeletionUpToTheEndRemovesNoLaterRecord`.
- **Cost:** one more round trip. As with Kafka, a request that a client repeats, or that is delayed before a broker reads it, means the end at that time.
