# One user's commits erased other users' resets from the audit trail

Found by an independent model tester.

**Symptom.** A job that committed from 600 short connections removed an administrator's earlier reset from `events` in under 30 s.

**Cause.** A connection's first commit is an event, and a full category removed its oldest event, whoever had caused it.

**Fix.** `BoundedEventQueue` removes the oldest event of the principal with the most bytes. If none has over 1/32 of the category, age decides; otherwise thousands of short-lived principals would keep their single events for ever. It is a rule of `apply`, so it starts at feature level 3 of the controllers' own log.

**Tests.** `AuditTrailTest#onePrincipalDisplacesOnlyItsOwnEventsFromLevel3` and `#principalsWithFewEventsLoseThemByAge`.

**Cost.** A scan of the principals per removed event. Clients without authentication are one principal.
