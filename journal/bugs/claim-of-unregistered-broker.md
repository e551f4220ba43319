# The claim of a broker that never started could not be deleted

Script: `claim-of-unregistered-broker`. An independent model tester of Kubernetes found it.

Every attempt was refused with "node 103 is not registered".

**Cause.** Only decommissioned brokers were exempt, and an unregistered node can get no permit.

**Fix.** The claim needs no permit if a current status does not list the node and its pod does not run.

**Alternatives and limits.** Exempting a running unregistered pod too was rejected: brokers that hold data are also unlisted after the controllers were formatted again. It needs `skip-permit`.

**Test.** `AdmissionReviewerTest.claimOfAnUnregisteredBrokerNeedsNoPermitUnlessItRuns`. The script exits with 0 ("persistentvolumeclaim "data-stretchlog-broker-103" deleted from stretchlog namespace"). With `--control` it exits with 0.

**Cost.** None.
