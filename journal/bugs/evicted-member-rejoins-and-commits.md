# An evicted member rejoined in the background, and committed its stale records

Found by an independent model tester, also as `evicted-platformatic-member-lowers-offset`.

- **Symptom:** after a cut of 8 s during a slow batch, the committed offset went back. A transactional loop committed duplicates.
- **Cause:** the eviction relied on the generation. Java's consumer protocol and @platformatic/kafka rejoin without the application, so
  the old batch's commit had a valid one. Apache Kafka has that hole only after the session timeout.
- **Fix:** a member that joins in an evicted one's place is marked for 5 minutes, unless its client joins only between batches.
  `RejoinFence` refuses its commit that lowers another's offset. It refuses any transaction of a marked Java member until an
  OffsetFetch has named it, which shows that the application has polled.
- **Rejected:** fencing the producer, the tester's proposal, would stop idle applications at every short outage. Refusing the first
  transaction regardless would make an application skip a fresh batch. Acknowledging without storing would be a wrong answer to a seek.
- **Test:** `RejoinFenceTest`.
- **Cost:** in those 5 minutes a deliberate lower commit of that member fails, and so do the transactions of a Java member that seeks
  instead of fetching its offsets. Groups of such clients that use transactions are
  [no longer evicted](evicted-member-commits-its-positions.md).
