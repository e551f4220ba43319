# What the fixes of 0.3.1 cost at ordinary load

`stretchlog bench workloads/small.properties --set duration.s=30`, on 32 EPYC cores that ran nothing else, `232748aa` and `a1184493` alternately. All six runs passed
the checker. The commits were measured together, and later ones, including the flow control of peer frames, are not measured.

| Commit | Server cores | p99 of the worst region, in ms | Seconds that the cores waited for their host |
| --- | --- | --- | --- |
| `232748aa` | 9.79, 9.51, 9.80 | 61.4, 63.0, 71.2 | 61, 70, 246 |
| `a1184493` | 9.43, 9.76, 9.52 | 85.6, 67.6, 78.1 | 485, 93, 232 |

The CPU is unchanged. The p99 follows the host's delay, but at a similar delay it is 5 to 7 ms higher. That is not traced, and these runs cannot separate it from noise.
