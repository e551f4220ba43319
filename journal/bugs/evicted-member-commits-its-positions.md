# An evicted Java member that commits its positions duplicates its batch

Open. An independent model tester found it beside [the fence of rejoined members](evicted-member-rejoins-and-commits.md); 0.3.0 has it too.

- **Shows as:** after a cut of 8 s during a slow batch, 10 inputs have two committed outputs (2 of 2 runs). The classic protocol and Apache Kafka pass.
- **Cause:** the client's background thread clears the assignment. `sendOffsetsToTransaction` with no offsets sends no request, so `RejoinFence` never sees the transaction.
- **Test:** the script `evicted-member-commits-its-positions`, which is expected to fail.

| Untried fix | Cost |
| --- | --- |
| Fence such a member's producers permanently, as for Streams | Idle applications stop at every short outage |
| After a marked rejoin, fail the producer's next commit unless it has an accepted TxnOffsetCommit | New state in the transaction's record |
| Evict no group with transactional members of the consumer protocol | They take over after 45 s |
