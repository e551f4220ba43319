# A drill that followed the restore runbook deleted its original's objects

Script: `runbook-drill-takes-over-buckets`. An independent model tester found it in [the new runbook](backup-lacks-deleted-tiered-topic.md).

- **Showed as:** the drill's configuration named the original's buckets. It claimed them, and deleted the objects of a topic that was newer than the backup.
- **Cause:** the runbook's claim had lost its condition, and `--replace-owner` replaced any owner.
- **Fix:** a claim never replaces an owner with another instance id. The backup omits the object `owner`, so a drill's own bucket has none.
- **Rejected:** an option that names the owner to replace. Deleting the object does the same, and the error says so.
- **Test:** the last step of `system-tests/object-storage/restore`.
