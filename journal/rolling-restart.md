# Restarting 90 brokers

## Problem

At full size, 93 nodes asked for a permit at once. A one-core controller's loop was stuck for over 5 s,
and 30 permits were granted in 335 s (`full-size-runs.md`). The first remedy had lengthened the pause
between permit rounds. That was a wrong guess: the rounds were the smaller part of the CPU time, and
CPU time was not what limited the grants.

## Causes

We repeated it with 90 broker processes and 15,000 partitions on one busy machine, with each controller
on one core. The log showed permits 1, 2 and 3 running **one at a time**, in regions c, a and b. The
5 s stall did not recur, perhaps because the commands started over many seconds. The leader's loop
was profiled for 30 s, in which only the first requests arrived:

| Share of the loop's 6.4 s | Cause | Change |
| --- | --- | --- |
| None | A request had to yield to any older one of another region. Interleaved requests therefore never ran together. `rolling-restart` orders its permits by region, which hid this from the simulation. | A region executes every request that existed when its first permit started. Only later ones yield. |
| 36% | Each command chose its controller by asking all three for the status, and again after every error: 279 passes over all partitions. A status that timed out was computed once more locally. | Commands use `GET /v1/leader`. Concurrent status requests share one computation, followed by a pause. |
| 16% | The rebalancer's tree lookups per partition and replica | Hash maps |
| 12% | Every round indexed all groups by node, then visited each waiting permit's groups | The index is rebuilt only when a placement changes. A queued permit checks its peers. |
| 5% | One probe covered all selected permits, so one task could decide on 5,000 groups | One probe per permit, and none until a restarted node reports that it serves |

Brokers also rescanned all their groups after each permit change; now only after a placement change.
These changes were measured together, not one by one. The shares are the only evidence for each.

## Headroom and the returning broker

- With 34% of a region stopped, the others carry 50% more clients, and forward all their reads. 17%
  makes that 20%, and needs 18 waves, which leaves 33 s for each. Other values were not measured.
- A restarted broker took all its clients when it knew its leaders, while it was still installing
  snapshots and its request path was interpreted. It now waits for a prompt ReadIndex and for its gaps,
  then takes an eighth of its groups at a time. The permit is held until the end.
- The first version looked for gaps before the ReadIndex. Its test found it serving with six gaps: the
  read had waited for the very snapshots that created them.
- A fixed ramp would add 8 s to every restart of an idle cluster, so the steps follow the write rate.
- Preferring brokers that share no peer was written and dropped before any commit: the copyset width
  became 1, so no two brokers of a region share one.

## Runs

All use `harness/restarts.py` on 32 cores. "Before" is `d39d9ad`.

| Scenario | Commit | Machine busy | Restarts | Longest ack wait, delivery delay | Slowest `/healthz` |
| --- | --- | --- | --- | --- | --- |
| 93 requests; 3 topics of 5,000 partitions | Before | 72% | Permit 11 after 100 s | 20.4 s, 20.4 s | Not recorded |
| The same | `076ec6b` | 85% | 93 in 210 s | **6.3 s**, 9.5 s | 200 ms |
| 93 requests; 150 topics of 100 | `c0a5067` | Its host was short of CPU | Nearly all | **No report**: ended by our limit after 520 s | |
| The same without peer TLS | `c0a5067` | 60% | 93 in 117 s | 707 ms, 795 ms | 85 ms |
| With peer TLS again | `faab3e4` | 78%; 1,267 s of waiting for the host's CPUs | 91 within the 240 s timeout | **70 s**, 71 s | 433 ms |
| The same | `faab3e4` | 73%; 10 s of waiting | 93 in 189 s | **5.9 s**, 2.1 s | 218 ms |
| Three supervisors, `small` | `076ec6b` | 46%, 52% | 12 in 75 and 80 s | 421 and 615 ms; 824 and 812 ms | 15, 51 ms |

Each drain makes 25 brokers dial the two remote replicas, with five connections per session. A whole
restart opened about 10,800 sessions, which stayed open until one end restarted.

We first blamed the 6.3 s on the huge topics. The small ones gave 5.9 s, so peer TLS is what matters here.
In the worse run all regions stopped writing for over a minute and the controllers had no leader; it
recovered unaided and lost nothing. Our guess was that handshakes delayed heartbeats.

## Sessions that overload a restart

That guess was mostly wrong. In a profile of 36 brokers on 7 cores (async-profiler, 513 s of CPU in the
first 35 processes that exited), the heartbeat thread took 168 s, as much as the core loop. TLS handshakes took
about 33 s on all threads, of which certificate verification was 14 s. **Heartbeats were the load.**

60 brokers on 7 cores reproduced the stall, with waits of 40 s in two regions and 24 s in the third:

1. Sessions used for one drain kept fast heartbeats for 60 to 120 s, so a restart accumulated them.
2. The WAN emulator fell behind. It has one thread per link and, as one process among 70, no larger share of
   the CPUs. 350 sessions ended within 5 s as "region silent".
3. All were redialed, because the interest in them had not expired. Their handshakes queued on the same link,
   were abandoned after 3 s, and started over. In a second such run, 227 of 237 timeouts were between regions.

| Change | Reason |
| --- | --- |
| An on-demand session is fast only while it is used; the interest ends after 10 s | Steps 1 and 3 |
| A session ends when neither node has an interest | They stayed until one end restarted |
| `StandbySessions` keeps its slow sessions until the broker has its clients back | Otherwise they would now close when they are needed |
| Only senders of Raft messages are former peers | A start dialed, and waited for, every gateway that had ever forwarded to it: up to 60 instead of 2 |
| A connected attempt may take 15 s; another races it after 3 s | Step 3 |
| An unavailable node closes connections before TLS | A starting JVM did a handshake for each refusal, twice a second per peer |
| Certificates are verified on a thread of their own | They ran on the heartbeat thread and the core loop |
| The class data archive is trained with a producer and a consumer | The ramp's first step of 0.5 s took 1.0 to 1.1 s, presumably loading classes |

Not built: fewer substitutes per broker would give each more clients at full load. TLS resumption or a cache of
verified certificates could save at most the 6% of CPU that handshakes take. Counting data as a use of a session did not work,
because WAL positions are announced on every session.

The logs also showed only 14 ramps after about 36 restarts. `ClientRamp` compared all heartbeat flags of the other
brokers, and the new disk latency level had made them look unfit. It now masks the flags that it means.

90 brokers on an idle 32-core machine, with peer TLS, 150 s per run, alternating. The changes were measured together,
along with other work between the two commits; only the profile and the counts say what each one gave.

| Commit | Nodes restarted | Longest ack wait | Server cores | Log lines: relayed sessions, handshake timeouts |
| --- | --- | --- | --- | --- |
| `794e0a4` | 84, 85 and 88 of 93 when the time ended | 2,146, 1,900, 1,535 ms | 20.2 to 20.7 | 270 to 370, 198 to 411 |
| `edaa994` | 93 in 135, 128 and 131 s | **1,244**, 817, 863 ms | 17.9 to 18.4 | 8 to 20, 0 |

The number of sessions opened did not change (about 10,300 with the cluster's start). The two waits over 1 s in the worst run were
in the region that was restarting, in the first 21 s. The 93 `permit acquire` JVMs start then; we did not confirm that as the cause.

**The starved case is better but not cured.** 60 brokers on 7 cores, 3,000 partitions, 150 messages/s, one run each:

| Version | Nodes restarted | Longest ack wait in a, b, c |
| --- | --- | --- |
| `9e6881e` | 21 | 40, 24, 40 s |
| Without the longer handshake, the archive and the ramp's fix | 26 | 19, 7, 17 s |
| `14e0798`, with all | 9 had drained when we ended the run | 13, 8, 11 s |

Nothing was lost and no send failed. The last run proves little, because its `permit acquire` commands got almost no CPU
for 75 s. These brokers use 5 of the 7 cores, and the emulator still falls behind, which the nodes cannot
tell from a silent link. Not tried: giving the emulator cores of its own, and lengthening the timeouts of a node that
sees its own ticks run late. The second would slow down a failover under load.

## Other checks on real processes

Six brokers at 600 messages/s, on a machine that other work kept 69 to 91% busy.

| Check | Commit | Result |
| --- | --- | --- |
| 30 minutes of churn with permits, 7,500 partitions | `0bd2ba1` | 51 disruptions per region. `PASS` on 1,114,677 messages, no failed send, longest wait 2.0 s. |
| The same, 150 partitions, c ignores permits | `60da524` | 87, 88 and 193 disruptions. `PASS` on 1,091,132 messages, no failed send, longest wait 10.4 s. The churn began and ended 100 s after the load. |
| That again, aligned with the load | `2b75d00` | 87, 87 and 190 disruptions. `PASS` on 1,114,895 messages, no failed send, longest wait 9.2 s. |
| With permits again, 400 messages/s, sharing 7 cores with the next run | `edaa994` | 24, 23 and 23 disruptions. `PASS` on 742,959 messages, no failed send, longest wait 2.9 s. |
| c ignores permits, likewise | `edaa994` | 70, 71 and 179 disruptions. `PASS` on 744,174 messages, no failed send, longest wait 12.5 s. |
| Three supervisors, nine brokers, 1,000 messages/s, five shared cores, three runs | `ddf9f53` | No failed send; longest waits 981, **1,442** and 939 ms. The second restarted all 12 nodes; the others reached our 90 s timeout in region c. |
| The same with `small`, on nine cores of a machine that was 80% busy | `2c43a06` | No failed send; longest wait 1,083 ms; region a had not finished after 100 s. |
| The same on an idle 32-core machine, three runs | `b9050ce` | 12 nodes in 78, 75 and 76 s; `PASS`; longest waits 461, 520 and 783 ms. So the slow runs lacked CPU time. |
| SIGKILL of each region during a decommission, with the moves `COPYING`, and with 49 `SWAPPING` | `60da524` | `PASS` on 299,806 messages. No survivor waited over 1 s. All moves ended, without drift. |
| `broker restart` and a move, with a region cut off, its brokers paused, or two controllers down | The same run | Nothing stopped or moved; each named its cause. A wiped controller then rejoined. |
| `rolling-restart` with a 30 s cut; three idle brokers | `0bd2ba1` | Paused at 2 of 6 nodes, named the region, and finished unaided |
| Two regions' disks deleted, then `recover-from-single-copy` | The same run | All 1,000 messages were read, and 10 new ones |

Our first reading of the kills showed survivors waiting 14 to 17 s. The script's clock was 26 s off,
because it took the first progress row of the window for its start. The timelines show waits over 1 s
only in the region that was down.

## Waits of 5 to 21 s at full size

The fifth and sixth [full-size runs](full-size-runs.md) had these waits in the restarting region, while the brokers reported Produce latencies of 50 to 480 ms. The sixth (`2589f25c`) recorded a sample of slow sends: 2,557 over 3 s in 108 s, on 1,133 partitions of all topics, 82% of them by light producers, which are 75% of all.

**Wrong guesses.**

| Guess | Finding |
| --- | --- |
| Substitutes are slow, or clients loop between gateways | The longest waits began when brokers took their clients back, not at the drain. |
| Five requests of one 16 KB batch per partition limit a hot producer | True on an overloaded machine with 12 brokers on 4 cores: requests took 1 to 4 s, and a hot partition fell 55 s behind. But most slow sends at full size were on cold topics. |
| Netty accepts 16 connections per pass | That is its configured maximum. The observed rate would have needed passes of 350 ms, longer than that broker's writes took. |

**First cause: one connection per pass.** Broker 78 served from second 191.5, and had all its shares at 198.4. Yet its connections grew steadily, by 30 to 65 a second, until second 207, and the slow sends of that episode ended by then. A connection in the kernel's queue appears in no metric of the broker. With Netty 4.2.21's epoll transport, a server channel reads once per event unless its allocator has `respectMaybeMoreData(false)`: 40 waiting connections took 40 passes, also with a maximum of 4,096, and one pass with that option. The core loop of a cold broker was running or runnable for 97% of the time, so a pass took 15 to 30 ms. A substitute's new clients at a drain pass the same queue. The listener now accepts 128 per pass; `ListenerTest` fails without that.

The peer listener still accepts one per pass. Its loop also sends heartbeats, and a burst of TLS handshakes would delay them.

**Second cause: a ramp without feedback.** During the ramp, the compiler used 1.0 to 1.3 of the machine's 4 cores, and each loop waited for a core longer than it ran. Broker 80 also lost 2 cores to its host. It failed its catch-up check for 15 s, then took a share every second, and its requests queued for 1.5 to 2 s on average. Each step now repeats that check's ReadIndex, and waits while it takes over 300 ms.

| Option | Finding |
| --- | --- |
| A longer fixed ramp | It would lengthen every restart, and not help a broker that stays slow. |
| Postpone without a limit | The broker holds its permit, so one slow machine would stop all restarts. |
| Postpone for at most 40 steps | Chosen. A step follows the write rate, so the limit is 40 s under full load and nothing when idle. The compiler of broker 78 was busy for about 20 s. |
| Give shares back | Not built. Each change costs the clients a refresh and a backoff. |

`ClientRampTest` checks this in the simulator. Neither change has been measured at full size by itself. Waits of 3 to 5 s also began with the drain of four brokers within 2 s; the accept queues of their substitutes may explain them, but that was not shown.

**Third cause: brokers that disagree.** The seventh run had neither change, and logged each slow send's retries. Of 2,933 sampled sends of light producers over 3 s, 401 had been refused with `NOT_LEADER_OR_FOLLOWER` five times or more, up to 32 times in 5 s. In one episode, 19 of the region's brokers judged broker 84 degraded, for up to 5 s, and the others did not. A client's Metadata then named a substitute, which saw no reason to be one. A light client always asks the same broker; a Java client varies it. A substitute now refuses an idempotent Java producer's partition for 0.5 s, forwards it for 2 s, and repeats that. A broker that drains or is degraded itself still refuses always. librdkafka is unchanged, because its first batch and its retries without idempotence have their own rules.

Another 234 of those sends last failed with a closed connection, mostly several times, at restarted brokers. By reading, a loop that stalls for 650 ms closes the older connections, whose clients then queued to be accepted again. That was not confirmed, and only the first two changes address it.
