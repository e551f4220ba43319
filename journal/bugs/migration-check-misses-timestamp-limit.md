# `migration check` passed a setting that stops MirrorMaker

Id: `migration-check-misses-timestamp-limit`. Found by an independent model tester of the migration.

- **Showed as:** with `message.timestamp.before.max.ms` on one topic, no topic was copied completely.
- **Cause:** MirrorMaker copies the setting, and then sends records with their old timestamps.
- **Fix:** the setting is a blocker if MirrorMaker would copy it.
- **Test:** `MigrationTest.checkListsWhatWouldDiffer`.
