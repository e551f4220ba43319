# Behind two proxies, a healthy cluster listed every group twice

Id: `two-proxies-list-groups-twice`. An independent model tester of the fixes found it: 10 of 20 listings of librdkafka and KafkaJS had duplicates behind two HAProxy processes, as the chart runs them. No release had it.

**Cause.** The notices of [list-groups-omits-groups](list-groups-omits-groups.md#a-stale-list-of-brokers) identified a client by its address too. The wrong guess was that all its connections have one.

**Fix.** A notice names the region, principal, client id and request. Keeping the address for default client ids would have left the duplicates for most clients.

**Test.** `ListGroupsTest.clientBehindTwoProxiesGetsEachGroupOnce`.

**Cost.** `listing-mistaken-for-other-client` now includes clients on different hosts.
