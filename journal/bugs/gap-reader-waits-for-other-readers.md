# A reader in a gap waits for the readers of other partitions

Id: `gap-reader-waits-for-other-readers`. Found by an independent model tester, on real processes. Fixed.

- **Showed as:** a region returned with gaps of 1 MB in 500 partitions, all of them read, over links of 10 Mbit/s. Consumers of one partition waited 23 to 30 s; without the other consumers, up to 3.5 s.
- **Cause:** waiting partitions take turns, and each turn is a transfer of 256 KiB or more.
- **No general fix:** a reader needs a whole batch. 500 batches of 1 MB take 200 s on those two links in any order.
- **Fix:** `ReaderShares` divides the bytes of 3 s among the waiting readers. The script waited 5.4 s in one run, and `GapReaderTest` 4.8 s instead of 21. Fast links keep large turns: at 50 MB/s, 500 readers get 256 KiB each. The catch-up measurements were not repeated.
- **The earlier concern:** dividing a transfer among the waiting readers. It would help with small batches like the script's 16 KB, of which one round takes 3.2 s at the links' full rate. It needs a limit per range in the copy request, and replaces large sequential reads and writes by small ones in every busy backfill, so it needs the catch-up measurements first.
