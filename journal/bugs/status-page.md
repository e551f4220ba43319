# Six faults of the status page

Found by an independent model tester in a browser; no scripts. Its verdicts were right.

| It showed | Cause | Fix | Test in `StatusPageTest` |
| --- | --- | --- | --- |
| The only complete copy of a leaderless partition was "out of sync" | Only a leader reports lag, so the controller lists all replicas | The page says that it is unknown, and marks the brokers that are down or backfilling | `callsNoReplicaOfALeaderlessPartitionOutOfSync` |
| With a paused controller, panels asked for "a finalized upgrade", and regions "can be lost" | Every failed request got one guessed reason, and the badges were only dimmed | A panel shows its request's error, and the badges become "Unknown" | `panelShowsTheErrorOfItsRequest`, `withdrawsItsVerdictWhenTheControllerStopsAnswering` |
| Events beyond 50 vanished | No note | A count of the older ones | `rendersAFullSizeClusterWithBoundedLists` |
| A controller's restart emptied the last hour's charts | The samples are in memory | A starting controller copies the leader's | `StatusHistoryTest`, in the simulator |
| With the browser's clock 5 minutes behind, durations were 0 s | They compared two clocks | They use the response's `Date` header | `durationsDoNotDependOnTheBrowsersClock` |
| At 390 px the page was 617 px wide | The latency table did not scroll | It does | `showsBlockersWithoutHorizontalScrollingAt390Pixels` |

**Cost.** One request of up to 720 samples per start of a controller. A leader of 0.3.0 does not answer it, and a start of all three controllers still empties the charts. Durations have a resolution of 1 s.
`stretchlog status` and the API still list every replica of a leaderless partition.
