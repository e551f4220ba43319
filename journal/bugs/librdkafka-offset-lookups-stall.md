# A librdkafka consumer of many partitions started slowly

Id: `librdkafka-offset-lookups-stall`. Found by an independent model tester.

- **Showed as:** with one region down, a consumer that started 1,000 partitions read nothing within 20 s.
- **Cause:** librdkafka sends one ListOffsets request per partition. A connection served them one at a time, and each waits for a round trip to confirm the leader.
- **Fix:** up to 1,024 consecutive one-partition lookups of a connection run together, which is the limit for the partitions of one request.
- **Measured:** librdkafka read one record of each of 1,000 partitions in 23.5 s before and 0.7 s after, with one region isolated; one run each, on a busy machine.
- **Rejected:** pipelining the API like Produce. A lookup would overtake its connection's writes, and large requests would multiply one connection's share of the lookup queue.
- **Tests:** `ListenerTest.overlapsABoundedNumberOfLookupsOfOnePartition` and `lookupWaitsForAnEarlierWriteOfItsConnection`.
