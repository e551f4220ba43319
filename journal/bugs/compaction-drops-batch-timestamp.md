# Compaction made a record without a timestamp expire early

Found by a model's reading of the code; no script.

- **Showed as:** in simulation, with `compact,delete` and a retention of 120 s, such a record was gone after 60 s.
- **Cause:** a batch may mix records with and without timestamps. When compaction removed the former, the batch's maximum became -1, and its block expired by its older batches.
- **Fix:** while such a record remains, the batch keeps its maximum timestamp. Lookups already continue past a batch whose header promises more than its records have.
- **Test:** `ExpirationTest.recordWithoutATimestampKeepsTheAgeOfItsBatchAfterCompaction`.
- **Cost:** none.
