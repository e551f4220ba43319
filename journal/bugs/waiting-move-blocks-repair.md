# A broker's repair and another region's move waited for each other

Script: `waiting-move-blocks-repair`. An independent model tester of [an earlier fix](repair-planner-sees-one-replica.md) found it. That fix added one way into it: a move beside a failed replica that has no target.

- **Symptom:** `broker replace-disk` of a full or dead broker waited for a move's target to be in sync, and that move for the broker.
- **Cause:** a waiting permit counted every move's target. A move adds its learner only while both other regions are in sync.
- **Fix:** `StopGate` does not count a copying move's target if the permit's own replica is out of sync. The last check never counted it, and every real voter still counts.
- **Test:** `RepairProgressTest#diskReplacementDoesNotWaitForAMoveThatWaitsForIt`.
- **Cost:** the permit of a lagging broker no longer lets a move finish first.
