# A second recovery of the controllers reused group ids

Script: `second-controller-recovery`.

Found by an independent model tester of safety leads: a new topic served the records of one that the recovery had lost.

**Cause.** A recovery derived its version and its next group id from the source alone, so two recoveries from copies of one epoch chose the same.

**Fix.** It skips a random number of group ids, up to 2^41. Its version adds the wall clock to the epoch, so that the later recovery supersedes the earlier one's copies. Safety does not rest on that clock: a copy that is not superseded is on another branch, and is refused (`repeated-init.md`).

Storing the topic id with each replica was not needed, since no accepted image reuses a group id.

**Test.** `ControllerRecoveryTest.secondRecoveryFromTheSameCopySupersedesTheFirstAndReusesNoGroupId`. The script passes with and without its trigger.

**Cost.** Group ids after a recovery take two more bytes in each message. A broker must be emptied if the source had missed more recoveries than one.
