# Response memory

**Problem.** `kafka.response_buffer_bytes` only shrank responses, to 64 KiB *or one batch*, so the bound
was connections × batch size. Four more holes turned up in the code:

- A read reserved its limit, but returns its first batch whatever that weighs. One session with 16
  partitions and a 1 KB limit held 16 MB.
- Records that had been read for a client that never returned stayed until the 10 min idle timeout.
- Records were charged only when the channel's thread encoded them, which lags with `network_threads`.
- Any *request* counted as progress, so a client that kept sending never reached `stall_timeout_ms`.
  Nor did one with less than 64 KiB unsent.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
| --- | --- |
| One FIFO queue for the budget | Slow readers hold all of it for up to 30 s each, and a healthy consumer waits behind 1,800 of them. |
| Close the oldest reader whenever the budget is full | With more slow readers than slots, none ever finishes a response. |
| Stream from disk as the socket drains | The response's size is sent first, so retention and compaction would have to wait for the slowest client. |
| **Zones** | Chosen |

`FetchMemory` lets sessions read at once up to half of the budget. Above that they queue. Clients that
took over 1 s to return for their last records share one half, and the others may fill three quarters.
A response of up to 64 KiB from the tail cache needs no allowance: the socket buffer takes it, so it
holds no memory. The listener closes connections only at the limit, which Fetch alone does not reach.

## Result

A local cluster with `-Xmx768m`, socket send buffers of 256 KiB and batches of 700 KB. 1,700 connections
read 200 KB/s each, 100 read nothing, and two healthy consumers fetch five times a second. One run of
50 s each, on a busy machine.

| | 6a85a4c | Zones |
| --- | --- | --- |
| Peak response memory, limit 134 MB | 620 MB, then `OutOfMemoryError` | 69 MB |
| Slow readers disconnected | 82 | 0 |
| Slow readers that completed a response | 596 | 1,005 |
| Consumer at the end of its log | 10 fetches | 201 fetches, longest 29 ms |
| Consumer that replays from disk | 12 fetches | 234 fetches, longest 183 ms |

The cost: a new connection is in the slow class until its first records, so under this load a new
consumer of history waits for its turn behind the other new ones.

**A mistake on the way.** The first version still started disk reads without an allowance, and the test
with 60 stalled consumers reached 36 MB of 34.
