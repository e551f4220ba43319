# Consumers that were behind without a fault

**Problem.** In every full-size run, a few default Java consumers were 20 to 55 s behind before any
fault, some on machines with idle cores. It never happened at a tenth of the size.

**What differs at full size.** The load per broker is the same, but the busiest *partition* is not. With
both Zipf distributions it takes about 2,300 messages/s (2.5 MB/s) in `full`, and 500 in `tenth`. Four
groups read it, and the last run had five affected machines. A partition is fetched on one connection.

**The limit.** The Java consumer sets `SO_RCVBUF` to 64 KiB, which turns off the kernel's tuning. Separate
virtual machines with a tunnelled network; a plain TCP client with that buffer (three runs), and a default
consumer of 3,000 messages/s that starts 36 s behind (one run):

| Round trip to the broker | Plain TCP, MiB/s | Consumer's rate, as a multiple of its partitions' |
| --- | --- | --- |
| About 2 ms | 48 to 55 | 12 |
| 8 ms | 7.0 to 7.5 | 2 |
| 25 ms | 3.5 | 1.2 |

So the broker fills the client's window, and a consumer of the busiest partition falls behind for good
at a round trip of about 35 ms. An earlier full-size run measured pings of 53 ms on an affected machine.

**Reproduction.** On one machine, 2,500 messages/s per member through a 40 ms round trip, one run each:

| `receive.buffer.bytes` | Longest delivery, without a fault | Catch-up rate |
| --- | --- | --- |
| 65,536 (default) | 21 s, growing until the load ended | 0.9 |
| -1 | 0.18 s | 8 |

This was not confirmed in a full-size run. There, `ss -ti` on the busiest partition's gateway should show
its consumers' connections with such a round trip and a `snd_wnd` under 128 KiB.

## Wrong guesses

- **Leaving the tail cache.** The consumer above read from disk at 12 times its rate. With 333 partitions
  and 1,100 messages/s, one read a backlog of 60 s in about a second.
- **The test network's MTU of 60,000,** which leaves a window of one or two segments. Clamping the
  segment size to 8,960 or 1,448 gained nothing at 2 and 8 ms, and lost 14 and 23% at 25 ms.

**Decision.** No server change: a sender cannot exceed the receiver's window, and the protocol cannot
spread a partition over connections. `docs/clients.md` names the setting.
