# The start of a broker, and its cold JVM

## Problem

At full size, a returned broker was healthy after 18 s, and a rolling restart took 525 s, in which writes waited 11 s.
The gate restarts 90 brokers in 18 waves, so a target of 300 s leaves 16 s for one broker's drain, stop, start, catch-up and ramp.
Two bugs were part of it: [a skipped ramp](bugs/degraded-broker-skips-client-ramp.md) and [reads from a starting replica](bugs/substitute-reads-from-starting-replica.md).

## One restart, by phase

The first five brokers of the full-size run of `5c90dcd6`, from their logs; later ones mostly took 1 to 3 s more to catch up. It lacked the shorter ramp and the discarding of pauses.

| Phase | Limit | Seconds | What takes the time |
| --- | --- | --- | --- |
| Drain, until the sessions end | 1.1: `client_drain_ms`, and two probes | 2.3 to 2.5 | 250 ms between the gate's probes and between the polls of `permit acquire`; that command's exit; the last check, once for it and once for the process |
| Last checkpoint | 0.1: one second's records | 0.4 to 0.6 | Not profiled |
| Exit, new JVM, first log line | 0.1: an empty JVM | 0.9 to 1.3 | The command line's model and the configuration, interpreted |
| Recovery and services | 0.1: reading the checkpoint | 1.0 to 1.4 | On one machine: 0.44 s for the TLS context, 0.23 s for the storage, and 0.5 s for the services |
| Sessions and catch-up | 0.5: 5 s of missed entries, at 140 MB/s | 1.8 to 2.7 | Handshakes and replication in cold code |
| Ramp | 0.5: one refresh of the clients' metadata | 6.9 to 7.3, once 12.1 | Six steps of 1 s, **now 0.5 s** |
| Until the next drain | 0.1 | About 0.5 | The gate's round and probes |
| All | 2.5 | 15 to 16, once 19 | |

## The 16 s before the first log line

ZGC allocates every page of its initial heap before `main`. These virtual machines return free memory to their host, so a page's first use costs 2.5 ms per MB here, and 5 ms on the full-size machines.
`java -XX:+UseZGC -Xmx3g -version` on a machine with 128 GiB:

| Options | Seconds, nearly all in the kernel |
| --- | --- |
| The harness's: `-Xms3g -XX:+AlwaysPreTouch` | 5.1, 3.6 |
| `-Xms3g` | 4.9, 4.9 |
| None, so 1/64 of the memory | 4.9 |
| `-Xms64m` | 0.08 |

We had blamed only the harness, but `run broker`, and so systemd and the chart, had the third row. It now starts with 32 MiB, and the harness sets only `-Xmx`.
Supervised nodes use G1, which allocates a page at its first use, and were not affected.

The 16 s had a second effect, by reading. Leaders keep a drained peer's entries for 12 s, so every planned restart ended in snapshots and gaps.

**Cost.** The heap now grows under load, on the threads that allocate. With a pre-touched 640 MiB the longest write was 530 to 830 ms instead of 690 to 930, and the start 1.3 s longer (the rig below, three restarts each).
A thread that grows the heap during the start needed 0.8 to 2.7 s; other work spoilt that comparison, so it is untested. Above 100,000 messages/s the heap must grow by gigabytes, and `-Xms` may be worth its start.

## Cold code

**The rig.** One broker with 500 replicas on two cores restarts every 22 to 26 s, under 6,000 messages/s of `full-outage`'s clients. Its three peers and the clients have five other cores.
Other work shared the machine, so these are local figures; one restart each, unless there are several.

| Variant | Serves after, s | Longest write, ms | Compiler in 20 s, CPU s |
| --- | --- | --- | --- |
| No class data archive, as a release had | 4.7 | 774 | 9.0 |
| **Class data archive** | 3.7, 4.4, 4.9 | 622, 589, 462 | 10.2, 10.5, 10.3 |
| Ahead-of-time cache, ZGC | 4.2 | 389 | 9.3 |
| Ahead-of-time cache with profiles, G1 | 2.9 | 485 | 8.2 |
| The same JVM opens the broker again, which bounds every warm-up | 0.9 | 442 | 3.2 |
| Only the first compiler, whose loops then take 50% more CPU | 2.3 | 382 | 2.1 |
| Compiler threads at a lower priority | 3.0 | 342 | 8.3 |

- **JDK 25's cache has no profiles with ZGC.** They need linked classes, which need archived heap objects, which ZGC cannot load. Trained on the rig's broker, the cache had 0 `MethodTrainingData` for ZGC and 11,881 for G1, and ZGC refused G1's.
  G1 pauses a broker for 20 ms every second, which is too much for 1.5 s per restart. JDK 26 is to support every collector (JEP 516); it was not tried.
- **A warm-up was not built.** Even a JVM that has just served the real load had a longest write of 442 ms, because a redirected client backs off and refreshes its metadata; a drain alone gives 250 to 380 ms.
  So a perfect warm-up gains about 0.1 s of waiting, and its 7 s of compilation would lengthen every restart. The ramp compiles the same code with real requests.
- **The lower priority was a wrong guess.** With a third of both cores taken by another process, like the tunnel at full size, it served after 5.4 to 6.6 s against 5.1 to 6.0, with equal waits. So did `-XX:Tier3DelayOn=1`.
- **Snapshots are cheap.** After a kill and 8 s, installing 500 took 0.2 s of the cold loop. The broker served 3.7 s after its start instead of 1.2, once it had filled its gaps. The 12 s for 2,000 were measured on one saturated core; we did not repeat that.
  Sampling each log for compression takes another second of a background thread then.

So the class data archive stays, and users now get it: `--create-class-archives` trains it for an unpacked release, and the image's build runs that. A release cannot ship it, because it is valid for one JDK build.
The JVM also ignores it if the jars' order differs, and a wildcard yields the directory's order, which differs between file systems. A broker's class path is therefore sorted. No image was built here.

## Verdicts on the start itself

In 7 of 13 restarts on the busy cores, the broker judged its own process slow within 1.1 s of opening its replicas. In another run, and at full size, some became degraded. A verdict lasts for 5 s more, holds the ramp if it is `degraded`, and doubles the next one.
The broker now discards these pauses when its catch-up check passes, which shows that they have ended. `StartupPauseTest` checks that, and that new pauses count. The gain was not timed alone.

## The ramp

At full size, a ramping broker's mean Produce latency was 42 to 148 ms, and that of a warm substitute 59 to 122 ms. Its compiler took 0.9 to 1.4 cores, but it had as much idle time as the substitute.
One of the five had 400 to 550 ms for 3 s when the next wave began, with 1.8 cores idle; that was not traced. So the steps were longer than needed, and the default is now 4 s instead of 8. Each step still waits for a prompt ReadIndex.
The cost: the next wave makes it a substitute 3 s earlier, and it may postpone its shares for 24 s instead of 48.

## Before and after

The rig on an idle machine, with six cores for the peers and clients: `232748aa` against the same with only these changes, alternately, three runs each. Every run's checker passed.
The changes were timed together; each row names the one that acts in its phase.

| Figure | Change | Before | After |
| --- | --- | --- | --- |
| First log line, s; with the harness's former options 4.9, 3.3, 3.5 | Small heap | 2.0, 1.6, 1.7 | 0.9, 1.0, 0.9 |
| Replicas are open, s; both with the small heap | Class data archive | 4.2, 4.0, 4.1 | 2.4, 2.6, 2.4 |
| From serving to the permit's release, s | Shorter ramp | 3.5, 3.4, 3.6 | 2.5, 2.4, 2.5 |
| Longest delivery at the return, ms | Read routing | 1,613, 1,286, 1,236 | 761, 684, 782 |
| The same after a kill, with 2,000 replicas | Read routing | 5,636, 3,964, 4,112 | 557, 602, 708 |
| From the drain to the release, s | All | 14.0, 11.4, 12.1 | 9.8, 9.7, 9.5 |
| Longest write at the return, ms | All | 1,204, 565, 516 | 749, 679, 720 |

The longest write did not improve, and may have become 150 ms longer. It was 640 to 740 ms with a pre-touched heap too.

## At full size

The run of `5c90dcd6` had the 8 s ramp, and hosts that took up to 57% of a broker's cores. A returned broker was healthy after 5.0 s (90%: 8.6; last: 13), against 18. **The rolling restart missed its targets.**

- **Duration.** 87 of 93 nodes restarted in 450 s, of which 55 waited for backfill. Region `a` took 112 s, and `b` 102 s for all but two brokers. Those two had lost 2.3 and 1.9 of their 4 cores to their hosts,
  and held their permits for up to 90 s more: the whole catch-up timeout, and one the whole postponement. The shorter ramp should save 20 s per region, and 24 s at such a broker.
- **Waits.** Writes waited up to 28 s. Of 9,211 sampled light sends over 3 s, 89% were in 5 of the 30 cells, each of which had a broker that lost 0.9 to 2.3 cores. They also waited when no broker of their cell or region was restarting.
  The others include one slow client machine. So this run does not show whether a restart on sound machines stays under 1 s; the calmest 10 s of `a`'s restart still had a wait of 2.0 s.

## What stands in the way

- Half of the remaining restart is interpreted start-up code and polling, in pieces of 0.2 to 0.5 s. Loading the TLS context beside the storage's recovery would save at most 0.2 s.
- The first drain that a substitute sees is its slowest: 1.0 and 3.0 s against 0.3 to 0.4 on the rig, whose peers were short of CPU. At full size, a broker's compiler rose from 0.3 to 0.8 cores when the next wave began. Code that has never forwarded is probably deoptimized then.
- When a whole region returns, there is no ramp. At full size, a third of its brokers were judged degraded for late responses about 20 s after the start, when the 10 s in which a returning peer is excused had passed.
