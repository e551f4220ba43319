# The history checker took a slow peer for one that is down

Id: `checker-takes-slow-peer-for-down`. Found by the 31-minute plain run of `harness/check_promises.py` on `36082e7`, as two reports of `permit_while_other_region_down` for one stop. The checker was wrong.

- **Showed as:** broker 1 stopped 3.4 s after broker 3, back from a power loss, had begun to serve clients. Broker 3 had answered no Kafka probe yet.
- **Cause:** the logs show that the last check failed until broker 3 was in sync. Its cold process then took more than the probe's 0.7 s for TLS handshakes. The probe recorded that like a refused connection.
- **Also seen:** broker 3 was judged degraded, which did not block the stop, because its own permit was waiting behind broker 1's. That exception prevents a deadlock, and the gate's promise, a majority that is in sync, held.
- **Fix:** the probe records a connection that was accepted and then timed out. A peer is excused if it has just started, accepted probes in each of the 3 s before the stop, answers within 3 s after it, and has no injected fault.
- **Failed attempt:** one such probe and no injected fault. An independent model reviewer showed that this also excused a peer that hangs by itself, or has only just opened its port, and proposed the other conditions.
- **Test:** `test_only_a_started_peer_without_a_fault_may_answer_late`.
