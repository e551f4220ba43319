# Brokers of two regions stopped at once after a reservation had ended

Script: `reservation-ends-before-brokers-stop`. Found by an independent model tester of the gate.

**Symptom.** A broker passed its last check in a reserved region, and drained for 7 s. Meanwhile the region's controller restarted, which released the reservation, and a broker of another region was permitted to stop. 4 of 9 partitions lost their majority.

**Cause.** A stop under a reservation has no permit of its own, and its drain follows its last check. The draining broker was in sync, so the gate counted on it. The same held after `permit revoke` of a reservation, and for a process that reconnected after it had skipped the gate.

**Fix.** A process that will exit without another check says so in its probe responses, and the gate does not count on such a voter. That cannot deadlock, because the process waits for nothing but its drain's timeout.

**Test.** `SignalledStopTest#brokerThatPassedItsLastCheckCountsAsDownAfterTheReservation`, with a released and a revoked reservation.

**Rejected, without building them.** A permit for each stop under a reservation would outlive an uninstalled region, whose brokers may never return. Delaying the reservation's release misses a revocation and a process that skipped the gate.

**Cost.** One more field in the response, which 0.3.0 neither sets nor reads: the fix needs 0.3.1 on that node and on the controller leader.
