# `send_offsets_to_transaction` of librdkafka 2.13 hung after a broker's crash or pause

Found by an independent model tester. Up to 8 of 12 producers waited without a bound in a healthy cluster.

**Cause.** From 2.10, librdkafka destroys a broker that Metadata omits, and keeps it in its cache of group coordinators (its issue 5511). `rd_kafka_coord_req_fsm` then waits for that broker to connect. It looks for another coordinator only when any connection changes state, at least 1 s after the request's start. Stretchlog omits a broker after 0.65 s of silence, so this needed only a pause.

**Fix.** The client first sends AddOffsetsToTxn to its transaction's coordinator. If nothing but AddPartitionsToTxn follows on that connection for 1.5 s, and the region's gateways have changed within the cache's lifetime, `StalledOffsetCommits` closes it. That change of state makes the client look again. That request can also have gone to the failed broker, so for 15 s after the change it closes a reconnection that sends no request for 5 s too.

**A wrong guess.** The first version took any request for progress, and 3 of 12 producers still hung: AddPartitionsToTxn follows a millisecond later.

**Rejected:** listing the failed broker at a healthy one's address, as for older versions. A coordinator in use never leaves the cache, so the listing could never end, and Metadata cannot tell a transactional producer from an admin client.

**Test.** `ClientFailoverTest.transactionOfLibrdkafkaThatStallsAfterAFailoverIsDisconnected`.

**Cost.** An application that takes over 1.5 s between sending its offsets and its commit reconnects to its coordinator, once for each client loop after a change of the gateways. An idle one reconnects up to three times after a failover. The transaction is not affected.
