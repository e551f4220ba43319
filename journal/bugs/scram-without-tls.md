# SCRAM was accepted without TLS off loopback

Noticed by an independent model tester.

**Symptom.** `check-config` and brokers accepted `scram` without `tls` on any address. Sessions were then unprotected after the login, and a new user's salted password, which suffices to log in, crossed the network in the clear.

**Cause.** The check of the bind address required only authentication.

**Fix.** It also requires TLS, unless the cluster is `insecure`.

**Tests.** `SecurityTest#scramOffLoopbackNeedsTlsOrInsecure`.

**Cost.** An upgrade step for such clusters.
