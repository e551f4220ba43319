# An overload of the links stalled a returned region's consumers

Script `overload-stalls-gap-readers`, found by an independent model tester of capacity. 0.3.0 has it too.

- **Showed as:** while producers filled links of 100 Mbit/s, all 12 consumers at gaps waited 26 to 50 s.
- **Cause:** their reads share backfill's window, which an overload holds at 8 KiB. A transfer has at least one batch, here of 1 MB.
- **Fix:** for 10 s after any read of a gap has waited 5 s, the broker's transfers get at least 3 MB/s, divided among its sources. The rate falls once a link queues for 100 ms.
- **Test:** `OverloadedGapReaderTest`. Its longest wait is 10.8 simulated seconds; without the fix, no reader advances in 30 s.
- **Cost:** live writes lose up to 3 MB/s per broker with stalled consumers.
- **Rejected:** the tester's 2 MB/s per source whenever a consumer reads, which grows with the number of sources and also applies to readers that advance. With 2 MB/s per broker, the test waited 15.1 s.
- **Remains:** by arithmetic, more than about 30 stalled partitions with batches of 1 MB per broker exceed 15 s.
- **Seen, not traced:** in that test the goodput falls to 0.04 to 0.2 for 4 to 10 s after the return, with and without the fix.
