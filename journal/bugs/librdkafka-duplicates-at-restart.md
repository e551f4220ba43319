# A planned restart duplicated records of librdkafka 2.13 without idempotence

Id: `librdkafka-duplicates-at-restart`. Found by an independent model tester.

- **Showed as:** with a metadata refresh each second, 3 of 12 producers had a record stored twice in two planned restarts.
- **Cause:** the other brokers omitted a draining broker from Metadata at once, while it still stored batches for half of `controller.client_drain_ms`. Since 2.10 librdkafka closes its connection to an unlisted broker, and resends the batches in flight.
- **Fix:** for those releases, every broker lists a draining one, without partitions, until it has stopped or is degraded. The client then reads its responses. At first, a request without topics got the former list: a producer with batches in flight names its topics, and a listing of groups would fail at the draining broker.
- **Wrong guess:** that a producer always names its topics. See [describe-cluster-duplicates-at-restart](describe-cluster-duplicates-at-restart.md).
- **Rejected, by reasoning:** refusing writes as soon as the drain starts. The batches that are already being replicated would still be resent.
- **Tests:** `ClientFailoverTest.drainingBrokerStaysListedForAClientThatWouldDropItsRequests`. With a refresh every 400 ms, the tester's script stored each of 21,804 records once.
- **Cost:** the client can try the stopped broker until its next refresh. A degraded broker is still omitted, which moves its clients and can duplicate their batches.
