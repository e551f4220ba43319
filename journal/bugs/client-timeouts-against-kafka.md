# Five waits and errors that Apache Kafka has too

Each was listed as open, and its entry says why no broker can remove it. These runs with `--kafka`, one each on a busy machine, make them client defects.

| Script | Against Apache Kafka 4.4 |
| --- | --- |
| `k15-silent-broker-stalls-client` | 3 of 6 sends are unanswered after 15 s |
| [`k13-metadata-to-idle-connection`](k13-open-bootstrap-connection.md) | All 12 producers wait. Kafka moves no client from a silent broker. |
| [`bootstrap-at-silent-region`](bootstrap-at-silent-region.md) | 3 of 300 producers have not written after 15 s |
| [`rebootstrap-at-silent-region`](rebootstrap-at-silent-region.md) | 8 of 40 |
| [`k24-restart-fails-sends-without-retries`](k24-restart-fails-sends-without-retries.md) | 7 of 739 sends fail |

Kafka has no `client_cidrs`, so in the two bootstrap scripts every region's addresses lead to the listener of region a.
