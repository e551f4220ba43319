# listGroups omitted groups during a restart

Script: `list-groups-omits-groups`. An independent model tester of groups and connectors found it.

A Java admin client got 172 of 200 groups, without an error.

**Cause.** Each broker listed the shards for which it was the gateway in its own view, so the answers had gaps while the views and the client's broker list differed.

**Fix.** Every broker lists all shards for the Java client, which removes duplicates. For other clients that is only narrowed: a broker lists all shards for 10 s after it has seen the gateways change (`ListedShards`).

**Alternatives and limits.** An error during the change would avoid duplicates, but a client that concatenates the brokers' answers may still return the other brokers' part. A duplicate is the lesser harm.

**Test.** `ListGroupsTest`. The script exits with 0 ("0 of 11886 successful listings omitted some of the 200 groups: []").

**Cost.** A Java listing reads each shard once per broker of the region. Clients that do not remove duplicates, such as librdkafka, can see a group more than once in those 10 s.
