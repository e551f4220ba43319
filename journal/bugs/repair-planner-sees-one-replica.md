# A decommission blocked the repair of another region

Scripts: `degraded-decommission-blocks-rebuild`, `waiting-decommission-blocks-other-region`. An independent model tester found both. They were regressions of [one](move-blocks-decommission-of-slow-broker.md) and [another](moves-stay-on-full-target.md) earlier fix.

- **Symptoms:** a wiped broker was never rebuilt while a degraded broker of another region was decommissioned, whose moves waited for that rebuild. And a decommission without a target kept another region's from starting.
- **Cause:** `RepairPlanner` chose one replica of a partition, the last in its list, and ranked a degraded one like a lost one.
- **Fix:** it takes the most urgent replica that has a target: lost or dead, then degraded, then the others. Only such a replica preempts a less urgent move; otherwise a move would be cancelled and planned again for ever.
  Lost and dead rank equally, because the first move after a single-copy recovery cannot be cancelled without a leader.
- **Tests:** `RepairProgressTest#rebuildOfALostDiskPreemptsTheDecommissionOfADegradedBroker` and `#decommissionWithoutATargetDoesNotBlockAnotherRegions`.
- **Cost:** the degraded broker's moves lose what they had copied.
- **Limit:** a rebuild needs both other replicas in sync. In the first version of the test, the degraded broker ran for 0.1 ms in every 700, and its decommission did not end within 60 s.
