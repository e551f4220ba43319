# KafkaJS got no high watermark from a full follower

Script `full-follower-kafkajs-high-watermark`, found by an independent model tester of the fix of [`full-region-stops-reads`](full-region-stops-reads.md).

- **Showed as:** 103 of 116 batches had a high watermark of -1.
- **Cause:** records that reach an outdated end were read again only on a broker without a replica. A full follower has one, and forwards.
- **Fix:** the condition is that of the high watermark itself: no local replica gives the end. That also covers a joining replica.
- **Not sufficient alone:** 12 of 107 batches kept -1. A read that reaches the follower's own end is now repeated at another replica, and its local result is used only if none answers.
- **Test:** `FetchTest.kafkaJsGetsTheCurrentEndWithRecordsThatArrivedBetweenItsRequests`, with a replica.
- **Cost:** those records are read twice.
- **Refuted lead:** that silent peers delay the second read beyond 15 s. A call fails with its session. With either peer, both or the follower itself isolated, 24 simulated reads took at most 744 ms.
