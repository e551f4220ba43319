# K25: a contradictory peer message stopped the node

Known from the documents; `PeerMessageFuzzer` exempted it.

**Cause.** Raft checked peers' claims with the assertions that guard its own state: a second leader of a term, an acknowledgement beyond the log, and terms that decrease or contradict a committed entry. An exception on the event loop is fatal, so one group stopped all of them.

**Fix.** These messages are checked before they change anything, and stop only that replica. It resumes at the next restart, unless its committed entries conflict (`k1-restored-disk-votes.md`). Dropping the message instead would let two leaders of one term continue; ending the session would disturb every group that shares it.

**Test.** `ContradictionTest`. The fuzzer has no exemption now, and the simulator fails on any stopped replica.

**Cost.** A stopped replica waits for the operator, whereas a supervisor restarted the crashed node.
