# A permit holder stopped without the last check

K19, known from the documents. It is narrowed: the second way below remains.

**Symptom.** With no controller leader, a process stopped 3 s after SIGTERM although it held a grant.

**Cause.** It waited for the last check only if its own metadata showed the grant. A grant that was committed just before the leader was lost still looked like `DRAINING`.

**Fix.** A process whose permit is active in any state waits for a leader's answer. A grant always follows a drain that the process has seen, unless it was dead, which `AbsenceDetector` covers, or its disk was full, in which case it adds nothing to a quorum.

**Test.** `PermitExitTest#processThatHasNotSeenItsGrantDoesNotStopWithoutTheLastCheck`, on simulated time.

**Cost.** Without a leader, a draining process needs SIGKILL.

**systemd.** The unit sent SIGKILL after 60 s, which no process can refuse. It now has `TimeoutStopSec=infinity`, so a hung process needs `systemctl kill`. `systemd-analyze verify` parses the unit; it has not been run since.

**Remains.** The kubelet sends SIGKILL when the pod's grace period ends. Every grace period is finite and a deletion can shorten it, so no value excludes this. Not tried: a very long period, which the operator shortens after a new confirmation. `system-tests/known-issues/k19-sigkill-after-blocked-last-check.py` shows it.
