# A permit holder stopped without the last check

K19, known from the documents.

**Symptom.** With no controller leader, a process stopped 3 s after SIGTERM although it held a grant.

**Cause.** It waited for the last check only if its own metadata showed the grant. A grant that was committed just before the leader was lost still looked like `DRAINING`.

**Fix.** A process whose permit is active in any state waits for a leader's answer. A grant always follows a drain that the process has seen, unless it was dead, which `AbsenceDetector` covers, or its disk was full, in which case it adds nothing to a quorum.

**Test.** `PermitExitTest#processThatHasNotSeenItsGrantDoesNotStopWithoutTheLastCheck`, on simulated time.

**Cost.** Without a leader, a draining process needs SIGKILL.

**systemd.** The unit sent SIGKILL after 60 s, which no process can refuse. It now has `TimeoutStopSec=infinity`, so a hung process needs `systemctl kill`. `systemd-analyze verify` parses the unit; it has not been run since.

**The kubelet.** It sent SIGKILL 60 s after SIGTERM. The grace period is now a year, and `TerminationPlanner` shortens it only after a new confirmation, a minute after the first. The health probes got a period of their own, or a hung process would inherit the year.

- The plan was to refuse every shorter period. But a caller that always sets one, as `kubectl drain --grace-period` does, could then never drain. The webhook removes the field from an Eviction instead. The options of a deletion cannot be changed, so that is refused, unless it kills at once, just after its confirmation: the pod garbage collector needs that.
- A second, forced deletion of a terminating pod is not gated. The kubelet's own final deletion has the same form, and must work without the operator.

The old script sent SIGKILL itself, so no fix could pass it. It now runs `KubernetesIT#evictedBrokerIsNotKilledWhileItsLastCheckIsBlocked`, whose kubelet takes the period from the API server.
