# Substitutes forwarded reads to a restarted replica that could not answer yet

Found by an independent model tester of limits, from the logs of a rolling restart.

- **Showed as:** deliveries in the restarting region waited 5.6 to 8.3 s, from the broker's first log lines on, although it had no clients yet.
- **Cause:** a substitute asked the nearest reachable replica. The restarted one waited for its snapshot or its missed entries, and its empty response is a definite answer.
- **Fix:** a replica ranks behind the other regions' until its broker has taken that partition's clients; only degraded ones rank lower. So forwarded reads follow the ramp too. Before, the cold broker served all of them from its first second.
- **Not chosen:** asking the next replica after a response with `is_end_outdated`. That response comes only at the end of a long poll.
- **Tests:** `SubstituteReadTest`, and `RoutingPolicyTest.asksARampingReplicaLastUnlessItHasTakenTheGroup`.
- **Cost:** the broker's reads cross regions until the end of its ramp, as they do while it is down.
