# Over TLS, a planned restart lost librdkafka's messages with acks=0

Id: `tls-acks0-lost-at-restart`. An independent model tester of security and quotas found it. Four librdkafka 2.0.2 producers lost 19 of 25,182 messages in three restarts, and none in plaintext.

**Cause.** The broker half-closed the socket below TLS. OpenSSL 3 answers that with a fatal alert, at which the broker closes the connection at once. The lost requests were not traced.

**Fix.** The broker sends `close_notify` before every half-close, also the one after a failed batch.

**Test.** `SecurityTest.halfCloseAfterAFailedBatchWithoutAcksSendsCloseNotify`, for TLS 1.2 and 1.3. The tester's script lost 0 of 35,219.

**Cost.** None.
