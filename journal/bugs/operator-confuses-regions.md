# The operator took another region's broker for its pod

A model code review found it. It was shown with the webhook and a fake controller, not on Kubernetes.

**Showed as.** With the same `brokers.firstId` in two regions, the second region's brokers cannot register, and exit. The eviction or deletion of such a pod, or of its volume claim, requested a permit for the first region's running broker. By reading, the controller refuses that to a scheduler token, so the pod blocks its node's drain; with the admin token or none, it drains the wrong broker.

**Cause.** `NodePod.findNode`, `Claims.isDiskUnused` and the permit requests identified a node by its id alone.

**Fix.** The webhook and the reconciler use `RegionAdminClient`, whose status has only their region's nodes, and which requests no permit for another region's. Such a pod counts as unregistered.

**Test.** `AdmissionReviewerTest.stoppedPodIsNotMistakenForAnotherRegionsBroker` and `podWithTheIdOfAnotherRegionsBrokerRequestsNoPermit`.

**Cost.** One status request before each permit request.
