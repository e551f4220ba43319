# Injecting degraded machines

**Problem.** Workloads could kill, pause and cut, but the long waits came from slow and silent machines, which no
workload could express. The injection had to work both in network namespaces and on separate machines.

| Fault | Chosen | Rejected |
| --- | --- | --- |
| CPU | A quota per 100 ms, enforced with SIGSTOP from the process's CPU clock | A cgroup: two API versions, and it takes the process out of its scheduler's group. Busy loops: no defined severity. |
| Slow disk | An `LD_PRELOAD` library that reads its delay from a mapped file | `strace` injection, which also slows every other system call. `dm-delay` was not in the kernel. |
| Full disk | `fallocate` on a real ext4 | Faked `ENOSPC` and `statvfs` |
| Packet loss of one broker | nftables where packets arrive, and an address of its own | Dropping at the sender, whose TCP stack then sees an error instead of a loss |
| Round trip, separate machines | A TUN device that returns packets late | netem was not in the kernel. |
| librdkafka | The foreign function API, behind the same producer and member interfaces | A Python driver, which would have needed a second checker |

One run on twelve machines applied `rtt`, `isolate`, `silence-broker`, `slow-disk`, `throttle-broker` and
`kill-broker` in turn, and each showed in its own seconds of the timeline.

**Wrong guess.** Four of the first six runs ended without a report. The load processes pre-touched 5% of the memory
each, and first touches are so slow on a new virtual machine that they missed the warm-up. A 12 GiB broker heap took a
minute. The harness now has `--load-heap`.

The first runs, on code that was still that of 0.1.0, with 10 s faults on `hot` at 900 or 1,500 messages/s:

| Fault | Other regions | Affected region |
| --- | --- | --- |
| 8% of the CPU | 0.6 s | 10.5 s |
| 18% packet loss | 1.6 s | 2.4 s |
| Silent | 0.7 s | 16.5 s |
| Full disk | 0.2 s | 10.0 s |
| A region's round trips at 961 ms | 10.8 s | 11.1 s |
