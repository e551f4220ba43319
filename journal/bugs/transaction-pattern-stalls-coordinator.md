# The pattern of ListTransactions had no useful bound

Suspected by an independent model tester.

**Symptom.** Any client, without an ACL, could have every shard match a pattern of thousands of instructions against each transactional id, on the core loop. Confirmed by reading; the stall was not measured.

**Cause.** It had the limits of subscriptions, which are matched on a worker thread.

**Fix.** The compiled pattern may have 256 instructions. One for a UUID has about 50.

**Tests.** `GroupRequestLimitsTest#limitsThePatternThatIsMatchedAgainstEveryTransactionalId`.

**Cost.** A longer pattern gets `INVALID_REGULAR_EXPRESSION`.
