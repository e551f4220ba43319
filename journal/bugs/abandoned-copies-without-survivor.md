# Abandoned copies elected a leader while nobody could tell them

Script: `abandoned-copies-without-survivor`. The remainder of [an independent model tester's find](abandoned-copies-elect-leader.md). **Fixed if at least one of the two processes has restarted.**

- **Showed as:** both abandoned copies started while the controllers were down and the survivor's region was cut off. They acknowledged writes that were deleted later.
- **Cause:** `ElectionGuard` gave up on the third voter after 1.5 s, although nothing had confirmed that the stored placement still held.
- **Wrong guess:** that such a start equals a restart during a region's outage, and so must elect. With one region down the controllers have a leader, so the two cases differ.
- **Fix:** the guard has no timeout until the broker has registered and its replicas match that metadata (`GroupLocator.isCurrent`). The controllers' own group is exempt.
- **Test:** `AbandonedCopiesTest.theyElectNoLeaderAfterARestartWithoutTheSurvivor`, also with one copy only paused.
- **Cost:** a partition stops if the controllers have no leader, one replica is down and a second one restarts, until the controllers or the first replica return.
- **Remains, with no fix under the other promises:** two copies that were only paused or cut off. Take the same run without the recovery: the survivor and the controllers fail during the pause instead. The two have equal memory, disks, clocks and messages in both runs, and in the second they must elect, because elections need no controller. Only a lease from the controllers separates the runs, and it would stop every partition with one failed replica in an outage of the controllers. The script now shows this case, and its control is the former trigger.

The remainder was fixed later, from feature level 2, by [leases and copies of a peer's metadata](../broker-leases.md).
