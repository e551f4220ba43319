# A running broker loaded a client CA with which it refused to start

Found by an independent model tester, in the fix of [client-certificate-joins-as-broker](client-certificate-joins-as-broker.md).

**Symptom.** The peers' CA was added to `client_ca_file` of running brokers. They loaded it without a warning, and exited at their next start.

**Cause.** Only the start and `check-config` compared the two files.

**Fix.** Both TLS contexts of a broker compare them whenever they load, so such a replacement is ignored with a warning, like an expired one.

**Tests.** `CertificateTest#authorityThatClientsAndPeersShareIsNotLoaded`.

**Cost.** While the files overlap or the client CA is unreadable, a renewed peer certificate is not loaded either. Controllers do not have the client CA, and do not check.
