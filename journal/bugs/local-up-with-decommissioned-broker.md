# `local up` failed with a decommissioned broker

Reproducer: `local-up-with-decommissioned-broker`. Found by an independent model tester of the operator's tools.

**Symptom.** After 180 s, the command reported that broker as not up, and stopped a healthy cluster. `broker list` showed it as `draining`.

**Cause.** Both took draining for a temporary state, but a decommissioned broker drains for good.

**Fix.** A decommissioned broker that is up counts as ready, and is listed as `decommissioned`.

**Test.** `LocalClusterCommandsTest` restarts a cluster with such a broker.
