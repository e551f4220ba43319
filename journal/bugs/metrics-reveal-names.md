# `/metrics` revealed the names of topics and groups

Found by an independent model tester.

**Symptom.** With TLS, ACLs and admin tokens on, anyone could read the names of the busiest topics, of lagging groups, and of topics with open transactions.

**Cause.** Three metrics had gained names as labels, on endpoints without authentication.

**Fix.** `HiddenNames` merges every gauge's `topic` and `group` series into one, `(hidden)`, with their maximum, unless the scrape may read names. A controller accepts any valid token of its admin API. A broker's port has no TLS, so it takes no token, and shows names only where Metadata shows them to everyone. The shipped alerts use `max`, so they still fire for a scrape without a token.

**Tests.** `MonitoringEndpointsTest#scrapeWithoutATokenGetsTheMaximumWithoutNames`, `LagAndLoadTest#metricsNameTheLaggingGroupOnlyForAToken`.

**Cost.** Prometheus needs a second job for the controller. With ACLs, the alert about an open transaction no longer names its topic; `kafka-transactions.sh` does.
