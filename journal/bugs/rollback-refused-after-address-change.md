# After a start at new addresses, nodes of 0.2.0 were refused

Script: `rollback-refused-after-address-change`. Found by an independent model tester of [the fix that caused it](restore-drill-joins-original.md).

- **Showed as:** a cluster was restarted at new addresses, and one region was rolled back. The other two refused its nodes, so its clients could not write.
- **Cause:** a peer that sent no controller addresses was assumed to know those in the metadata at the process's start, to keep a copy apart from an original of 0.2.0. That guess was wrong for the copy's own nodes.
- **Fix:** such a peer is always accepted.
- **Test:** `SessionTest.peerWithoutControllerAddressesIsAcceptedAfterAnAddressChange`, which replaces the test of the refusal.
- **Cost:** [a copy and an original are separated only if both run 0.2.1](old-release-copy-joins-original.md).
