# An upgrade kept a dead broker's permit after its decommission

Script: `upgrade-keeps-dead-brokers-permit`. Found by an independent model tester of [the fix that caused it](repeated-crash-pins-blocked-upgrade.md).

- **Showed as:** a broker with a failed volume exited at each start during `supervisor upgrade`. After its decommission the permit stayed `GRANTED`, so no other region could restart a node, and `broker remove` waited behind the upgrade.
- **Cause:** the task declined its grant both during a start and in the backoff, so for ever, while its polls renewed the grant.
- **Fix:** declining in the backoff protects the node's replicas. It ends once the broker is decommissioned. A queued removal or disk replacement [must not end it](queued-wipe-applies-blocked-upgrade.md).
- **Test:** `SupervisorTest#upgradeDoesNotWaitForACrashingBrokerThatIsDecommissioned`.
- **Cost:** such a node then stays on the requested release, as after any permitted restart.
