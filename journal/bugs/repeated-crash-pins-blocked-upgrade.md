# A blocked upgrade kept a node down after several failed starts

Id: `repeated-crash-pins-blocked-upgrade`. An independent model tester found that the fix of [crash-applies-pending-upgrade](crash-applies-pending-upgrade.md) was incomplete. With one region down and an upgrade to a broken release waiting, a broker whose port was occupied for 12 s stayed down, and 27 groups were leaderless.

**Cause.** The gate exempts a dead node. The supervisor declined that grant only while a process was starting. In the backoff it confirmed the permit, after which every start used the requested release.

**Fix.** A task with a release declines the grant in the backoff too. Starts keep alternating until one registers.

**Test.** `SupervisorTest#exemptPermitDoesNotApplyAnUpgradeDuringTheBackoff` fails without the fix.

**Limit.** A cancellation or a restart of the supervisor [still kept the requested release](cancelled-upgrade-keeps-broken-release.md).
