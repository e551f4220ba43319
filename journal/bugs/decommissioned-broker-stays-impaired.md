# A decommissioned broker stayed impaired

An independent model tester found it.

**Symptom.** A broker that went silent and was decommissioned kept `cluster_node_impaired` at 1, and its alert firing.

**Cause.** A silent node keeps its status until it has a session again.

**Fix.** The status, from which the metric comes, omits the impairment of a decommissioned broker that is unreachable.

**Test.** `ImpairedStatusTest#silentBrokerIsNotImpairedOnceItIsDecommissioned`.

**Cost.** None.
