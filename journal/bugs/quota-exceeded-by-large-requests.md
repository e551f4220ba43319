# Large requests exceeded a byte rate quota

Script: `quota-exceeded-by-large-requests`. Found by an independent model tester of guards and input. It is fixed for consumers, and open for producers.

**Cause.** A connection is paused for at most 10 s, so that its requests do not time out. It then gets another request, however large.

**Fix.** While a consumer's excess is above 10 s of its quota, its responses have offsets and a throttle time, but no records. Under a quota of 100,000 bytes/s, the script read 1,016,666 before and 133,333 after, in one run each.

**Test.** `QuotaTest#aConsumerGetsNoRecordsWhileItsExcessOutlastsAPause` fails without the fix.

**Cost.** After one large response, a consumer gets nothing until its quota covers it.

**Producers** still wrote 860,233 bytes/s. Two fixes were rejected by reasoning, because each turns an excess into a wrong answer without idempotence: a longer pause makes requests time out and be resent, and a refusal lets a later batch overtake.
