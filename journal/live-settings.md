# Live settings

**Problem.** The runbook's remedy for a harmful backfill needed a restart of the brokers that were recovering, and no setting changed the default retention.

**Decision.** The values are keys of the replicated metadata, so they survive a region's loss and reach a returning node without a message of their own. The options were compared by reasoning.

| Option | Why not |
| --- | --- |
| Reload the configuration file | Three separately managed regions would each need an edit during an incident. |
| Kafka's dynamic broker settings | They are per broker, and the names would not be Kafka's anyway. |
| Topics inherit a default when they are read, as in Kafka | One command with a wrong retention would delete the history of every topic. A new topic copies the default instead. |

Because defaults are copied, resetting a topic's setting would have returned it to the built-in 7 days, below a default of 30. So a reset takes the cluster's current default.

Two waits outlived their setting: a slice under a cap of 1 byte/s, and a scrub step at the least rate. Both now wake at least once a second (`PacingTest`, `ScrubberTest`).
