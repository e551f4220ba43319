# A planned restart duplicates records of a librdkafka producer that calls DescribeCluster

Id: `describe-cluster-duplicates-at-restart`. Fixed. An independent model tester found this remaining case of [librdkafka-duplicates-at-restart](librdkafka-duplicates-at-restart.md).

**Showed as.** 24 producers of librdkafka 2.13 without idempotence write through two planned restarts, and 12 of them call DescribeCluster on their own handle each second. The tester's one complete run duplicated 5 records. Two runs of the script duplicated 13 of 71,877 and 13 of 43,505, all of producers that make the call. Two runs with `--control` duplicated none, nor did one with the calls and `enable.idempotence=true`. The machine was overloaded in all runs, which keeps batches in flight for longer.

**Cause, by reading.** librdkafka implements DescribeCluster as a Metadata request without topics, and `MetadataHandlers.listMetadataBrokers` omits draining brokers from the response to such a request. The client parses it like any other Metadata response, disconnects from the unlisted broker (`rd_kafka_metadata_decommission_unavailable_brokers`), and resends the batches that this broker is storing.

## A broker cannot distinguish the two requests

In the source of librdkafka 2.13.2, a listing of groups sends no Metadata request of its own: `rd_kafka_list_groups` and `rd_kafka_ListConsumerGroups` ask each broker that the handle knows. A handle without topics learns its brokers from `rd_kafka_metadata_refresh_brokers`, at each new connection and periodically.

| Field | `rd_kafka_metadata_refresh_brokers` | `rd_kafka_admin_DescribeClusterRequest`, default options |
| --- | --- | --- |
| Version | Highest common, at most 13 | The same |
| Topics | Empty | Empty |
| `AllowAutoTopicCreation` | false | false |
| Flags for authorized operations | false | false |

`rd_kafka_MetadataRequest0` encodes both, and does not send the reason, so they differ only in the correlation id. The exception is a DescribeCluster that requests authorized operations, which uses at most version 10 and sets `IncludeClusterAuthorizedOperations`.

## Options

All three were first rejected by reasoning. The first became the fix.

- **Always list draining brokers to librdkafka from 2.10.** A new admin client would then ask the draining broker for groups, and get `COORDINATOR_NOT_AVAILABLE` from `ListedShards.selectByRank`, or no response once it has stopped. This is the most promising change, if a draining broker also takes part in a listing without duplicating or omitting groups.
- **List them on connections that have produced or named a topic.** DescribeCluster goes to the broker named as the controller, which need not be a gateway of that producer. A new connection also skips its Metadata request if the topics are already being requested. The bug would only become rarer.
- **Recognize a producer by its address and client id.** Handles share the default client id, and a client [behind two proxies](two-proxies-list-groups-twice.md) has two addresses.

## Fix

Every Metadata response lists the draining brokers to librdkafka from 2.10, and the brokers that Metadata lists to a client take part in its listing (`RoutingView.listVisibleDrainingBrokers`). A draining broker is asked for its rank, and is notified. Once it redirects, it answers a notified request with no groups, and any other with `COORDINATOR_NOT_AVAILABLE` as before, so an empty answer still needs another broker's full answer. A draining broker that reports no rank is skipped. Nothing changes for other clients: they would leave notices unused at the draining broker, which widens `listing-mistaken-for-other-client`.

**Tests.** `ClientFailoverTest.drainingBrokerIsListedWithoutTopicsUntilItIsSilent`, which replaces the opposite assertion, and `ListGroupsTest.clientThatAsksADrainingBrokerGetsEachGroupOnce` fail without the fix. The script duplicated 7 of 29,953 records before it, and none in three runs after it.

Old and new handles of librdkafka 2.13 listed 20 groups through three planned restarts, in two runs of each version on a busy machine:

| Listings | Before | After |
| --- | --- | --- |
| All | 2,432 | 2,488 |
| Omission without an error | 0 | 0 |
| Duplicates | 87 | 36 |
| `COORDINATOR_NOT_AVAILABLE` | 133 | 0 |
| "Broker handle destroyed" | 7 | 0 |
| Timeout after 60 s | 0 | 1 |

The second runs also timed the listings with duplicates. Before the fix 35 of 51 took under 3 s, and after it none of 16, as expected of listings that span a restart (`restart-lists-groups-twice`).

**Cost.** A handle that is created during a drain now asks the draining broker, as older handles do. If that stops first, the listing waits for its return, and can then have duplicates, or it times out. Of about 500 listings by new handles, 1 had duplicates before the fix and 2 after it. Their longest took 1.2 s before, and 7.5 s and 60 s in the two runs after.
