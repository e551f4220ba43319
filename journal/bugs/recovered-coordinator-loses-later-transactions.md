# A recovered coordinator lost later transactions

Script `recovered-coordinator-loses-later-transactions`, found by an independent model tester.

- **Showed as:** after `recover-from-single-copy` of an offsets shard, new commits were never delivered, and aborted records were.
- **Cause:** the shard rolled back an id's transaction number and epoch but kept its producer id. Partitions took the new markers for duplicates. Java 4 would have met its own later epochs.
- **Fix (level 3):** the survivor appends a command of its state machine just before the forced configuration. In a shard it aborts every open transaction and gives every id a random new producer id. The former producers get `PRODUCER_FENCED`, which Flink treats as final; it would retry `INVALID_PRODUCER_ID_MAPPING`.
- **Not as suggested:** a new id at the next InitProducerId is too late, because a running producer could still commit under a used number. The id's usual successor is no replacement, because the lost entries may have reached it.
- **Same mistake:** a transaction that was open across the recovery of one of its *partitions* could still commit without the records that the survivor lacked. A registration now carries the partitions' recovery generations, and the shard's leader aborts the transaction within 500 ms of learning of a later one.
- **Found by the new simulation** (seed 18): the abort that the recovery decides lists a partition whose open transaction is a later one. The orphan check then waited a minute. It now defers only for an open listing.
- **Tests:** `TransactionSimulationTest.singleCopyRecoveryExposesNoAbortAndLosesNoLaterCommit` (without the command, 6 of 20 seeds fail), `TransactionTableTest.recoveryAbortsTheOpenTransactionAndReplacesTheProducerId`, `TransactionsTest.recoveryOfAPartitionAbortsOnlyTheTransactionsThatHaveListedItBefore`.
- **Cost:** those open transactions are aborted even if the survivor had missed nothing, which it cannot know. Flink then loses that checkpoint's records. The plan says so.
