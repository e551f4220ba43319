# A broker exited without its last check after it had reconnected

Script: `reconnected-broker-exits-without-check`. Found by an independent model tester of the gate.

**Symptom.** A broker waited for the gate after SIGTERM, was isolated for 6 s, and reconnected. Its partition accepted writes again, and then it exited, while another replica was down.

**Cause.** Three unanswered requests without a session counted as a passed check, for good. The broker then waited up to 7 s for its clients.

**Fix.** A skipped check counts only while the process has no session with another region. Otherwise it takes its clients back and asks again. The wait for its clients now precedes the final decision.

**Test.** `SignalledStopTest#brokerThatReconnectsDuringItsDrainNeedsTheLastCheck`.

**What remains.** Once the broker has stopped accepting requests, it exits even if it reconnects. That takes up to `kafka.drain_timeout_ms` while writes are pending, and [the gate does not count on it](reservation-ends-before-brokers-stop.md) meanwhile.

**Cost.** None for a process that stays isolated.
