# The runbook's backup lacked the buckets

Script: `backup-lacks-deleted-tiered-topic`. Found by an independent model tester.

- **Showed as:** a tiered topic was deleted after a backup. The restored cluster had a gap in all three replicas, and consumers waited without any message.
- **Cause:** the procedure copied only directories, and evicted records exist only in the buckets. The only log line promised that the records would be uploaded again.
- **Fix:** the runbook has commands for directories and buckets. It claims the buckets before the start, so that brokers list them at once. A broker logs the partition and offsets of each gap that all other replicas have answered not to have, and `status` points there.
- **Rejected:** keeping a deleted topic's objects for some days. That needs a setting, keeps data that a user has deleted, and covers neither retention nor an older backup.
- **Test:** `system-tests/object-storage/restore` executes the runbook's two code blocks, once without the buckets. The tester's script copies no bucket, so it follows the former runbook, and still fails.
- **Cost:** a backup includes each region's whole history.
