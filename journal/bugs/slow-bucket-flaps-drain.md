# A slow bucket made a restart drain its broker again and again

An independent model tester found it.

**Symptom.** With a bucket that answered after 3.5 s, `broker restart` drained six times and timed out.

**Cause.** The fix of [move-deletes-copy-during-bucket-outage](move-deletes-copy-during-bucket-outage.md) counted a check for 1 s, and started the next only after that.

**Fix.** Checks start a second apart, or back to back, and one counts for 1 s plus three times its duration, because the next can have three requests.

**Test.** `BucketGateTest#slowBucketsFailNoLastCheckOfASchedulerThatKeepsAsking`.

**Cost.** The gate notices the failure of a slow bucket later, at the latest when the running check times out.
