# An evicted member's commit fails

Script `k23-evicted-member-commit-fails`, K23, which a model's review took from the documented limits. Open; nothing was built.

- **Shows as:** after a cut of its region that is shorter than its session timeout, a member's commit fails.
- **Cause:** the coordinator removed the member after 1.5 s, so that the other regions could take its partitions.
- **Why it stays:** accepting the commit could lower the new owner's offset, which is a wrong answer. Without the eviction, those partitions would wait for the session timeout of 45 s, against the promise of 15 s.
- **Also not built:** acknowledging a commit that lowers nothing would pass the script. But an application takes that success as proof that it still owns the partition, and the usual commit is below its successor's.
