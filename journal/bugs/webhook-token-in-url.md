# The webhook's token was in a printed URL

Script: `k28-webhook-token-in-url`. It is fixed by the second attempt.

A failed webhook call prints its URL to the user, who was already authorized to stop that pod. The token lets its holder submit reviews, and so restart the region's nodes under permits.

A webhook's `clientConfig` has only an address, a path and a CA bundle, and the error prints the first two. A client certificate or bearer token needs the API server's `--admission-control-config-file`, which a chart cannot set. Dropping the token would let every pod that reaches the Service do what only its holder can do now.

**Attempt, not kept.** The API server returns no error to the user for a webhook with `failurePolicy: Ignore`. So each rule got two webhooks. A mutating one had the token and that policy, and acquired the permit. A validating one had no token and failed closed; it admitted a stop only by confirming a permit again that was already confirmed.

In one run on Kubernetes 1.34, a pod's deletion passed under a permit, and without an operator the refusal printed no token. A review without the token requested no permit. But the operator processed it: it read the pod, asked the controller, and its answer showed whether the pod exists and has a permit.

That follows from the design: a webhook that fails closed has its URL printed, so it is either anonymous or reveals its token. The attempt lets every pod that reaches the Service occupy the reviews on which each drain depends, and load the controller.

**Second attempt.** The same two webhooks, but the anonymous one reads only an in-memory table of the requests that the first has admitted in the last 5 s, by operation, object and user. It calls neither the API server nor the controller, takes no review slot, keeps only those fields of a body, and has one refusal.

The design had overlooked that the operator has two replicas, and that the two calls of one request reach either.

| Way to the other replica | Verdict |
| --- | --- |
| A signed annotation, added by the mutating webhook | A deletion has no object to change |
| Session affinity on the Service | An API server can be configured to dial endpoints directly |
| A ConfigMap that both replicas watch | Chosen: one write per admitted request, and one key per object |

An anonymous caller can still learn whether a request that it guesses exactly was admitted in the last 5 s.

[The token is still in the webhook's configuration.](webhook-configuration-has-token.md)
