# One request with repeated names hung a broker

Found by an independent model tester.

**Symptom.** A DescribeProducers or AddPartitionsToTxn request of 140 KB, from a user without any ACL, kept the core loop busy for minutes.

**Cause.** `KeyCollisionGuard` had a hand-written list of the arrays that Kafka's classes turn into hash tables, and both APIs were missing. n equal keys cost up to n^3 steps, before authorization.

**Fix.** `KeyedArrays` reads the `mapKey` fields of each request from the specifications in kafka-clients. Which request array feeds a table of the *response* is not in them, so that stays a list, but an API whose response has a table and no entry is refused, which fails its first test.

**Tests.** `RequestCostTest#collidingKeysCloseOnlyTheirConnection`, three new rows.

**Cost.** The first request of each API parses two small JSON files. AddPartitionsToTxn for over about 15,000 consecutive partitions of one topic closes its connection.
