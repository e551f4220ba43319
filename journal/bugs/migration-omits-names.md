# A migration omitted groups and topics without saying so

Script: `migration-omits-names`. Found by an independent model tester of groups and connectors.

MirrorMaker's default filters omit groups named `connect-*`, which are all Kafka Connect sinks, and topics named `*.replica` or `__*`. Neither the example configuration nor `migration check` knew of them.

The example now empties both filters. That is not enough: `ReplicationPolicy.isInternalTopic` excludes `__*`, `.*` and MirrorMaker's own names whatever the filters say. Its source also shows that `IdentityReplicationPolicy` renames every topic whose name ends in `heartbeats`. `migration check` reports both as blockers, and that is how the script passes, since it has a topic `__audit`. The check also reports a longer `offsets.retention.minutes`.

Tests: `MigrationTest.checkListsWhatWouldDiffer`, and `consumersContinueWithoutAGapAfterMirroring`, which copies `connect-sink` and `stock.replica`.
