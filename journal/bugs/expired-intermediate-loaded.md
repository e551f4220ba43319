# A chain with an expired intermediate was loaded

Script: `expired-intermediate-loaded`. Found by an independent model tester of clients.

- **Showed as:** a renewal with a valid leaf and an expired intermediate passed `check-config`. All brokers loaded it, and new clients failed their handshakes.
- **Cause:** only the leaf's validity was checked, and only its expiry was exported.
- **Fix:** both also cover the intermediate that issued the leaf.
- **Rejected:** checking every certificate of the file. Working chains often end with an expired root or cross-signature, which clients skip, and such a node would no longer start. So an expired intermediate further up is still loaded.
- **Test:** `CertificateTest.expiredIntermediateIsRefusedAndItsExpiryIsReported`.
- **Cost:** none.
