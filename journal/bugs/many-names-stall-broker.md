# One request with 990,000 names stalled a broker for seconds

Seen by an independent model tester.

**Symptom.** A user without ACLs delayed the broker's other clients by 5 to 9 s, with each of five APIs. With 200,000 permitted names, the wait was up to 1.5 s on busy cores.

**Cause.** The limit of 1,000,000 fields was chosen for the integers of a Fetch. A name costs microseconds.

**Fix.** A request has at most 100,000 strings.

**Tests.** `RequestCostTest#requestWithTooManyNamesClosesOnlyItsConnection`.

**Cost.** A larger request closes its connection. One at the limit still takes a few hundred milliseconds.

**Wrong guess.** The denials' audit events were suspected, but permitted names cost about as much.
