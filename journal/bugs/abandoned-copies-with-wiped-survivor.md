# Abandoned copies elected a leader beside a survivor without its replica

Found by an independent model tester of [the earlier fix](abandoned-copies-without-survivor.md). **Fixed.**

- **Showed as:** with the controllers down, the survivor's broker restarted on an empty disk and both abandoned copies started. On real processes they acknowledged 24 records, and all were deleted later.
- **Cause:** `ElectionGuard` took "that node has no replica" for a confirmation of the stored placement. It never waited for a voter whose node runs on another disk. And a node that had deleted the topic answered with an empty log end.
- **Wrong guess:** that the same answer endangered a survivor whose replica had moved away. On real processes nothing was acknowledged, because that broker still tells abandoned senders of Raft messages.
- **Fix:** until a controller has confirmed its placements, a replica also waits for a node on another disk, and asks it. The query names the replica's generation, and an abandoned one is told so. A node without a replica answers only if its own metadata registers its present disk, and so includes every recovery from its former disks, and shows no deletion of the topic.
- **Failed attempt:** 771532b only added the wait, and `SimulationTest` violated `AVAILABILITY` in seeds 5, 13 and 50. Each has a wiped broker, a restarted replica, and then no controller. Seed 50 passes with the query. In 5 and 13, neither broker has reached a controller since.
- **Those two cannot be available.** Insert a recovery from the old disk just before its loss: every running node has the same disk and gets the same messages, and an election loses acknowledged records. The guarantee already required a restarted replica to reach both others; the simulation demanded more.
- **Test changed:** `Simulation.checkAvailability` has the same fault, timing and 15 s. Only if that fails, the controllers are down and a partition is in exactly this state (`needsController`), it starts the controllers and requires progress within another 15 s. An independent model reviewer found that one such partition excused every client. Now each stalled client must use one; an offset committer uses the offsets partition, which the earlier check did not examine. Seeds 5, 13, 45 and 115 reached that branch, and passed.
- **Tests:** `AbandonedCopiesTest`, with a survivor that was wiped, was moved or has deleted the topic, and with a wiped broker that confirms the placement. The run on real processes now acknowledges nothing.
- **Cost:** while the controllers have no leader, a broker with an unregistered disk counts as down, so its partitions stop if a second replica restarts. One optional field.
