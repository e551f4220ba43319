# An isolated quorum of a deleted topic acknowledged its successor's writes

Script: `isolated-stale-quorum-loses-writes`. The remainder of [an independent model tester's find](stale-brokers-acknowledge-deleted-topic.md). Fixed.

- **Showed as:** two replicas were down while their topic was deleted and created again, and started while every node that knew of it was down. They acknowledged records that were deleted later.
- **Cause:** the controller gave the name to a new topic while the old one could still form a quorum.
- **Fix:** a deletion records its version and its brokers in a replicated setting. `DeletedTopics` removes that once the brokers that have not reported storing and applying this version are all in one region. Until then a creation of the name waits, and after 5 s fails retriably.
- **Rejected:** `TOPIC_ALREADY_EXISTS` as the refusal, because applications take it for success and start writing. Recording each partition's brokers: it frees the name sooner only if brokers of two regions are down, and grows with the partition count.
- **Test:** `DeletedTopicTest`. The script's second creation is now refused; it was extended to start one of the two brokers at that point.
- **Cost:** a creation right after a deletion takes up to one report interval (1 s) longer, and each deletion one more metadata change. A decommissioned broker counts as gone, which is the way out if two are lost. A controller leader of an earlier release reserves nothing.
