# A failback dropped a producer's batches with acks=0

Script: `failback-drops-first-acks0-burst`. An independent model tester of other fixes found it.

- **Symptom:** behind HAProxy without pinned ports, idle Java 3.9 producers looked up a topic during a planned restart. They then lost 1,856 of their first 4,800 records, without an error.
- **Cause:** their connections to the backup were closed at their first batch, with the following ones in transit.
- **Fix:** such a connection is half-closed, as at a redirect or a stop, so the broker stores batches until the client closes. The script then lost none, in one run.
- **Test:** `ProxyListenerTest#failbackStoresTheBatchesWithoutAcksThatAreInTransit`.
- **Cost:** a client that never reads stays at the backup, which forwards its batches.
