# One principal's refusals hid those of others

Recorded in the journal of the audit trail.

**Symptom.** A client that caused 100 refusals in 10 s kept every other principal's out of the trail and the log.

**Cause.** `RefusalThrottle` had one budget for all.

**Fix.** A full window still admits each other principal's first refusal, up to 200 events.

**Tests.** `RefusalThrottleTest#fullWindowAdmitsTheFirstRefusalOfAnotherPrincipal`.

**Cost.** Up to twice as many such events.
