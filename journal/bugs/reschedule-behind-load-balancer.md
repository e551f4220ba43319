# A rescheduled broker was unreachable behind its load balancer

Reproducer: `reschedule-behind-load-balancer`. Found by an independent model tester of the operator's tools.

**Symptom.** The broker advertised HAProxy's host with a new port, on which nothing listened.

**Cause.** The supervisor drew new ports for a broker whose client address belongs to another process.

**Fix.** A broker with a `client_host` keeps its client and HTTP ports.

**Tests.** `SupervisorTest#brokerBehindALoadBalancerKeepsItsClientPort`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** Such a broker changes only its peer port.
