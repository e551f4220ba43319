# Compaction changed header names

Script `compaction-changes-header-name`, found by an independent model tester.

- **Showed as:** a header name in Latin-1 had replacement characters after compaction had removed another record of its batch.
- **Cause:** Kafka's builder decodes each name to a string and encodes it again.
- **Fix:** retained records are [copied as bytes](record-headers-crash-brokers.md). The builder's checks of the producer id no longer apply either.
- **Test:** `BatchRecordsTest.filteringKeepsAHeaderNameThatIsNotUtf8`.
- **Cost:** none.
