# The long promise check reported four things that were allowed

An independent model tester ran the supervised check for 31 minutes on `1248dd98`, with transactions, tiered topics and wiped disks, on eight cores that were 70% busy (over 80% in 24% of the samples):

```sh
harness/check_promises.py supervised --dir run --seed 2 --seconds 1860 --transactions --object-storage --java-rate 25 --librdkafka-rate 40
```

It exited with 1. No record was lost, and no transaction was torn. The tester traced each report to the checker.

| Report | Trace | Change, and its test in `test_check.py` |
| --- | --- | --- |
| `unexpected_exit` | `broker restart` killed a paused controller, which its supervisor does not log | That needs a pause, and its own or a rolling restart: `test_only_a_paused_controller_may_exit_…` |
| `permit_while_other_region_down` | The peer answered 0.8 s before the stop, in the same second | Probes record when an answer ends an outage: `test_a_peer_that_answers_…` |
| 10 waits of 21.9 s | With both brokers of its region stopped, a Java producer moved to a region that was then isolated | The history records a Java client's connects. Only a move out of an unusable region counts: `test_a_client_shares_the_outage_…` |
| 9 reorderings | The same producer, without idempotence, which `docs/clients.md` allows | Excused within 15 s of a move, or at a failure there; a duplicate is not: `test_a_move_to_another_region_…` |

A second tester planted errors, and found the first versions too lenient: any permit request of the region explained an exit, and any time in another region a reordering. Both are narrowed.

Two of the three scheduled wipes were skipped without a message, because no controller said in time that the region could be lost. They now appear among the errors.

**The copier's crash** was a heap corruption after a failed librdkafka producer was destroyed; it is not traced. Each instance is now a process that exits instead. None of 877 crashed.

**Not done.** The old history lacks the new events, so it cannot be checked again, and the long run has not been repeated.
