# Long group names made a scrape crash the controller leader

Found by an independent model tester.

**Symptom.** With 2,000 groups whose names had 30,000 control characters, reading `/metrics` ended controllers with `OutOfMemoryError`, again after each restart.

**Cause.** Only the brokers' heaps bounded the listing that the leader collects and copies as JSON for every scrape.

**Fix.** Three bounds. A coordinator cuts names to 256 characters and a checksum, and sends no member ids in a listing. It stops at its shard's share of 2.4 million offsets and assigned partitions, and lists groups with members first; that also bounds the assignments that it parses. The leader keeps the most lagging groups up to 8 MiB of JSON. `omittedGroupCount` reports the rest, and `group list` then exits with 1.

**Tests.** `GroupInspectorTest`, `LagSurveyTest`.

**Cost.** `group list` is incomplete past about 50,000 groups. A client that fills a shard can hide the lag of groups in it. The new field is informational, so it needs no feature level.

**Wrong guess.** Truncation alone, as the note proposed, leaves the number of groups unbounded, and makes labels collide.
