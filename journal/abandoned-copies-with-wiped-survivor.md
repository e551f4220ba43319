# Abandoned copies elected a leader beside a survivor with an empty disk

Script: `abandoned-copies-with-wiped-survivor`. Found by an independent model tester of [the earlier fix](abandoned-copies-without-survivor.md). **Open.**

- **Showed as:** with the controllers down, the survivor's broker restarted on an empty disk and both abandoned copies started. They acknowledged 24 records, which were deleted later.
- **Cause:** `ElectionGuard` never waited for a voter whose node runs on another disk. That is right for a copied directory, but says nothing about whether the stored placement still holds.
- **Failed attempt:** 771532b applied the exemption only once a controller had confirmed the placements. Its test passed, but `SimulationTest` then violated `AVAILABILITY`: a producer had no success for 15 s. The failing seeds were not traced, and the change was undone.
- **Read, not run:** a survivor that no longer stores the group answers the guard with an empty log end, which also releases it.
