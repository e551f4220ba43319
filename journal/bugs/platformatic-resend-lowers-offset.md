# Resent commits of @platformatic/kafka lowered offsets

Id: `platformatic-resend-lowers-offset`. An independent model tester of the fixes found it. With commits that were not awaited, two planned restarts lowered offsets 7 and 29 times in 8 groups.

**Cause.** The client repeats a failed commit after `retryDelay` (1 s), or after joining again, behind newer ones. `CommitResends` covered only librdkafka.

**Fix.** It now covers this client, with four differences that come from its source:

- It sends its name only on its bootstrap connection. A member's commit of version 9 or later with null metadata, on a connection with that name or none, is taken for one of its commits.
- It joins and commits again after `REBALANCE_IN_PROGRESS`, so the refusal is `POLICY_VIOLATION`. That rejects the call and leaves the stream running; an automatic commit is repeated at the next flush.
- A resend has the current generation, so only a connection that began with a new member's join is exempt. Elsewhere the 5 s start at the first group request, because a pooled connection can be much older.
- It resends after errors that are not retriable, and if only one partition has failed, so every error is recorded.

**Test.** `CommitOrderTest.platformatic*`. The tester's script and its copy among the known issues each saw no decrease in one run.

**Cost.** A consumer that lowered its offset four times a second during two planned restarts got 18 consecutive refusals and 93 successes, and its stream got no error.

**What remains.** [late-resend-lowers-offset](late-resend-lowers-offset.md), by reading, with a `retryDelay` above 5 s, and [kafkajs-resend-lowers-offset](kafkajs-resend-lowers-offset.md).
