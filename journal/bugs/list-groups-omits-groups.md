# listGroups omitted groups during a restart

Script: `list-groups-omits-groups`. An independent model tester of groups and connectors found it. It is narrowed, and the case that remains is below.

A Java admin client got 172 of 200 groups, without an error.

**Cause.** Each broker listed the shards for which it was the gateway in its own view, so the answers had gaps while the views and the client's broker list differed.

**Fix.** Every broker lists all shards for the Java client, which removes duplicates. For other clients that is only narrowed: a broker lists all shards for 10 s after it has seen the gateways change (`ListedShards`).

**Alternatives and limits.** The overlap is itself a wrong answer for librdkafka (`librdkafka-lists-groups-twice`). A retriable error instead would bring the omission back: in `rd_kafka_list_groups` of 2.0.2 each response overwrites the error of the one before, so one broker's error and another's share are returned as a complete list. A duplicate is the lesser harm.

**Test.** `ListGroupsTest`. The script exits with 0 ("0 of 11886 successful listings omitted some of the 200 groups: []"). With `--control` it exits with 0.

**Cost.** A Java listing reads each shard once per broker of the region. Clients that do not remove duplicates, such as librdkafka, can see a group more than once in those 10 s.

## The overlap's duplicates

Script: `librdkafka-lists-groups-twice`.

**Fix.** A broker's answer now has all groups, none, or an error, never a share. An overwritten error is then harmless: `rd_kafka_ListGroups_resp_cb` returns before it clears the error if the answer is empty, so only a complete answer clears one. For each request, a broker asks its region's other advertised brokers since when they have served. The longest-serving one lists. A broker that gets no response, or that redirects its clients, returns `COORDINATOR_NOT_AVAILABLE`. The 10 s overlap is gone.

**Alternatives and limits.** The lowest node id needs no request, but librdkafka asks only the brokers of its cached metadata, so it would get nothing for minutes after that broker's restart. As with Kafka's coordinators, a client's requests to two brokers are not atomic: a drain that starts between them makes both list. Beside an earlier release, the shards are divided as that release does.

**Test.** `ListGroupsTest`. Its test of the overlap required the duplicates, and was replaced by one that requires each group exactly once for 15 s after either broker's restart.

**Cost.** One round trip within the region per request.

## A stale list of brokers

A model reviewer of that fix found by reading that it trusts the client to know the longest-serving broker. A kafka-python 2.0.2 admin client that had connected during the restart of broker 1 got 0 of 20 groups, without an error, after the restart of broker 2.

**Cause.** A broker answered with no groups without evidence that the client asks another.

**Fix.** A broker lists everything unless the longest-serving one notifies it that it is answering the same request of the same address, principal and client id (`ListingNotices`). One notice empties one answer. KafkaJS asks the brokers one after another by id, so for its version of the request the lowest id notifies. kafka-python and sarama remove duplicates, and with their default client ids they get everything from each broker, as Java does.

**Alternatives.** Listing everything everywhere never omits, but KafkaJS, and librdkafka before 2.14.2, would always get duplicates. A recent Metadata response is no evidence, because a client that reconnects requests Metadata after it has chosen the brokers to ask. Letting whichever broker is asked first notify the others omits groups in a healthy cluster, when two listings cross.

**Test.** `ListGroupsTest.clientThatKnowsOnlyOneBrokerGetsEveryGroup` and the four after it. On real processes the kafka-python client got 20 groups, with a default and a custom client id. KafkaJS got 20 in each of 15 listings between the restarts. Two librdkafka 2.0.2 clients that listed throughout got no omission, and duplicates in 5 of 281 successful listings (4 of 353 before).

**Cost.** A client that does not ask the notifying broker within 2 s waits for that long, and gets duplicates if it asks later.

**What remains.** Two clients with one address and client id, of which each knows one broker, send the same requests as one client that knows both. The first case needs two full answers, and the second one (`listing-mistaken-for-other-client`). A notice of a broker that has since been drained is ignored, because the client may have dropped that broker and started another listing, so a listing that spans a restart has duplicates (`restart-lists-groups-twice`).

## Failed attempts at the two remaining cases

Both were built and run once, on a cluster with one group, and reverted.

| Attempt | Its own case | What it broke |
| --- | --- | --- |
| Every broker lists everything | `listing-mistaken-for-other-client` got the group. | In a healthy cluster, KafkaJS and librdkafka 2.0.2 each got the group twice in 10 of 10 listings. |
| A notice stays valid after its sender has stopped | `restart-lists-groups-twice` got the group once. | After three requests to broker 1 alone and its kill, the next three listings at the region's only broker were empty, without an error. |

**Why no answer is right.** A ListGroups request names neither its listing nor the other brokers that are asked. Broker 1 answers first, and must list everything, because its client may know no other broker. Then broker 2 gets an equal request. If it belongs to the same listing, any group in the answer is a duplicate. If it starts a listing at broker 2 alone, any group that is missing is an omission. Both brokers have received the same requests in the two cases. The second case is another client in `listing-mistaken-for-other-client`, and a client that has dropped the stopped broker in `restart-lists-groups-twice`.

An error from broker 2 is no wrong answer, but without a restart it would fail every listing of these clients. An error only around a restart needs a bound on a listing's duration, which no request carries, and a crash can lose the notice that would trigger it.

## sarama took an error for an empty listing

**Cause.** `ListConsumerGroups` never reads the response's error code, in 1.22 and in a recent source.

**Fix.** A failed listing ends the connection instead, unless the client is Java or librdkafka. A rule for sarama alone is not possible: 1.22 names itself only in its default client id, and the request's version depends on the release and its configuration.

**Test.** `ListGroupsTest.failedListingEndsTheConnectionOfAClientThatMayIgnoreItsErrorCode`. During its region's isolation, sarama 1.22 with its own client id got `EOF`, and never an empty list without an error.

**Cost.** That `ClusterAdmin` still returned `EOF` after the isolation, because it does not reopen a broken connection; a new one listed the group. Other libraries see a disconnection instead of `COORDINATOR_NOT_AVAILABLE`, which was not run with them.

## An error in place of a duplicate

Script: `restart-lists-groups-twice`, which now accepts a failure of the listing that spans the restart if its repetition is right.

**Fix.** Both objections to an error had answers. A crash cannot lose a notice that is acknowledged before the answer is sent. And a listing's duration is bounded by the client's timeout, 60 s for librdkafka. So every broker that lists first notifies the others. It fails if it then holds a notice for that client from the last 60 s, or if another has listed in that time without notifying its process. One notice causes one error. The longest-serving broker notifies even when it fails; otherwise the others would list and notify it again, and every listing would fail.

**Alternatives**, by reasoning. Each would delete the notices.

| Design | Counterexample |
| --- | --- |
| Each broker lists the shards of its replicas, as Kafka does | Every old list of brokers omits groups, and no listing is complete while a broker is down. |
| The longest-serving broker lists, and the others never do | The kafka-python client above gets no group again. |
| Metadata always has all brokers, and the lowest id lists | Producers would connect to silent brokers. |

**Test.** `ListGroupsTest.listingThatSpansTheListersCrashFailsAndTheNextSucceeds` and the two after it. Two tests that required a second full answer now require an error.

**Cost.** A second round trip within the region. A client that has asked only one broker gets one error for each such listing of the last 60 s when that broker stops.

**What remains.** `listing-mistaken-for-other-client` needs a client that does not ask every broker. Kafka omits groups for such a client even without a second one, so it is listed as a client defect. The records are in memory, so a listing during which every broker of the region restarts is not covered.

## Two restarts in one listing

Script: `two-restarts-list-groups-twice`. A model tester got 8, 0 and 8 groups from three brokers, of which the first and the third crashed after the second had answered.

**Cause.** Only the lister recorded which processes it had notified, so the promise needed the lister or the asked broker to survive, not any one broker. Also, the lowest advertised broker never asked the others about a KafkaJS listing, although a lower one may have answered and stopped.

**Fix.** A notice names the notified processes, and every receiver keeps them for 60 s. Every broker that lists asks. Listings of its own node id do not count, nor for KafkaJS those of a higher one, so the lister's restart fails no new listing.

**Alternative**, by reasoning. A broker could refuse all listings for 60 s after its start. That needs no message, but fails listings after every restart and in a new cluster.

**Test.** `ListGroupsTest.listingFailsAfterTheListerAndTheLastBrokerHaveCrashed` and the two after it.
