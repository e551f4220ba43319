# After a long outage an evicted member rejoined without its fence

Found by an independent model tester.

- **Symptom:** after a cut of 130 s, a librdkafka member with a session timeout of 240 s lowered an offset from 50 to 31. Apache Kafka passes.
- **Cause:** `MemberRegions.sweep` forgot an eviction after one to two minutes, also while the member could not rejoin. `RejoinFence` then never started.
- **Fix:** the record stays until one to two minutes after its region's recovery. At its former expiry it is marked as replaced, so it refuses
  offsets without a member id no longer than before.
- **Tests:** the script, and `RejoinFenceTest.memberIsFencedAfterALongOutage`. `TransactionalOffsetsTest.offsetWithoutAMemberIsAcceptedAtOnce...`
  checks that the refusal has not grown.
- **Cost:** members that join just after a long outage have the fence's limits, as after a short one. A shard with an evicted member converts no group
  to the classic protocol during the outage. One more record for each evicted member.
- **Limit:** a member that rejoins over a minute after its region's recovery can be unmarked.
