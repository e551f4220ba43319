# `broker list` always reported leaders that did not answer

Script: `broker-list-reports-silent-leaders`. Found by an independent model tester.

- **Showed as:** a healthy cluster's sizes "omit 48 partitions", which hid a real fault.
- **Cause:** the shards of `__consumer_offsets` have no log of records, and counted as unanswered.
- **Fix:** as suggested, the internal topic does not count.
- **Test:** `LagAndLoadTest` requires a count of 0.
