# A lowered request limit blocked the available partitions

A model's suspect from reading [`HeapBudget`](accepted-partitions-exhaust-heap.md). Shown on loopback sockets, with the limit lowered by the test.

- **Symptom:** while a request of 500 kB waited for an unavailable partition, a limit of 300 kB kept another connection's write to an available one unanswered.
- **Cause:** held requests may take half of the limit at the time of their failure, and stay until their timeout. The limit can fall to an eighth meanwhile. That of conversions had the same mistake.
- **Fix:** both limits stay half of their new value above the held bytes. No further request is held until these are under half of the limit, so it does not ratchet up.
- **Test:** `HeldRequestMemoryTest`.
- **Cost:** until the held requests end, each of the two buffers can exceed its share of the heap by at most their size.
- **Rejected:** failing the held requests. Their clients' retries could duplicate or reorder records.
