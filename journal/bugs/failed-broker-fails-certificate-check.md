# librdkafka reports a certificate error when a broker fails

Script: `failed-broker-fails-certificate-check`. A lead from a model's earlier review or test, shown on real processes. **Open.**

**Symptom.** With TLS and brokers that advertise IP addresses, each librdkafka 2.0.2 client reported about two `_SSL` errors while a broker was paused for 25 s. No send or poll failed. The longest wait was 2.4 s during the pause and 0.6 s after it, both with and without host name verification.

**Cause.** Before 2.10, librdkafka leaves a [silent broker](../silent-brokers.md) only if its address changes, so Metadata lists it at a healthy broker's address in another spelling. For an IP address that is `[IP]`, which the client passes to `SSL_set1_host` with the brackets.

**Rejected, without building them.** Omitting the entry restores a wait of 60 s. The healthy broker's own spelling and port 0 were measured earlier, and cost 11 s and 6.6 s. A leading zero makes an octet octal for the resolver, so it suits only some addresses.

**Built and dropped:** port 0 only with TLS and an IP address. The script passed, with `_TRANSPORT` errors as after a broker's exit. But writes waited 9.4 s when the broker returned, against 0.5 s (local, one run each), which is worse than an error report.

The script wrote for only 10 s after the pause, which is as long as the pins' lease. On a busy machine, some producers were idle by then, were never moved, and failed its set-up. It now writes for 20 s.
