# A KafkaJS send to several partitions succeeded with records missing

Script: `kafkajs-batch-lost-at-restart`. Found by an independent model tester of clients. **Open.**

- **Showed as:** after one planned restart, an awaited `send` of 20 records resolved with 6 or 14 of them never stored, with and without idempotence, also on 0.2.0. A SIGKILL did the same in 1 of 2 runs.
- **Cause, from reading:** KafkaJS's retry skips a broker that has already answered in that `send`, although the refused partitions have moved to it. The refusal after the forwarding grace period starts that retry.
- **Failed attempt:** storing the batch before answering NOT_LEADER_OR_FOLLOWER. In one run both producers still lost 6 records, and the one without idempotence had 18 duplicates. The reason was not found, and the change was undone.
