# Abandoned copies elected a leader beside a survivor with an empty disk

Script: `abandoned-copies-with-wiped-survivor`. Found by an independent model tester of [the earlier fix](abandoned-copies-without-survivor.md).

- **Showed as:** with the controllers down, the survivor's broker restarted on an empty disk and both abandoned copies started. They acknowledged 24 records, which were deleted later.
- **Cause:** `ElectionGuard` never waited for a voter whose node runs on another disk. That is right for a copied directory, but says nothing about whether the stored placement still holds.
- **Fix:** the exemption applies only once a controller has confirmed the placements.
- **Test:** `AbandonedCopiesTest.theyElectNoLeaderAfterARestartWithoutTheSurvivor`.
- **Cost:** without a controller leader, a replica with an empty disk counts as down.
- **Read, not run:** a survivor that no longer stores the group answers the guard with an empty log end, which also releases it.
