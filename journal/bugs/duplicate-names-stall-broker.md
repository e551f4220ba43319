# One request with repeated names stalled a broker

Script: `duplicate-names-stall-broker`. Found by an independent model tester of guards and input.

## How it showed

A Produce request of 16 KB before any login held the core loop for 52 s of CPU time. DeleteTopics with one name 20,000 times had not ended after 60 s.

## Cause

Kafka's message classes keep keyed arrays in a table with linear probing, which grows by removing each element. With n colliding keys that costs about n^3 steps, in the parser and in every keyed response. Requests were also parsed before the login was checked.

Looking for the same mistake showed three more:

- `HashSet`s of classes that are not `Comparable` are quadratic for colliding keys: Metadata, DescribeConfigs, ListOffsets and Fetch.
- A request was charged for its bytes, but 16 KB of empty names are 400 KB of objects, and one connection could queue a thousand of them.
- CreateTopics, DescribeConfigs, DeleteAcls and ElectLeaders allocate far more per entry than the entry's size.

## Fix

| Invariant | Where |
| --- | --- |
| Before a login, only the login's requests are parsed | `FrameCodec.mayParseFrame` |
| The steps of filling a table are computed in linear time, and bounded, before Kafka's parser runs | `KeyCollisionGuard`, `ProbingCost` |
| A response whose order or keys differ from the request's is filled in linear time | `KeyedResults` |
| A waiting request is charged for its objects | `RequestParser`, `FrameCodec.chargeParsedSize` |
| Entries with large answers are counted first | `AdminLimits` |

## Rejected

These were compared by reasoning.

- Refusing repeated names. Distinct names can share a hash code, and distinct hash codes a slot. Topics that are named by id all have a null name, legitimately.
- A CPU time limit in the reader. One growth of the table runs between two reads, and can take minutes.
- At most 1,000 entries. Stock clients send more.

The first limit of 100 million steps refused DeleteRecords for 15,000 consecutive partitions, which takes 100.6 million.

## Tests and cost

`RequestCostTest`, and `SecurityTest.parsesOnlyTheLoginsRequestsUntilItIsComplete`. The script's probe now waits 0.0 and 0.1 s.

A request can still take the 120 million steps that consecutive partition indexes need. A Produce request with more than 16 topics is walked once more; with fewer, only its first four fields are.

## Ordinary names that are refused

Script: `similar-names-close-connection`. Names that end in a counter of 31 or more digits have consecutive hash codes, which form one run of slots. A port of `ProbingCost` gives these millions of steps; the limit is 500.

| Names | 3,000 | 5,000 | 10,000 |
| --- | --- | --- | --- |
| Decimal counter | 3 | 3 | 4 |
| Hexadecimal counter | 0 | 4 | 128 |
| Three letters | 0 | 0 | 0 |
| Base-36 counter | 87 | 2,027 | 27,578 |

At about 1 ns per step, admitting the last would stop the core loop for 27 s, so a higher limit is no fix. The tables are filled inside Kafka's generated parsers; a fix seemed to need parsers of our own.

It does not, for requests whose handlers only iterate. Above 1,000 entries, `TemporaryNames` gives the parser other names, and restores the real ones afterwards. That fixes CreateTopics, CreatePartitions, both AlterConfigs, ElectLeaders, DescribeLogDirs and DescribeProducers, at one string per entry. Test: `RequestCostTest.similarNamesAreAnswered`.

Produce, DeleteRecords, DeleteGroups, OffsetDelete and AddPartitionsToTxn stay open (`similar-groups-close-connection`). Kafka's error responses, or its coordinator library, build further tables from their names. Patching the table's class at run time would fix all of them; it was rejected because it must precede the class's first use in every JVM.
