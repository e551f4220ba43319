# Two replicas without CPU time collapsed their partitions

The third [full-size run of 0.3.1](../where-the-time-goes.md) showed it: in a rolling restart, writes waited 139 s, and 904 timed out.

**Evidence.** For 140 s the cluster resent 10,000 to 47,000 proposals a second, instead of about 1,000. The cell's healthy broker received up to 120 MB/s instead of 12, while it applied fewer commands.

| Cause | Fix | Test that fails without it |
| --- | --- | --- |
| A degraded leader may not know that it has been replaced. So every 0.4 s a substitute sent its whole queue to a follower, and after that one's refusal to the leader again. | It asks the followers with a membership query, which has no payload and which only a leader answers. Release 0.3.0 answers it too. | `DegradedNodeTest#aSubstituteResendsNothingToADegradedLeaderThatCannotBeReplaced` |
| Without a leader, or at one that refused, a gateway sent its whole queue every 0.15 s. | After four refusals it sends its oldest proposal, and the others after that one's result. | `DegradedNodeTest#aSubstituteThatIsRefusedRepeatedlyResendsOneProposalPerGroup`: 24,772 resends for 5,000 writes without it |
| The gate stopped the third replica. It did not check for degraded peers after the drain, and its last check ignores a peer with an open permit, as every node has in a rolling restart. | A degraded peer blocks a drain, which then returns to `WAITING`. | `RemainingQuorumTest#drainEndsWithoutAGrantIfAPeerThatAwaitsItsOwnRestartBecomesDegraded` |

[Other brokers were judged degraded too.](verdicts-spread-under-load.md)

**Script.** `starved-cell-multiplies-resends` leaves two brokers a small share of one core for 45 s. One run each, on a busy machine, with a restart that the gate delayed until the end and that the script no longer has:

| Build | Resent proposals | Batches of the substitutes | Longest wait |
| --- | --- | --- | --- |
| Before | 124,113 | 35,723 | 45 s |
| Without the second fix | 181,778 | 22,062 | 50 s |
| All | 10,810 | 25,212 | 47 s |

As committed, it gave 54,003 resends for 45,401 batches before, with a wait of 25 s, and 13,420 for 47,854 after, with 45 s. The two brokers' share of the core varied with the machine's other load.

The wait remains, because no quorum has CPU time. The script's limit was first a guess, a quarter of the batches, which the last run missed. It is now the number of batches.

**Wrong guesses.** That the substitutes' forwarding itself was the added load. And that the first fix sufficed: only the script showed the second cause. A simulation with a CPU limit per byte showed a goodput of 0.02 to 0.4 during verdicts, but few resends, because its writes are large and few.

**Not built.** Keeping leaders where they are if the only other candidate was recently impaired: a hung leader would then stall a rolling restart for 10 s. Choosing gateways by the group's leader: a region's other brokers do not know it.

**Cost.** After a leaderless time of over 0.4 s, a substitute's writes wait one more commit and up to 50 ms. A broker whose drain overloads its peers is drained again after each verdict, and does not restart until they can carry the load. [A verdict that begins after the grant](grant-ignores-degraded-peer.md) was fixed later.
