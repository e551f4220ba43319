# A held batch was stored after the refusal of its retry, and its successor twice

Script: `held-batch-follows-its-refusal`, which sends the Java client's requests itself. Suspected by reading [the lookup of invalid retries](../producer-archive.md#two-related-duplicates). No stock client has shown it: the window is about one retry backoff.

- **Showed as:** an isolated gateway held two batches. At another gateway the first had become too old, and got INVALID_TIMESTAMP. After the isolation both were stored, and the client's new epoch stored the second again.
- **Cause:** the lookup proved only that the batch was not stored yet.
- **Fix:** from feature level 3, the gateway first commits `cancel_batch`. The partition then refuses that producer id, epoch, sequence and record count with OUT_OF_ORDER_SEQUENCE, unless it is already stored. Its successors find a gap.
- **Rejected:** closing the whole epoch. The client keeps its epoch when it splits a batch, and a producer without a stored batch has no state to close. Validating a held batch again misses one that is already on a link. A flag in the lookup's header could come from a client, because 0.3.0 copies that byte.
- **Test:** `CancelledBatchTest`.
- **Cost:** one more commit per invalid batch of an idempotent Java producer, and one hash lookup per idempotent batch in a partition that has had one. Neither was measured. If the refusal is lost and the batch becomes valid, the client starts a new epoch.
- **Limits:** a partition keeps its latest 1,024 cancellations. Java before 2.5 gets none, because it gives the refused sequence to its next batch.
