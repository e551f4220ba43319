# kafka-python hung in `send_offsets_to_transaction`

Found by an independent model tester.

- **Symptom:** with kafka-python 2.3, the call never returned after an abort or a reconnection.
- **Cause:** the first TxnOffsetCommit after either was refused to provoke a retry. That client raises `AttributeError` for every error code.
- **Fix, from feature level 3:** it sends one transactional request at a time, and resends it after a disconnection. So an abandoned
  request is always on a connection older than that of the last accepted one. Only such a request is refused, by closing its connection.
  The client has no name on that connection, so this applies to version 2 from any library other than Java and librdkafka.
- **Wrong guess:** AddOffsetsToTxn cannot bind the request, as the tester proposed. It may use another broker, and a delayed request
  would use up the binding.
- **Test:** `TransactionalOffsetsTest.kafkaPythonGetsNoErrorAndItsOlderConnectionIsClosed`.
- **Cost:** the order of two connections relies on the gateways' cluster clocks. Another library with version 2 that aborts while its
  request is unanswered is protected only if its connection's close has arrived; Apache Kafka has no protection in this protocol.
