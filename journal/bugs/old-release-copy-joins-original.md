# A restored copy can still reach its original

Script: `old-release-copy-joins-original`. Found by an independent model tester of [the fix](restore-drill-joins-original.md). **Fixed by [an instance id](../cluster-instance-id.md), and by refusing those releases.**

- **With a release before 0.2.1:** region c of a backup ran on 0.2.0, replaced the original's stopped region c, and wrote a record into the original. Its hello has no controller addresses, so it equals that of a region that is rebuilt during an upgrade. Guessing them [refused a real cluster's own nodes](rollback-refused-after-address-change.md). The script's control is the fixed case, with both on 0.2.1.
- **With a region missing:** see [partial-copy-trusts-original](partial-copy-trusts-original.md).
