# The runbook's restore without a region gave no leader

Script: `restore-without-region-stays-leaderless`, which follows the runbook. Found by an independent model tester of the operator's tools.

- **Showed as:** after a restore of two regions, every partition stayed leaderless although `origin` had been deleted on their brokers.
- **Cause:** the restored controllers are copies too, and wait for the third. Without them and the third region, no broker gets a lease. A progress file that is newer than the backup also creates `origin` again at the first start.
- **Fix:** the runbook names the controllers, and deletes the file after a first start. The code is unchanged.
- **Test:** only the script, which CI omits. It does not cover the newer progress file.
