# A resent commit lowered an offset at a planned restart

Script: `resent-commit-at-planned-restart`. An independent model tester of histories found it.

Commits 13, 14 and 15 were acknowledged as 13, 15 and 14, and OffsetFetch returned 14.

**Cause.** A draining gateway answers `NOT_COORDINATOR`, and librdkafka resends that commit behind newer ones.

**Fix.** That of [resent-commit-lowers-offset](resent-commit-lowers-offset.md), which also names the case that remains.

**Alternatives and limits.** Holding commits at a draining gateway would only narrow it, since a shard without a leader or a closed connection also causes a resend.

**Test.** `CommitOrderTest.librdkafkaResendAfterARetriableErrorIsRefused`. The script exits with 0 ("the committed offset was below an acknowledged one after 0 of 641 bursts"). With `--control` it exits with 0.

**Cost.** A deliberate lower commit of librdkafka fails visibly in those 5 s, and must be repeated.
