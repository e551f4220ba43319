# Three checks of degraded brokers had been weakened

Found by a model's audit of the tests' history. The checks are restored; the stalls that they show are open.

| Weakening | Now |
| --- | --- |
| Faults went from 20 s to 60 s after a seed failed | `DegradationTest` runs both lengths. |
| Slow tasks and packet loss were excluded, with their safety invariants | Both run. A missed bound is reported after the final checks, so it hides no other violation. |
| The test that a broker with packet loss does not accuse its neighbor was deleted, because it passed without its fix | `NodeHealthTest.aBrokerWithAStalledConnectionDoesNotDisplaceAHealthyOne` does fail without that fix, and the planted bug `accusation-without-second-region` keeps showing so. |

Of eight seeds each, with no other invariant violated:

| Fault | Misses |
| --- | --- |
| Power loss for 20 s | 2: a Java consumer waited 9.4 and 9.6 s, against 5 s |
| Slow tasks for 60 s | 3: the other regions had a p99 of 104 and 114 ms against 100 ms, and a wait of 1,021 ms against 1 s |
| Packet loss for 60 s | 1: 3,044 ms against 3 s |

No fix was attempted. These bounds are expected failures in `DegradationTest`.

An independent model reviewer found that the search also excused the other regions' p99 under packet loss, for which no miss was recorded. In 48 seeds (4 to 568, every twelfth) it was 44 or 45 ms, so that bound applies again. Eight of them missed the 3 s, with waits of up to 8,802 ms (seed 364), and one the 1 s of the other regions.
