# A lost Connect worker's tasks wait for five minutes

Script: `connect-task-waits-five-minutes`. An independent model tester of clients found it. It is open: no fix in the server exists.

With a region cut off, one sink read nothing for 306 s, and for 4.1 s with `scheduled.rebalance.max.delay.ms=0`.

**Cause.** The coordinator evicts the worker in time. Connect's leader then leaves its tasks unassigned for that delay.

**Fix.** None in the server. The leader, a worker, computes the assignment and the delay, and the coordinator only relays those bytes; no response carries the setting. Set it to 0.

**Alternatives and limits.** Rewriting the assignment in the coordinator would need the connectors and tasks, which only the workers know, and would contradict the leader's record of what it has assigned.
