# A member's delayed commit replaced its newer one

Id: `member-delayed-commit-applies`. An independent model tester of the fixes found it.

**Cause.** The coordinator admitted a commit of a member's older connection unless it lowered an offset or the member had sought back. A seek to exactly the stored offset is no lower commit, so a delayed higher one undid it. An admitted commit of the older connection was not recorded either, so a delayed one of the newer connection replaced it.

**Fix.** No commit of an older connection is admitted: see [delayed-commit-changes-offset](delayed-commit-changes-offset.md#the-order-of-connections-stored-with-the-offset). The wrong guess was that the offsets show whether a client has sought.

**Test.** `CommitOrderTest.delayedCommitDoesNotUndoASeekToTheStoredOffset`, `memberThatReturnsToItsOlderConnectionIsProtectedFromTheNewer`.

**Cost.** A client that returns to an older connection reconnects once.
