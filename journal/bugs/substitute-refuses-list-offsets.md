# After a recovery, a substitute refused librdkafka's ListOffsets without end

Found by an independent model tester. A new `kcat -C` with the key of [pinned producers](librdkafka-reordered-at-handover.md#the-return) read nothing in 30 s.

**Cause.** Metadata, on a client loop, named the substitute. ListOffsets, DeleteRecords and DescribeProducers run on the core loop, whose view knows no pins, and redirected the client to the recovered broker.

**Invariant:** a broker serves every request for a partition whose leader Metadata can name it as.

**Fix.** Only Produce and Fetch are redirected to a better gateway. The Raft leader answers or confirms the other three, so any broker can forward them. A broker that drains or is impaired still refuses them.

**Test.** `ProducerPinTest.brokerWithoutTheReplicaAnswersListOffsets`.

**Cost.** A client with old metadata learns of a better gateway at its first Fetch instead of its ListOffsets.
