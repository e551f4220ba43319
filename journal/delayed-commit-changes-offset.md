# K4: a delayed commit replaced a newer one

Script: `delayed-commit-changes-offset`. An independent model tester of groups and connectors found it. It is narrowed, and the case that remains is below.

A commit of an abandoned connection undid a seek, or was merged over a newer commit that was acknowledged and never stored.

**Cause.** Commits were queued by member id across connections, and a batch's first attempt was sent even if its connection had closed.

**Fix.** Each connection has its own queue. A batch is sealed, waits 10 ms for a close that follows it, and is dropped if the connection has closed.

**Alternatives and limits.** No fix exists for a close that is lost or later (`k4-commit-with-lost-close`). The gateway then sees an open connection with a valid commit that has no sequence number. A second client that seeks or resets offsets sends the same bytes at the same time, and must succeed.

**Test.** `CommitOrderTest.delayedCommitIsNotMergedWithThoseOfAnotherConnection`, `commitThatArrivesWithItsConnectionsCloseDoesNotUndoASeek`. The script exits with 0 ("the last acknowledged commit was 10, and the offset is 10"). With `--merge` it exits with 0 ("the last acknowledged commit was 40, and the offset is 40"). With `--control` it exits with 0.

**Cost.** Every commit takes 10 ms longer. One that its client does not wait for before closing may be dropped.
