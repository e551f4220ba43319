# Closing a connection duplicated its last batches

Found by the 31-minute plain run of `harness/check_promises.py` on `36082e7`, as 30 reports of `duplicate_without_gateway_failure`. Id: `close-drops-responses`.

- **Showed as:** a healthy broker closed the connection of librdkafka without idempotence, to restore its order after a gateway change. The batches that it had stored last were stored again.
- **Wrong guess:** that a third broker, which was degraded at that time, had stored them. The client logged no disconnection from that one.
- **Cause:** the broker wrote its last responses and closed the socket. A pipelining client's next request then caused a reset. librdkafka gives a connection up when a write fails, without reading what has arrived, and resends all unanswered batches. A reset also discards what the broker's kernel has not sent.
- **Reproduction:** eight producers and four planned restarts gave no duplicate. With each `sendmsg` of the producers delayed by 0.5 ms, which widens the window, 3 of 298,000 records were duplicated. With the fix, two such runs had none; at that rate, they alone would show little.
- **Fix:** the broker ends its output, discards the input, and closes the socket when the client has, or after 5 s. This applies to every close that follows the last response, also at a broker's stop. A producer with `acks=0` still gets the reset, which is how it learns of the close.
- **Test:** `OrderlyCloseTest`; two of its cases fail with a broken pipe without the fix.
- **Cost:** a client that does not close keeps a socket, which counts towards `kafka.max_connections`, for 5 s.
