# A migrated group skipped records in partitions that were empty

Script: `migration-skips-records`. Found by an independent model tester of groups and connectors.

MirrorMaker translates an offset only through a record that it has copied. In an empty partition the group therefore had no offset, started at the end, and skipped 20 of 30 new records.

No setting of MirrorMaker changes that. `migration check` now reports each such offset as a blocker, which is how the script passes. `migration verify` fails until the group has an offset there, and prints the command that sets it. The guide also starts consumers before producers, for partitions in which a group has never committed.

Tests: `MigrationTest.checkListsWhatWouldDiffer` and `consumersContinueWithoutAGapAfterMirroring`.
