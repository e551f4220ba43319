# With one CA, a client's certificate registered a broker

Found by an independent model tester.

**Symptom.** With `client_ca_file` set to the peers' CA, a client certificate with `OU=a` joined the cluster as a broker, and `check-config` passed.

**Cause.** A peer is identified only by its CA and its region, and nothing compared the two CA files.

**Fix.** A broker's start and `check-config` refuse a client authority that has the key of a peer authority, or that one has signed.

**Tests.** `SharedAuthorityTest`.

**Cost.** Such a cluster must reissue its client certificates before the upgrade. A chain through an intermediate that is in neither file cannot be seen.
