# Large batches became slow after the latency rose

Script: `large-batch-slow-after-latency-rise`. Found by an independent model tester of [the fix that caused it](large-batch-stalls-writes.md).

- **Showed as:** after the round trip had risen by 20 ms, or with jitter, 8 MB took 11 s on an unlimited link instead of 0.5 s.
- **Cause:** `FragmentWindow` took any delay above the session's lowest round trip for its own queue, and stayed at 32 KiB.
- **Fix:** it measures the round trip again periodically (f1803309).
- **Test:** `LargeCommandTest`. The script passed once with the rise and once with jitter.
- **An unmatched acknowledgement:** in one of five load runs before the fix, one acknowledgement matched no record at its offset. That run's details were not kept, so it cannot be classified, but the symptom has since been reproduced as [a success without an offset](k5-success-without-offset.md), and no loss was found.
  - Eight checked runs had twelve librdkafka producers, records of up to 8 MiB, links of 20 to 300 Mbit/s, latency changes, kills, pauses and cuts. Of 161,982 acknowledgements, 1,172 of records above 2 MiB, six in two runs matched no record. All six were of idempotent producers, had no offset, and were stored exactly once in each region. Two other runs ended without a check; one of them showed [a heap's exhaustion](large-batches-exhaust-heap.md).
  - A model code review found no way for fragments to change a result. They stay within one ordered, checksummed session, and a message is delivered only whole. A result comes from applying a committed entry, and is matched by origin and sequence. `OriginTable` skips a proposal that overtakes another, and a payload reference is checked against its CRC.
