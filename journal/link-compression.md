# Compression of peer links

**Problem.** Every message crosses the WAN twice, and default producers send one uncompressed record per batch. A payload byte cost 2.37 WAN bytes.

## Options

40,000 values of 1,000 bytes from `FreightEvents`, 50 topics in random order, zstd level 1, without batch headers. Ratios are exact. Thread CPU times are from one run
on an overloaded machine, and only rank the options. Only the first two were built into the broker.

| Option | Ratio | µs to compress a value |
| --- | --- | --- |
| **One stream per link**, 512 KiB of history; 1, 4 and 32 values per frame | 2.76, 3.13, 3.34 | 12.1, 6.6, 5.2 |
| **One stream per topic**, 32 KiB of history, one value per flush | 3.00 | 29.7 |
| The same with 128 KiB | 3.03 | 31.8 |
| Each value alone | 1.55 | 12.1 |
| Each value with its topic's trained dictionary of 16 KiB | 3.25 | 20.1, and 56 ms to train |

- **One stream per link** is the default without ACLs. It gets cheaper as frames fill, which is when CPU is short.
- **Streams per topic** are the default with ACLs, because one tenant could otherwise probe another's content through frame sizes. **Wrong guess:** that they would compress worse. They
  compress better at low rates, but cost more than twice the CPU, probably in cache misses over 50 contexts.
- **Compressing once at the gateway** under a dictionary would pay 20 µs once instead of 5 to 12 µs twice, and would shrink the WAL. But every replica would then decompress, dictionaries would
  become replicated state that outlives deleted records, and each of thousands of topics needs training and retraining. It was not built. It is worth another look if the disk becomes the limit.

## Where it runs

It is a handler in the socket's pipeline, so it is on the core loop unless `transport.live_thread` is set. With client and replica loops, that loop no longer serves clients or partitions.
A worker of its own was rejected by reasoning: four hand-offs per write, each with a wake-up or a wait for the next poll, against a budget of 2 ms.

The sender's flow control counts uncompressed bytes. The simulator has no sockets, so it does not compress; `FrameCompressionTest` and every system test do.

## Random bytes

Headers alone shrink random values by a few percent, so the back-off's threshold is a tenth. In the steady state, 64 KiB of every 8 MiB are compressed.

## Result

`small` with `values=freight-json`, stock clients without authentication, on one idle 32-core machine; three alternating runs of 15 s.

| | Without (`dac2ca9`) | With (`c658afa`) | Target |
| --- | --- | --- | --- |
| WAN bytes per payload byte | 2.41 | 1.00 to 1.01 | 1.1 |
| Acknowledgement p99 | 55.0 to 55.8 ms | 55.1 to 57.4 ms | 2 ms more |
| Server cores | 5.94 to 6.01 | 6.50 to 6.84 | 25% more |

That is 1.00 WAN bytes per payload byte instead of 2.41, for 8 to 15% more CPU and 0.1 to 2.1 ms more p99 in each pair. Not measured on real processes:
the cost on random bytes, the streams per topic, and any rate near a broker's capacity.
