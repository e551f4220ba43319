# A node that waited after SIGTERM blocked the repair that it waited for

An independent model tester found it.

**Symptom.** Its revoked permit stayed `WITHDRAWING`, and blocked the replacement of the full disk that failed its last check.

**Cause.** A process that had received SIGTERM never acknowledged a withdrawal.

**Fix.** Its failed last check ends the withdrawal, and it then requests a permit, which waits without counting as down. The controller decides this, because an acknowledgement by the process could overtake a successful answer. An unconfirmed grant [returns to `WAITING`](pause-lets-region-stop-at-once.md) by itself.

**Test.** `RepairProgressTest#signalledBrokerDoesNotBlockTheRepairThatItWaitsFor`. Two tests of `PermitLifecycleTest` had asserted that the old permit stays; they now follow the new one.

**Cost.** None.
