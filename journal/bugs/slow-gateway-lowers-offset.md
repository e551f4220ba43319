# A delayed commit replaced a later one across two gateways

Script: `slow-gateway-lowers-offset`. It is the case that [the order of connections](delayed-commit-changes-offset.md#only-a-connection-that-follows-the-last-commit) had left.

- **Showed as:** with round trips of 150 ms, a client gave a connection up after 20 ms and committed 100 at another gateway. The delayed commits of 10 and of 200 both replaced it.
- **Cause:** the coordinator subtracted the connection's age from the request's arrival, so the forwarding delay made the connection look newer than the last commit.
- **Fix:** before it accepts a commit by that comparison, the coordinator answers OPEN_TIME_REQUIRED with its clock. The gateway subtracts the connection's age at that response's arrival, and repeats the commit. Any delay now makes the connection look older. No clocks of two machines are compared, unless the coordinator has moved.
- **Wrong guess:** that an exact order needs a refusal of the client at each change of gateway. A round trip between the brokers suffices.
- **Rejected:** a send time from the gateway's clock, which may differ from the coordinator's by 5 s.
- **Test:** `CommitOrderTest.forwardingDelayDoesNotMakeAnAbandonedConnectionLookNew`.
- **Cost:** one more round trip for a partition's first commit at another gateway, unless its member or generation has changed. A connection that is opened within a one-way delay after the last commit is refused once.
- **Limits:** both brokers must run 0.3.1. Across a move of the coordinator, the order is still only as exact as the two coordinators' clocks.
