# A rebootstrap ended early if the producer's bootstrap connection was still open

Id: `rebootstrap-on-open-bootstrap-connection`. Found by CI.

## How it showed

`ClientFailoverTest.javaProducerAbandonsItsRequestOnlyToASilentBroker` waited 60 s for the send that the silent broker held. That run has no client log. With 300, 500, 600 and 700 ms instead of its 750 ms between the failure and the next send, the test failed 10 of 12 runs.

## Cause

The second step of `ProducerRebootstrap` lists the healthy broker under the bootstrap id, and expects the third Metadata request on a new connection, which it recognized at ApiVersions. The client log shows that a producer that started less than 1 s earlier still has such a connection, and reuses it. It got a plain response, and never abandoned its request. The test's 750 ms and two client backoffs of 100 ms came within a few milliseconds of that second.

By reading, a second rebootstrap through one connection failed in the same way, and the connection's close could fall between two steps and let the client pick any bootstrap address.

## Wrong guess

`ProducerRebootstrapTest` had [failed for this reason](k13-open-bootstrap-connection.md). That was taken for the case that no broker can fix, without a look at the client's log, and only the test's set-up was changed.

## Fix

Any bootstrap connection can carry the third step, whenever it was opened. From the first step on, `BootstrapConnections` closes none of that client's, except those whose rebootstrap is complete.

The first version lacked that exception. An independent model tester of this fix found `shared-client-id-keeps-bootstrap-connection`: a later producer of the same address and client id kept the others' connections open for 10 s. If that broker then went silent too, 4 of 5 producers waited for its whole pause of 20 s.

## Tests

`NodeCheckTest.rebootstrapContinuesOnABootstrapConnectionThatPrecedesItsSecondStep` sends the steps itself. The unchanged test from CI passed 60 of 60 runs over the four delays.

That test had a second way to fail, found by reading. Its producer had a request at the silent broker before it had a connection to the healthy one, so a refresh in that interval could only go to the silent broker (`k13-metadata-to-idle-connection`). Its cases are now `ProducerRebootstrapTest.abandonsItsRequestAndRepeatsNoOther` and `keepsItsRequestToADegradedBroker`, whose producer has both connections first.

An independent model reviewer found the assertions as strict, but the set-up weaker: no real client had its first bootstrap connection open any more. `abandonsItsRequestsWhileItsFirstBootstrapConnectionIsOpen` restores that. The reviewer also read three more ways for that class to fail by chance, which its set-up now excludes: the refresh after the close came late; the silent broker had answered all 100 requests before the steps ended; and two producers of one client id had adjacent correlation ids. In the last case `MisroutedMetadataRecovery` cannot tell whether a Metadata request is misrouted, and does nothing, because its error could lose batches. After a later model review, `NodeCheckTest.knownIssueAdjacentCorrelationIdsOfOneClientIdPreventTheRebootstrap` shows that stall as an expected failure. A second rebootstrap through one connection has no test.
