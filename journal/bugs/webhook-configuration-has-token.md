# The webhook's configuration contains its token

Open. Script: `webhook-configuration-has-token`. It remains from [webhook-token-in-url](webhook-token-in-url.md).

**Symptom.** Whoever may read `MutatingWebhookConfiguration` objects or the API server's log, and reaches the Service, can submit a review. The operator then requests and confirms a permit, and evicts the pod 15 s later. The gate and the disruption budgets still apply, and the operator cannot delete a volume claim.

**Why a direct call cannot be authenticated.** On Kubernetes 1.34.3, a mock webhook that asked for a client certificate got none, and no header with a credential. All that the API server sends therefore follows from the configuration and from the request, and a reader of the first can send the same bytes.

Nor can the operator ask whether a request is real. During its admission a request has changed no object, and a refused one, as every eviction is until the drain has ended, never does. The operator must drain before that, so it must act on a review alone.

**Attempt: an aggregated API.** The API server does authenticate to an `APIService`, and a webhook can name `kubernetes.default.svc` with that API's path. This was built with a mock operator, beside a real API server and namespace controller.

| | Result |
| --- | --- |
| A review | Arrived with the front proxy's client certificate, as `system:apiserver`. No token is needed. |
| Deleting an unrelated namespace while the mock ran | 7 s |
| The same while it was down | Not finished after 60 s: `NamespaceDeletionDiscoveryFailure` |
| From the mock's return until the `APIService` was available | 10 s |

So it closes the hole, but no namespace of the Kubernetes cluster could be deleted while no operator replica is ready. Deleting Stretchlog's own namespace removes the operator and leaves the `APIService`, which would make that state permanent. The chart would also need a binding in `kube-system`, to read the front proxy's CA. It was not kept.

**Rejected, without building them.**

| Option | Reason |
| --- | --- |
| Accept only the API server's addresses | Behind a tunnel or source NAT, its calls come from pods or machines. |
| A webhook that requests no permit, since [every SIGTERM passes the gate](../every-sigterm-passes-the-gate.md) | A forced deletion sends SIGKILL, a claim's deletion sends no signal, and a hung node handles none. These need a permit before their admission. |
| Do not complete a stop whose request never took effect | A forged review still drains the node, and its confirmed permit would block the other regions for good. |
