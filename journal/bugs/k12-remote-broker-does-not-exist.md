# K12: admin tools called a remote broker nonexistent

Id: `k12-remote-broker-does-not-exist`. Known from the documents. The last section has the fix for `kafka-log-dirs`.

**Cause.** `ConfigCommand` looks the id up in DescribeCluster, which listed one region.

**Wrong guess.** DescribeCluster had stayed local because `kafka-log-dirs` was thought to send an equal request. The bytecode of 4.4 shows that this tool sets `client.id=log-dirs-tool`.

**Fix.** A Java admin client with the default client id gets the serving brokers of all regions, at their own addresses. It connects only to the addresses in Metadata, so it stays in its region, and [aliases](../admin-tools.md) answer for the remote ids.

**Test.** `AdminTest#describesTheServingBrokersOfAllRegionsExceptToClientsThatCannotAddressThem`. It replaces an assertion that DescribeCluster has one region. The script for `kafka-configs` and its control each passed 1 of 1.

**Cost.** A program with the default client id that sends DescribeLogDirs to every described broker now gets `BROKER_NOT_AVAILABLE` for the remote ones.

**What stays open.** `kafka-log-dirs` asks every listed broker and fails if one does. DescribeLogDirs names no broker, so an alias cannot tell whose disk is meant, and cannot forward it. Listing remote ids would break the tool's default use; listing their addresses in Metadata would break it whenever a region is down or not routed. A client with its own id cannot be told from such a tool. The script now uses `kafka-log-dirs`.

**Failed attempt.** For the client id `log-dirs-tool`, DescribeCluster and Metadata listed the serving brokers of all regions at their own addresses. `--broker-list 2` then described the right disk. But once broker 2 advertised a `client_host` that the tool could not reach, as with cluster-local names on Kubernetes, a plain `kafka-log-dirs --describe` printed no broker and timed out after 62 s. Each ran once, and the attempt was reverted. It cannot be limited to `--broker-list`: the tool checks that option against a DescribeCluster response, whose request does not carry it.

## An error per directory

**Wrong guess.** An alias has to fail the tool. That holds only for an error of the whole response: `kafka-log-dirs` prints a directory's own error beside the other brokers.

**Fix.** An alias answers with one directory that has `BROKER_NOT_AVAILABLE` and no replicas. Nothing then depends on the default client id, so every Java client gets all regions in DescribeCluster, and aliases once it polls for an id. A client with aliases is recognized by its principal and id. Its address differs behind two proxies, where an alias would have shown the local disk under a remote id.

**Test.** `AdminTest.describesTheBrokersOfAllRegionsAndOnlyTheLocalDisks` replaces the test above. The script also runs `kafka-log-dirs` without a list, and `kafka-configs` with its own client id.

**Cost.** Remote disks are still described only from their own region. A second client with the same principal and id can get the error for a local broker.
