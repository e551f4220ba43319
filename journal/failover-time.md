# The time of a failover

## Problem

On `dense` the survivors of a region loss waited 0.82 to 0.91 s, and sometimes 1.29 s. The floor was
the 500 ms timeout plus eight one-way delays, 660 ms. With 100,000 partitions they waited for seconds.

## Changes

| Change | Gain |
| --- | --- |
| **Detect a region, not three brokers.** If all sessions with a region, at least three of them fast, are silent for 250 ms while a third region is not, they end. That needs six lost heartbeats, or three paused machines. | Detection after about 240 to 280 ms instead of 450 to 530 |
| **Elect on demand.** A group with a waiting request elects at once; a paced sweep reaches the rest. | With the row above, 100,000 partitions on one 8-core machine: 8.6 to 2.0 s, one run each |
| A slower sweep, and no early relay attempt when the third region misses a region too. The TLS handshakes had taken as much CPU as the elections. | Together: 2.0 s to 0.97 and 0.93 s; 1.7 and 1.6 s at the return |
| A loser's pre-vote request counts as its grant | One one-way delay, shown by `ElectionTest` |
| The first redial after a confirmed outage waits 700 ms | Not measured alone |

Not built: a shorter timeout for every session, which one paused process would exceed, and sending held
batches along with the vote, which saves at most 20 ms.

## What failed

- **The detector never fired** once the copyset width became 1, because a broker had one fast session per
  region. The three monitored brokers now have fast sessions too.
- **Waits stayed at 0.91 to 0.93 s** in three of four runs. We blamed the JIT compiler. A sweep that starts
  slowly gave 920 ms, compiler threads at nice 10 gave 620 ms, and also disabling uncommon traps gave
  1,174 ms, one run each. None was kept. In that last run no broker was short of CPU, and only the region
  that had detected the failure *first* waited. Its pre-votes had been held by the other survivor, whose
  replicas then waited for the sweep. Such replicas are now told at once. In 12 simulated seeds with a 500 ms
  timeout, that lowered the worst wait from 1,039 to 902 ms.
- **Client machines with 5 cores were saturated**: waits of 1.3 and 7.4 s, and deliveries 13 and 15 s late.

## Deliveries 26 to 51 s late

The data of those runs is gone, so this is a candidate, not a proof. Kafka's coordinator holds a rebalance
for every member id that it has issued. If the response with the id is lost and the gateway resends the
join, the first id is never used. A test with one connection reset stopped a whole group for 45.0 s. Unused
ids now expire after 3 s, and a slow consumer that returns with one joins directly.

Separate shards also counted redeliveries as first deliveries, which added up to 5 s.

## Overload

Under `bulk` all disks slow down, and the first node to notice would hand its leaders to the others. It now
waits 1 s for their reports. With the gateway's Produce window alone, two shortened runs had 8 and 0 new
leaders. With both, three runs had none. Those three were not verified: writes failed after 7.4 million
messages, probably on a full disk.

## Packet loss

For 10 minutes of `dense`, nftables dropped 229,247 of 22,876,100 packets between regions, at an MSS of
1,460. No session ended, no leader changed, no send failed, and the longest wait was 347 ms. The build was
just before `c0a5067`, with compiler threads at nice 10. Our script ended the read-back early.

Two later runs of 10 minutes through `harness/wan.c` (the kernel had no netem), at 1,200 messages/s on five
cores, were read back completely: 38,139 of 3,756,042 and 38,341 of 3,773,780 packets dropped, no ended
session and no election. The harness's first counter read timed out on the busy cores, so the counts come
from `--record-metrics`. The second run's last leader changes were 5 s after the topics were created, before the load.

## Series on separate machines

Unmodified `dense` on `c0a5067`, three runs per row, each row with idempotence on and off. Separate machines: 3 cores per broker, 8 per client machine, peer TLS. No survivor's send failed.

| Fault | Survivors' longest wait in the outage, ms | At the return, ms | Longest delivery delay | Checker |
| --- | --- | --- | --- | --- |
| `a` cut off | 668, 724, 767 | 315, 244, 219 | 8.1 s | 2 passed. 1 failed: 3 of `a`'s messages reordered without idempotence |
| `b` cut off | 536, 688, 779 | 179, 765, 289 | 8.6 s | 2 passed. 1 failed: 2 acknowledgements while isolated, and a third not read back |
| `c` cut off | 512, 616, 636 | 208, 248, 204 | 6.9 s | 1 passed. 1 incomplete: a third not read back. 1 failed: 74 acknowledgements while isolated |
| `a` killed | 669, 655, 728 | 285, 297, 313 | 7.5 s | 3 passed |
| `b` killed | 644, 839, 857 | 264, 549, 399 | 7.5 s | 2 passed. 1 failed: 36,866 of `b`'s messages reordered without idempotence |
| `c` killed | 474, 816, 739 | 434, 313, 307 | 6.5 s | 3 passed |

- Nothing that was read back was lost, and no survivor's message was duplicated or reordered.
- The five kills without idempotence had 108 to 190 excused duplicates and 4 to 178 excused reorderings from the killed region.
- Delivery delays are first deliveries. With redeliveries after the rebalance they reach 12.3 s.
- The acknowledgements while isolated are of messages sent at most 0.2 s after the cut, by the client's clock. An offset of about 0.1 s between the machines' clocks would explain them; that is not proven.
- Our script's time limit ended the two unfinished read-backs.

In the failed kill, one broker served 7.8 s after the first. The reordering looks like a change of gateway,
which the 10 s wait should have prevented; `retries-without-idempotence.md` follows it up. An earlier kill failed by one message that
was sent just after the fault's recorded end; the script now records when the process has exited. One earlier cut was stopped before its report.

## The matrix on one machine

A run takes four minutes, so we first tried two clusters side by side on 32 cores (`fee26c9`, idempotence
off). Both passed the checker with all 2.7 million messages read back, but the machine was 80% busy and the
waits missed their targets:

| Fault | Wait in the outage | At the return | First delivery | Generator's longest lag |
| --- | --- | --- | --- | --- |
| `b` killed | 1,196 ms | 1,991 ms | 26.4 s | 1,616 ms |
| `a` cut off | 1,163 ms | 541 ms | 24.0 s | 464 ms |

The late deliveries were not the servers'. In four thread dumps of a rebalance, 220 to 290 of the 450
consumers were blocked on the static lock of Kafka's `JmxReporter`, which registers an MBean again for
every metric of every partition. Without that reporter, the longest delay of a cut on five saturated cores
fell from 53.9 to 11.6 s, one run each. This may also explain the deliveries that were 26 to 51 s late.

Then 12 runs in turn on `2f7023e`, one for each fault, region and idempotence setting; 36 did not fit the
time. `docs/performance.md` has the table. All passed the checker, with waits of 465 to 680 ms in the outage
and first deliveries within 6.6 s. Seven waited 1.3 to 2.3 s at the return, each time in one 5 s interval in
which the generator's own lag was 0.6 to 1.8 s. The three cuts with idempotence had the longest waits and
used 9.5 to 10.1 client cores, against 7.8 to 8.1 without. So we suspect that the returning region's
clients starve the others in their shared JVM. We did not profile it. The next step is the same series with
each region's clients in their own process and on their own cores.
