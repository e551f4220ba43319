# A resumed broker executed the requests of connections that it accepted late

Script: `paused-broker-executes-queued-requests`. Found by an independent model tester of outages.

Of 900 connections that were opened during a pause, about 30 were closed, and up to 25 batches were stored.

**Cause.** A connection's age started when the broker accepted it, and the accept queue was assumed to be empty within 100 ms.

**Fix.** The age starts at the TCP handshake, which Linux reports in `TCP_INFO`. That costs one system call per connection. Other platforms keep the assumption.

**Tests.** `ClientFailoverTest.resumedBrokerDiscardsTheRequestOfAConnectionThatItAcceptsLate`. In the script all 900 are closed.
