# The backups of the pinned listener reordered Java producers

Scripts: `proxy-failback-reorders-java`, `fallback-pause-reorders-java`. Found by an independent model tester, as regressions of [the late close for every library](early-proxy-close-duplicates-records.md).

**Symptom.** Behind HAProxy, 6 of 12 Java producers without idempotence were reordered in one planned restart. They had first written to their gateway while it was down. A pause of the backup did the same.

**Cause.** The backup served their connections, so they never refreshed their metadata, and were not pinned. Its `closeWhenIdle` drops the requests that have not started, and Java resends these in reverse. The change had considered only duplicates.

**Fix.** The pinned listener has a mark of its own, and a broker closes such a connection at the handshake of Java or librdkafka. They see what they saw without backups. Their bootstrap and coordinator connections keep the other mark, and are served.

**Test.** `ProxyListenerTest.backupOfAPinnedPortServesNoLibraryThatPipelinesItsWrites`.
