# A KafkaJS group stalled for 30 s when a region returned

Found by an independent model tester.

- **Symptom:** with ACLs, 5 of 60 groups read nothing for 30 to 41 s, also in the healthy region.
- **Cause:** one fetcher of the evicted member rejoins after a Fetch error, while another's heartbeat has got `UNKNOWN_MEMBER_ID`. KafkaJS handles
  that error after the join, discards the new id and joins again. The rebalance then waits a session timeout for the discarded id.
- **Fix:** when a connection that has joined a group asks for a new id in it, its gateway sends LeaveGroup for the old one. That needs no new message.
  It applies only to KafkaJS's kind of join (version 5 from a nameless or unknown library), because sarama consumers can share a connection.
- **Wrong guess:** the tester proposed to remove only an id without a heartbeat. `Runner.fetch` sends one after the empty result of the fetch that has rejoined.
- **Test:** `MembershipTest.rebalanceDoesNotWaitForAnIdThatKafkaJsHasDiscarded`. Its case of version 1 shows the wait.
- **Cost:** one request per such join. If the client changes its gateway between the two joins, the group still waits.
