# A fallback connection outlived the failback

Script: `stale-fallback-stalls-java`. An independent model tester of [the fix that caused it](unpinned-failback-reorders-java.md) found it.

- **Symptom:** 37 of 64 idempotent Java 3.9 producers failed a send when the disk of a broker filled that had earlier been their proxy's backup.
- **Cause:** that fix left every Java connection open at a failback that might be a producer's. Its client kept taking the backup for the returned broker, so each redirect led back to the backup.
- **Fix:** `ClientConnection.closeAtFailback` waits only while the connection may be that of a producer without idempotence, and decides again at each request.
- **Test:** `ProxyListenerTest#failbackClosesTheConnectionOfAnIdempotentJavaProducer`.
- **Cost:** one reconnection, as before that fix.
