# K8: brokers applied the history of a second init to their metadata

Found by an independent model tester of recovery and upgrade. After `init` on three lost controller disks, new topics served an old topic's records, and then every broker crashed at each start.

**Cause.** A version number alone identified an image, and group ids started again at 1.

**Fix.** The first change of each controller leader starts a branch with a random id (`MetadataHistory`), stored as a setting, which earlier releases preserve. Every request names the sender's version and branch. Controllers refuse the fetches, reports and requests of a copy that is not an ancestor of theirs. A refused broker keeps serving its own copy, from which `recover-controllers` can rebuild them.

One id for the whole history was the first design. It misses a restore of the whole cluster, after which a leftover broker has the same id and another branch. Waiting for brokers before the cluster forms only narrows the race.

**Tests.** `ClusterFormationTest.brokersRefuseTheHistoryOfARepeatedInit`, `MetadataHistoryTest`. The script passes with and without its trigger.

**Cost.** Up to 4 KiB of metadata, for the last 128 leaders; a copy older than those is compared only by its first branch. Both the broker and the controller must run 0.2.1.
