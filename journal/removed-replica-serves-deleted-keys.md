# A removed replica served deleted keys

Script `removed-replica-serves-deleted-keys`, found by an independent model tester of storage.

- **Showed as:** a replica was moved while its broker was down. The broker started without controllers and served 10 of 10 deleted keys.
- **Cause:** a detached replica forwarded only the reads at its end, and tombstone marks do not wait for a former member.
- **Fix:** `PartitionReplica.isTrusted` is false for a detached replica, which then serves no client, peer or backfill. A restarted replica of a compacted topic also forwards its clients' reads until it has a leader, since only members hear from one. Peers may still read it, because they ask only members.
- **Failed attempt:** waiting until it had caught up. A follower can be the first to commit a batch before that, and the simulator could not read the batch in 6 of 120 seeds.
- **Test:** `ReplicaTrustTest.replicaThatWasRemovedWhileDownServesNoDeletedKey`, at once and after 10 s.
- **Cost:** a region that restarts while it is cut off serves no compacted topic.
- **Remains, by reading** (three runs with a paused broker did not show it; in the two that printed its answer, it refused the Fetch)**:** a running broker that is cut off while its replica moves away can serve its old copy until it reconnects. So does a restarted one, until it learns of its removal, if the topic became compacted while it was down.
