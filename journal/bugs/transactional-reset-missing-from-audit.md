# An offset reset inside a transaction was not audited

Found by an independent model tester.

**Symptom.** `send_offsets_to_transaction` lowered the offset of a group of which the producer was no member, without an event.

**Cause.** Only OffsetCommit was observed, but TxnOffsetCommit also accepts a generation of -1.

**Fix.** Both pass through `OffsetResets`. The event is created when the offsets are accepted, and says that they are in a transaction. Results are now matched by name and index: a client could make the former map's `TopicPartition` keys collide.

**Tests.** `OffsetAuditTest#transactionalCommitIsListedUnlessItAdvancesOrNamesAGeneration`.

**Cost.** Libraries that send no generation cause an event per connection, and after each abort that repeats lower offsets.
