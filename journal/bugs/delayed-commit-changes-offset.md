# K4: a delayed commit replaced a newer one

Script: `delayed-commit-changes-offset`. An independent model tester of groups and connectors found it. It is narrowed, and the case that remains is below.

A commit of an abandoned connection undid a seek, or was merged over a newer commit that was acknowledged and never stored.

**Cause.** Commits were queued by member id across connections, and a batch's first attempt was sent even if its connection had closed.

**Fix.** Each connection has its own queue. A batch is sealed, waits 10 ms for a close that follows it, and is dropped if the connection has closed.

**Alternatives and limits.** No fix exists for a close that is lost or later (`k4-commit-with-lost-close`). The gateway then sees an open connection with a valid commit that has no sequence number. A second client that seeks or resets offsets sends the same bytes at the same time, and must succeed.

**Test.** `CommitOrderTest.delayedCommitIsNotMergedWithThoseOfAnotherConnection`, `commitThatArrivesWithItsConnectionsCloseDoesNotUndoASeek`. The script exits with 0 ("the last acknowledged commit was 10, and the offset is 10"). With `--merge` it exits with 0 ("the last acknowledged commit was 40, and the offset is 40"). With `--control` it exits with 0.

**Cost.** Every commit takes 10 ms longer. One that its client does not wait for before closing may be dropped.

## Members whose close is lost

The argument above holds only without a member id. Two connections with one member id belong to one client, which has left the older.

**Fix.** The gateway sends the identity and age of the connection with each commit, and the coordinator keeps each member's newest (`CommitConnection`). It refuses a commit of an older one that lowers an offset, or any such commit once the member has sought back. The gateway answers `NOT_COORDINATOR` and closes that connection, so a client that really uses it succeeds on a new one. Ages need no synchronized clocks. Refusing every commit of an older connection was rejected, because a client can return to one after its gateway has moved back.

**Test.** `CommitOrderTest.delayedCommitDoesNotUndoOneOfItsMembersNewerConnection`.

**What remains.** `k4-commit-with-lost-close` has no member id. In one history, a client commits 10 on connection A, abandons it, and commits 100 on B, and A's request arrives last. In another, a client commits 100 on B, and a tool on the same host then resets the group to 10 on A. Every broker receives the same bytes at the same times, and the right offsets are 100 and 10. For members, the order of the connections is only in the coordinator's memory, so a change of the coordinator between the member's last commit and the delayed one loses it. Replicating it was not attempted.

## The order of connections, stored with the offset

Script: `k4-commit-with-lost-close`. An independent model tester of the fixes found two holes in `CommitConnection` ([member-delayed-commit-applies](member-delayed-commit-applies.md)), and refuted both arguments above. The brokers do receive the same bytes in the two histories, but they can ask: after `NOT_COORDINATOR` and a close, a live client repeats its commit on a new connection, and a client that has abandoned the commit never reads the error.

**Fix.** Each stored offset names the connection that committed it (`CommitOrigin`, an optional field of the replicated record, so it survives a change of the coordinator). `CommitOrder` refuses every commit of that partition from the connection that it replaced, or from one that was opened earlier. Connections of one gateway are compared on its monotonic clock, and others by their ages on the coordinator's cluster clock. A commit of a later generation or epoch is ordered by the group, so a rebalance causes no refusal.

**Alternatives.** Refusing only commits that change the offset leaves the older connection in use, and a delayed commit of the newer then wins. Refusing every connection that was opened before the last commit needs no order, and would cover the case below, but one client that commits continuously would starve every other.

**Test.** `CommitOrderTest.delayedFirstCommitWithoutAMemberIdIsRefusedAndItsRetryIsNot`, `replacedConnectionIsRefusedAlthoughBothOpenedTogether`, `memberOfALaterGenerationCommitsOnAnOlderConnection`, `clockThatIsSetBackDoesNotBlockNewConnections`.

**Cost.** Up to 42 bytes per stored offset, which the limit on offsets does not count. Clients without a member id that take turns on one partition reconnect at each turn. An admin client of librdkafka does not retry, so its reset can fail once.

**Failed attempt.** After `NOT_COORDINATOR`, a `commit` of librdkafka 2.0.2 took 0.6 to 10.6 s: it marks its coordinator dead, and each reconnection fails the queued resend and marks it dead again. It now gets `COORDINATOR_LOAD_IN_PROGRESS` with the close, and took 0.23 to 1.0 s in six turns with kafka-python.

**What remains.** `delayed-commit-of-newer-connection`: the client has returned to an older connection, and the delayed commit is the first of the newer one. The same holds for a delayed commit without a member id that outlasts the whole membership of later consumers; refusing it would fail the usual reset by a long-lived admin client. For the first commit of a connection at another gateway, the order is only as exact as the forwarding delay and the agreement of two successive coordinators' clocks.

## Failed attempt at the remaining case

`CommitOrder` refused every other connection that was opened before the partition's last commit. It was run once on the simulated brokers of `CommitOrderTest`, and reverted.

- The delayed commit of `delayed-commit-of-newer-connection` was refused.
- A live client without a member id reconnected for each of 20 commits, while another committed the partition during each connection's set-up. 19 were refused. The coordinator cannot tell them from the delayed commit: each is the first of a connection that was opened before the last commit.
- A member that moved to a connection that was already open at another gateway had its next, higher commit refused, and that connection closed. By reading, that also interrupts the other requests of a client that shares one connection per broker.

## A delayed commit of another member

A model code review suspected that [exempting other members](platformatic-commits-fail-after-rebalance.md) from the order lets a former owner's delayed commit replace its successor's. It does not: a partition changes its owner only with the former owner's generation or epoch, so the coordinator library refuses that commit. `CommitOrderTest.delayedCommitOfAFormerOwnerDoesNotReplaceThatOfAnotherMember` shows it for both protocols, with dynamic and static members. A member that commits another's partition with the current generation is accepted, delayed or not, as with Kafka.

## Only a connection that follows the last commit

Script: `delayed-commit-of-newer-connection`. The failed attempt above was safe, and failed only by starvation, so it is now the rule, also for a commit without a member id after members. `CommitOrigin` gains the connection's age at the commit. An origin of 0.2.1 has none, which gives the earlier rule.

**Starvation.** A refusal suspends the last committer's commits to that group until another connection has committed, or for 1 s (`SuspendedCommitters`). The waiting commit is validated afterwards, with the wait added to its connection's age; otherwise the wait would make its connection look new.

**Clocks.** A commit time in the future used to refuse nothing. It is now replaced by the time of the coordinator's load, which a successor with a slow clock needs.

**Test.** `CommitOrderTest.delayedFirstCommitOfANewerConnectionIsRefused` and the two after it.

**Wrong guess.** The first version of that test abandoned its connection in the instant of opening it, and failed across two gateways and a move of the coordinator: the second forwarding delay was 10 ms longer. The comparison is exact on one gateway. Across gateways it needs the client to wait longer than that delay and the coordinators' clock difference before it gives up. An exact comparison would need a round trip at each change of gateway, which was [built later](slow-gateway-lowers-offset.md).

**Cost.** Up to 10 more bytes per offset. A client that shares one connection per broker, such as KafkaJS, reconnects once whenever its coordinator's gateway changes; before, only when it moved to the older connection. A long-lived admin client reconnects once for a reset.
