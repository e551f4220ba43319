# A region has one vote: the controller and its gate

## Problem

Three schedulers move nodes without asking each other. Each partition has one replica per region, so two regions that each stop one "spare" broker can stop a partition. No operator that was studied coordinates this:

- Redpanda's operators elect a leader but replicate no restart decision. Its probes read health reports cached for up to 10 s and count replicas, not regions. Node drains skip the gate. Every operator holds all peers' credentials.
- Strimzi's stretch proposals use one central operator with manual failover, and its drain webhook fails open. Its serial roller takes two hours for 50 brokers.
- Confluent runs an operator per region and tells people to work one region at a time.

## Decision

One controller per region; the three are a Raft group whose log holds nodes, placement, moves and permits. A scheduler talks only to its own controller. Every voluntary stop needs a permit, decided on evidence newer than the request.

| Counterexample to an earlier draft | Rule | Test |
| --- | --- | --- |
| A wiped controller elects a lagging one, and a permit vanishes | Only `init` writes the voting disk ids; an empty disk joins as a learner | `GateTest.wipedControllerCannotMakeAPermitVanish` |
| One region is dark and a broker hangs, so nobody can supply evidence for the restart that would cure it | A dead node that keeps its disk is granted at once | `GateTest.hungBrokerMayBeRestarted...` |
| A permitted broker returns empty; the permit waits for sync and the move for the permit | Moves wait only for permits of other regions | `GateTest.permittedBrokerThatReturnsWithAnEmptyDisk...` |
| A withdrawal races a grant | Withdrawal and the last check are ordered by the log; a withdrawn grant counts until its process confirms | `GateTest.withdrawalThatRaces...`, `withdrawnGrantStaysCounted...` |
| A learner lags after catching up, a voter has a gap, and the source is deleted | The source stays until all new voters are gap-free past the final configuration | `MoveStepTest.sourceIsKept...` |

## Options

These were compared by reasoning; only the chosen ones were built.

**What the log holds.** Commands that every replica executes would put placement and the gate into the state machine, where two versions could diverge during an upgrade. Instead the leader computes deltas from a pending image, and replicas only apply them. The same bytes go to brokers and their disks. A version number is not enough to chain deltas: after a timed-out proposal, the leader computes different deltas with the same numbers, and a later one could apply on top of the wrong predecessor. Each entry therefore names a random id of its predecessor.

**Who drives a move.** The first plan had each partition leader converge on its own metadata. A leader with an old image could then undo a finished swap. Now the controller probes, and sends one step with the configuration index that it saw; the leader refuses it if the index has changed. Each step depends only on the placement and the real Raft configuration, so failover, cancellation and drift repair are the same code.

**What fresh evidence is.** A ReadIndex per group confirms the leader but says nothing new about an idle follower. Instead the probe goes to every replica. A member counts only if it answered in the leader's term, as the incarnation that the leader names. That covers deposed leaders and stale sessions with one request per broker. A group that is in a leadership transfer is asked again, twice at most; among hundreds, some always are.

**The last check.** If only the process rechecked on SIGTERM, a withdrawal could be confirmed just before the signal arrived. So the check is a state in the log, `STOPPING`, which the scheduler or the process obtains and which cannot be withdrawn.

**Dead or cut off.** The leader alone cannot tell. A node is dead only if no node reports a session with it while another node of its own region is reporting.

## What failed

- "Check both voter sets" deadlocked: a move recorded after a grant waited for the permit, whose last check waited for the move's target. An active permit now ignores a target that is still copying; that move cannot change voters before the permit ends.
- The fault simulation found the same cycle between a granted permit and the repair of a lost disk in another region. Replacing a lost replica removes no copy, so it no longer waits for permits.
- A restarted broker took clients as soon as its groups were open. Sends then waited up to 1,148 ms, because the start-up disk comparison was still running. It now waits until its replicas know their leaders.
- Status showed 57 of 15,048 healthy partitions as leaderless while leaders were being returned: the old leader had stopped reporting them and the new one had not reported yet. A leader now reports its hand-overs once.
- A copy that returns after a single-copy recovery may hold committed entries that the survivor lacks, and a crash could reopen it under its new identity. Brokers record durably which recovery they have purged for. This one was found by reasoning.
- A hung broker that resumed without controllers waited for the gate only if it had been without any session. In seed 215967 it had new sessions before it noticed the end of the old ones, and stopped under an exempt permit. `AbsenceDetector` now reports the end of the last session that is older than 5 s. A clock check for the pause was the alternative, but a suspended virtual machine's clock may stand still. Four other seeds of those 15,000 were the checker's error: the broker was decommissioned and in no group.

## A hung node that resumes

The promise check on real machines found a hole in the exemption. A broker was paused, got its permit at once while
another region's broker was restarting, resumed, rejoined its quorums, and stopped 1.4 s later on the pending SIGTERM.
The exemption was decided once, although its reason, that stopping the node changes nothing, can end.

| Option | Verdict |
| --- | --- |
| Only send SIGKILL to an exempt process | Built for our supervisor. Not enough: Kubernetes and systemd send SIGTERM and wait. |
| Let the process check its own copy of the metadata | A paused process has not seen its permit, so it would stop as one without. |
| Record the exemption in the permit; on SIGTERM the process always asks the controller leader | Chosen. Without an answer it stops after 3 s, unless it has been absent since it last reached a leader. |

Two resumed nodes in different regions would wait for each other, so the one that is being stopped, and otherwise the
older permit, goes first. The first planted bug, `exemption-after-resume`, survived 120 seeds: the model supervisors
never asked for a paused node. They now do, and 2 of 120 seeds catch it. The scripted tests cover the timings.
A scheduler that kills the process after its own timeout still bypasses the gate, like any crash.

## Numbers

| Run | Result |
| --- | --- |
| Simulated, 90 brokers, 15,000 partitions, 60 sends/s, 0.8 s process start (`FullScaleTest`) | Rolling restart of 93 nodes in 40 s; no failed send; longest wait 465 ms |
| Simulated churn in all regions, a third of the stops without the disk, 25 seeds of 90 s | No failed send, nothing lost, an in-sync majority at every check |
| Real processes, 18 brokers, 15,000 partitions, no client load, on a shared 32-core machine with a load average of 40 to 240 | `topic create` 7.5 s; status 80 to 120 ms; rolling restart of 21 nodes 166 s, mostly process start; about 2 s from the start of a drain to the grant. One run. |
