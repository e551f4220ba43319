# A planned restart lost the messages of a throttled producer with acks=0

Id: `throttled-acks0-lost-at-restart`. An independent model tester of security and quotas found it. A Java producer that sent 60 KB/s under a quota of 20 KB/s lost 358 of 4,099 messages in one `broker restart`.

**Cause.** A quota pauses the connection. Without responses the client never learns of that, so its requests queue in the broker. The drain ended by time, and the stop waited only for requests that had started.

**Fix.** A draining or stopping broker pauses no connection. Its stop also waits, within `kafka.drain_timeout_ms`, for batches with `acks=0` that have not started, and other requests than Produce no longer hold them back.

**Test.** `QuotaTest.drainingOrStoppingBrokerStoresTheThrottledBatchesWithoutAcks`. The tester's script lost 0 of 2,891.

**Cost.** A client that ignores throttle times exceeds its quota on a broker while that drains.
