# Event loops that share a thread

**Problem.** Each loop woke up, wrote the WAL and sent packets at its own pace, whatever its load. Nine brokers with nine loops each took 10.3 cores on `small`,
where one loop per broker had taken 5.4. Fewer loops would have cost capacity.

**The limit** for this change is the cost of one loop: a thread can be shared only while all work fits one core. So it can halve an idle broker's CPU time, but
saves at most a fifth at full size, where the loops need 0.7 cores without any hand-off.

## Design

A loop stays the owner of its state, but any thread can run its next iteration. A broker has two arrangements: one thread, and one per loop.
A shared iteration reads the peers, then the clients, runs the replicas, and then starts one WAL write. Completed writes wait for the next poll.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What moves? | The whole Netty loop, with its epoll descriptor, queue and timers. `inEventLoop` holds only while that loop runs, so assertions stay as strict. | Moving sockets costs two system calls each, just when a burst begins. `ManualIoEventLoop` cannot change its thread. |
| How does one thread wait for all sockets? | A guest's epoll descriptor is registered with the host's. That needs reflection on one Netty field; without it, loops keep their threads. | Polling every millisecond costs an idle broker 1,000 wake-ups a second. |
| When do loops separate? | When iterations have used 40 ms of CPU time beyond 2 ms each, less idle time | Utilization: a thread that batches is nearly always busy. Elapsed time: see below. |
| When do they merge? | On trial, below 1.3 cores in 500 ms, after a backoff of 1 to 8 s | Predicting the shared cost needs the price of a wake-up, which depends on the machine. |

Netty's allocator and recycler compare the current thread with a buffer's owner, so a buffer may be released after its loop has moved.

**Cost:** a long task now delays the other loops of its thread, as with one loop. A burst waits for about 40 ms of backlog before it gets more cores.
A client loop's long requests can now count as pauses of the core loop. One broker was judged slow under large gzip requests, on an overloaded machine; six more runs did not repeat that.

## Counts

One broker per region with 4,400 JSON messages/s and four processors each, as at full size; tmpfs; one run each on a shared machine.

| Per broker | Separate threads | One thread |
| --- | --- | --- |
| The loops' context switches per second (per message) | 4,900 (1.1) | 640 (0.15) |
| WAL writes per second (per message) | 1,560 (0.35) | 850 (0.19) |
| The loops' cores | 0.87 | 0.71 |
| Their wait for a core | 0.22 | 0.01 |

Packets and other system calls were not counted.

## Timings

An idle 32-core machine ran `small` on 20 cores, and two clusters as above on 6 cores each, all at once; tmpfs, 12 s measured after 42 s. Three alternating runs, all checked. Six cores
did not suffice for those clusters, so their latency is that of a starved machine. 

| | `1b6b94df` | Shared | Shared, with a longer poll interval |
| --- | --- | --- | --- |
| `small`: server cores | 10.22, 10.48, 10.27 | | 5.87, 5.76, 5.52 |
| Its p50 and p99, ms | 47 to 49; 64 to 69 | | 44 to 46; 58 to 59 |
| Four processors: server cores | 3.66 to 3.82 (six runs) | 3.40, 3.35, 3.31 | 3.43, 3.52, 3.40 |
| Its p50 and p99, ms | 61 to 71; 108 to 179 | 53 to 59; 93 to 120 | 55 to 62; 108 to 136 |

`harness/capacity.py` on `de529445`, which had the two reverted changes below, with 8 cores per broker, tmpfs and steps of only 6 s; three alternating runs, all checked. The other build never shares. Its first run lost up to 3.8 cores to
the host and collapsed (p99 8.6 s), and is left out.

| Messages/s | µs per message: never shared | Shared | p99, ms: never shared | Shared |
| --- | --- | --- | --- | --- |
| 20,000 | 314, 295 | 301, 250, 278 | 64, 59 | 79, 68, 84 |
| 70,000 | 169, 161 | 177, 166, 173 | 122, 73 | 85, 87, 88 |
| 133,000, first step | 123, 125 | 122, 126, 123 | 146, 121 | 231, 350, 180 |
| 133,000, second step | 112, 108 | 114, 114, 114 | 248, 124 | 161, 159, 125 |

The rate holds. **The p99 is higher at 20,000/s, and just after the step to 133,000/s,** and the last step took 2 to 6 µs more. The likely cause, a thread that is shared until it is 40 ms behind, was not
checked. The gain at 20,000/s overlaps the noise, so the middle arrangement's own gain is unproven. The quick merge was not timed alone.

The released code (`6eb3f70e`) against 0.3.0, with `small` alone on an idle machine; three alternating runs, all changes together: 4.78, 4.59 and 4.55 server cores against 10.94, 11.02 and 11.01.
Its p99 was 53.9 to 54.1 ms against 53.0 to 56.7. Its capacity was not timed.

## Failures and wrong guesses

- **Elapsed time as the load.** Nine brokers on eight cores never merged, because waiting for a core counted as work. The policy reads CPU time.
- **A longer interval for a busy thread** (`5c90dcd6`, reverted): it paused for as long as it had worked, up to 2 ms. A single run saved 7%, but the series above shows no gain and 2 ms more.
  A fixed interval of 2 ms saved 10% at `small`'s load per broker, for 2.5 ms, in one run.
- **A middle arrangement** (`2a3a9637`, reverted): one thread for the client loops and one for the replica loops. It gained nothing beyond the noise, and the p99 rose.
- **Merging without a backoff** (`38069f8d`, reverted). In the full-size run of `5c90dcd6`, brokers shared their thread only 3 to 17% of the time. The likely cause is the catch-up after a host had taken a core: the separate loops
  needed only 0.9 cores. On the 17 brokers with both states before the fault, the loops took 0.66 instead of 0.79 cores while shared, and waited for 0.12 instead of 0.50, but the hosts also took less then.
  So a load below 1.04 cores merged after 250 ms. With pauses of 200 ms on one machine, the client and replica threads then took 0.007 instead of 0.125 cores, at the same total; one run each.
  But a shared thread may be 40 ms behind, and a probe is late from 30 ms. In the [next full-size run](where-the-time-goes.md), up to 26 brokers in 15 s of the rolling restart judged themselves degraded, most
  for late responses, against at most 4 before. Their threads' CPU times suggest that they had used both arrangements in the preceding 5 s. Their clients moved, which loaded the others.
  The run after the revert still had up to 15, so this was at most a part of the cause.
- **"Hand-offs are 21 ms of a commit."** With free cores, removing all of them between loops lowered the median write by 2 ms. It stayed at 38, 48 and 48 ms in the three regions, probably because
  many writes have a leader in the farther region, and clients linger.

## What stands in the way

The shared thread's profile is flat, and mostly per message. At full size, a broker's samples were 15% link compression, 8% compression at rest, 7% the collector, 6% the WAL thread and 4% the compiler. A link window of 64
instead of 512 KiB lowered link compression from 16.6 to 14.0% of one local profile, for 1% more WAN bytes; it was not adopted. On `small`, wake-ups and parking are still about 10%.

## Tests

`SharedThreadTest` moves loops at random under messages, timers and socket traffic. Two clusters whose loops moved about every eighth iteration, with assertions, passed the checker and the comparison of replicas
through a kill, a pause and an isolation. The simulator has no threads, and does not model the sharing.
