# A commit that is resent over 5 s after a reconnection lowers its offset

Id: `late-resend-lowers-offset`. It is a client defect, by [comparison with Apache Kafka](../holding-writes.md#counts), and is what remains of [resent-commit-lowers-offset](resent-commit-lowers-offset.md). It needs a `retry.backoff.ms` far above the default.

**Why a broker cannot tell.** Take two runs of a consumer that uses `assign`, in which its gateway dies, and it reconnects and commits offset 15.

1. It had sent 14 to the dead gateway, which forwarded nothing. It resends 14 after its backoff.
2. It had sent another request instead. At the same moment as in the first run, it seeks and commits 14.

The surviving processes have the same state and receive the same bytes, correlation ids included. They must refuse the commit in the first run, so they refuse it in the second. No request reveals the backoff, so that holds for as long as any client's resend can take.

**Failed attempt.** The time limit of `CommitResends` was removed. The script then passed. But after a planned restart, a consumer with default settings had all three attempts at a deliberate lower commit refused, 8 to 20 s later, and nothing ends that while its connection lasts. An automatic commit reports that only in a log or callback, so after a seek back and a crash, the records to replay would be skipped. The attempt was reverted.

**Rejected by reasoning.** Accepting the repetition of a refused commit fails both ways: an idle consumer has several equal commits to resend, and one that replays never repeats an offset.
