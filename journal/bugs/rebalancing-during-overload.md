# Rebalancing started moves during an overload

Found with `harness/overload.py`, as about 25 elections in two of three runs. [That they were moves is inferred.](../overload-control.md#moves-during-an-overload)

**Cause.** The rebalancer did not know of overloads. A move copies over the full links, and takes its leadership along.

**Fix.** Each broker reports whether load delays its own connections, loops or disk. While most do, a region's delay of 60 s does not run, unless its replica counts are uneven.

**Options.** The earlier attempt also counted brokers whose peers were overloaded, which keeps one hot cell from being relieved, and it kept an added broker empty. It sought a signal for links alone. The replica counts make that unnecessary.

**Tests.** `LinkOverloadTest#rebalancingByBytesWaitsForTheEndOfAnOverload` fails without the fix. `anAddedBrokerGetsReplicasDuringAnOverload` guards the exception.

**Cost.** If most brokers are overloaded, hot partitions stay where they are until a broker is added or the overload ends.
