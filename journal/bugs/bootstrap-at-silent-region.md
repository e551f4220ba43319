# A client that bootstraps at a silent region waits for its own timeout

Script: `bootstrap-at-silent-region`. From [the history checker's supervised run](../promise-check-results.md), shown on real processes. [Apache Kafka has it too](client-timeouts-against-kafka.md).

**Symptom.** With `client_cidrs`, a bootstrap list of all regions, and region c's packets dropped, 125 of 400 new Java 4.4 producers waited for one connection timeout of about 10 s. In six runs, 6 of 1,000 waited over 15 s, up to about 21 s. We had expected one in 15, so three runs of 100 passed.

**Not affected.** Running clients, unless they [bootstrap again](rebootstrap-at-silent-region.md). In the same outage, over TLS, 8 librdkafka 2.0.2 producers and 8 consumers waited at most 0.5 s, and a Java producer 1.4 s.

**Why no broker can fix it.** The client has reached no broker while it waits. A list of its own region avoids it.

**Not traced.** The histories of the checker's run were not examined again, so its other waits and its two reads of 15.3 s remain unexplained. The short schedule on a supervised cluster ran to its end at `29d10055`, and lost none of 120,490 records. It had four cores instead of the six to eight that it needs, and 3,712 elections, so its 1,202 waits over 15 s, 10 late reads and 2 reordered records decide nothing. The reordering coincides with a broker closing the producer's connection, presumably after a pause.
