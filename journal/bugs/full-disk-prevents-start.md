# A broker on a completely full disk started only once

Script: `full-disk-prevents-start`.

Found by an independent model tester of safety leads.

**Cause.** The record of a boot took its space from the free WAL files. The broker's own writes took the rest, and nothing restored them.

**Fix.** It takes 4 KiB from the reserve file of `no-space-blocks-topic-deletion.md`, which lasts for about 2,000 starts and is refilled when there is space.

**Test.** `WalTest.restartsRepeatedlyWhileAnotherFileTakesAllFreedSpace`. The script passes with and without its trigger.

**Cost.** The first start on this release writes 8 MiB.
