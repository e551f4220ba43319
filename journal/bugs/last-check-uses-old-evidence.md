# The last check confirmed a stop 2 s after a needed broker had exited

An independent model tester found it.

**Symptom.** A move's target hung, a broker of another region was killed during the confirmation, and the answer was `STOPPING`.

**Cause.** The probe waited 2.5 s for the hung node, up to three times, and the decision used the early answers of the others. A node that failed in a retry also kept its first answers. Moves use the same probe before they delete a source.

**Fix.** The probe asks again every node whose answer is older than 0.75 s, and omits the nodes that have failed. The decision also requires a session with each remaining voter.

**Test.** `LastCheckTest#crashDuringADelayedProbeFailsTheLastCheck`.

**Cost.** One more round trip after a slow probe. If answering nodes are slow, the evidence is as old as the slowest of them takes: refusing it would block the restart of a slow node for ever.

**Wrong guesses.** `checkReachability` does not fit the last check: it includes the targets of copying moves, which wait for the permit. A silent failure did not show the bug, because the peer was `degraded` by then.
