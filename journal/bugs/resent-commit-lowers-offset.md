# librdkafka's resent commits lowered offsets after a kill

Script: `resent-commit-lowers-offset`. An independent model tester of groups and connectors found it. It is narrowed, and the case that remains is below.

After a broker's kill, OffsetFetch went back by up to 6 records in 8 of 12 groups.

**Cause.** librdkafka resends a failed commit behind newer ones, and the gateway took every lower commit on an open connection for a seek.

**Fix.** A commit that lowers an offset is refused with `REBALANCE_IN_PROGRESS` if librdkafka may have resent it: for 5 s after a retriable commit error on its connection, or after a member's reconnection unless its generation was joined on that connection (`CommitResends`). The same holds if it lowers an offset of the waiting batch, where merging hid it from the coordinator's check.

**Alternatives and limits.** librdkafka resends the same bytes at most twice (`rd_kafka_handle_OffsetCommit`), so accepting only a third arrival would tell a seek from a resend without a timer. It was rejected because a request that was queued but never sent keeps its retries, and because admin requests do not retry. A consumer that uses `assign` has no member id, so its resend on a new connection has the bytes of a tool's reset; that case remains (`assigned-consumer-resends-commit`, in which offsets went back by up to 4 after one kill).

**Test.** `CommitOrderTest.librdkafkaResendOnANewConnectionIsRefusedAndALaterSeekIsNot`. The script exits with 0 ("a committed offset decreased 0 times: []"). With `--control` it exits with 0.

**Cost.** A deliberate lower commit of librdkafka fails visibly in those 5 s, and must be repeated.

## Consumers without a member id, and late resends

Script: `assigned-consumer-resends-commit`. The claim above that such a resend has the bytes of a tool's reset was wrong. librdkafka never resets the correlation id of a broker handle (`rkb_corrid`, read in 2.0.2 and the newest source), and its handle for the coordinator outlives a change of the coordinator. A connection whose ApiVersions request has an id above 1 is therefore a reconnection.

**Fix.** For 5 s after such a reconnection, a commit without a member id cannot lower an offset. On a first connection, such as a tool's, it can. A commit that failed retriably on a connection is also remembered by its offsets (the last 1,024), so its resend there is refused after any delay, once per failure.

**Test.** `CommitOrderTest.librdkafkaCommitWithoutAMemberIdIsAResendOnlyOnAReconnection`, `librdkafkaResendOfAFailedCommitIsRefusedAfterAnyDelay`.

**Failed attempt.** To spare admin clients, a connection's first commit of each partition was exempt, on the guess that a resend lowers an offset only behind a newer commit on its connection. The script still failed (143 to 140). The likely reason is that the killed gateway had stored later commits without answering them.

**Cost.** A long-lived librdkafka admin client cannot set a group back for 5 s after it has reconnected.

**What remains.** [late-resend-lowers-offset](late-resend-lowers-offset.md): a commit that a broker took into its crash is resent more than 5 s after the reconnection, as with `retry.backoff.ms=7000`. No surviving process has seen its first attempt, and a client that seeks to that offset at that time sends the same bytes. Refusing both would make every seek fail after a broker's restart, until the next rebalance, and for good with `assign`.

## Deliberate commits that were refused

A model reviewer of the fix raised two cases by reading.

**An idle admin client** reconnects for its reset, which therefore fell into the 5 s. The stored origin of an offset now tells whether a member committed it. If members committed all partitions, a commit without a member id is not behind a newer one of its own, and may lower them at once (`CommitOrderTest.librdkafkaAdminClientResetsTheOffsetOfFormerMembersOnAReconnection`). A reset of offsets that were committed without a member id is still refused for 5 s: `rd_kafka_OffsetCommitRequest` builds both that reset and the resend of a consumer that uses `assign`.

**A success does not clear the record of a failed commit**, so a later seek to exactly those offsets is refused once per failure. That stays. An idle consumer commits equal offsets repeatedly, so the success may be that of another commit, and the resend still to come (`successOfAnEqualCommitDoesNotHideTheResendOfAFailedOne`).

The order of connections does not help with `late-resend-lowers-offset`, because that resend arrives on the newest connection.
