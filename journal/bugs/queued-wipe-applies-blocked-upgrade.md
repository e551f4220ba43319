# A queued disk replacement applied a blocked upgrade

Script: `queued-wipe-applies-blocked-upgrade`. An independent model tester found it in [the fix for a dead broker's permit](upgrade-keeps-dead-brokers-permit.md).

- **Showed as:** with one region down, a crashed broker stayed on a release that could not start, and all 51 groups were leaderless.
- **Cause:** a removal or disk replacement that was only queued counted as having discarded the broker's data, although the gate refused it.
- **Fix:** only a decommission counts.
- **Test:** `SupervisorTest#exemptPermitDoesNotApplyAnUpgradeDuringTheBackoff`, with a queued wipe. The two cases that asserted the wrong behaviour are removed.
- **Cost:** those commands again wait behind the upgrade of a broker that keeps crashing, until it is decommissioned or the upgrade is cancelled.
