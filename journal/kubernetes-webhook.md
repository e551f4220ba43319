# The admission webhook

## Problem

Three clusters are drained by people who do not know of each other. A PodDisruptionBudget counts the
pods of one cluster, so three budgets of one pod each still let all three replicas of a partition
stop. Every voluntary stop has to reach the controllers' permit log instead.

## Where it runs

| Option | Result |
| --- | --- |
| A sidecar of the controller | Rejected on paper. It is down whenever the controller is evicted. The API server then answers 500, and `kubectl drain` retries only after 429, so draining a node that holds the controller and a broker would abort. An unreachable controller would also abort a drain instead of making it wait. |
| A Deployment with `failurePolicy: Ignore` | Rejected: it fails open. |
| A Deployment of two replicas with a disruption budget, `failurePolicy: Fail` | Chosen. It outlives the controller and answers 429 for it. It costs two small JVMs per cluster. |

Two details keep a drain alive while a replica itself is evicted. The replica serves for 5 s after
SIGTERM, until the Service has dropped it. And every response closes its connection, because the API
server would otherwise send its next review to a replica that is about to exit, and it does not retry.
Both were designed in; neither was measured by itself.

## Not deadlocking

The exemptions that matter while the webhook is down cannot be in the webhook. They are CEL match
conditions, which the API server evaluates: other pods (the operator's own among them), terminating
pods, ended pods, and the emergency annotation. Objects are matched by name, and a pod's ordinal is its
node id. So nothing depends on labels, which an Eviction lacks and a user can edit.

A dead controller cannot grant a permit for its own replacement. Its pod is therefore exempt when two
observers agree: the kubelet says unready, and the webhook gets no answer. A broker is exempt only if
its container is not running and no controller sees it as up.

## Requests that end halfway

The webhook keeps no state, since a retry may reach the other replica. That leaves two cases to the
reconciler:

- The user interrupts a drain. Its permit is granted later and would block both other regions for
  good. The reconciler withdraws its own grants after 30 s without use, which is six retries of
  `kubectl drain`. The withdrawal follows the normal protocol, so this timeout releases nothing by itself.
- The webhook allows a request, which then fails. The permit is confirmed and cannot be withdrawn, so the
  reconciler completes the stop. The obvious rule, "delete the pod of a STOPPING permit", would loop:
  the permit is also STOPPING while the replacement starts. The rule is that the permitted incarnation is
  still up after 15 s.

Deleting a volume claim takes effect only when its pod next ends, which could be during another
region's restart. So the claim's deletion is what takes the permit, and the reconciler then deletes the
pod at once.

## Waiting inside the review

A review waits up to 5 s for its permit. Without that, every `kubectl delete pod` would fail once, even
on a healthy cluster. The whole review has a 9 s timeout of its own, because the API server's timeout
would be a 500 and abort the drain. A paused controller (SIGSTOP) tests this.

## Results

One run on a heavily loaded 32-core machine; two brokers per region, 60 messages/s in total. All pods of
each cluster were on one node, and the three nodes were drained at once: nine gated restarts and six
operator evictions in 102 s, 5,948 sends, none failed, longest wait 794 ms.

## Rules in 0.3.0

### The webhook

| Request on a broker or controller | Answer |
| --- | --- |
| Eviction, deletion (also forced, or of a collection), image change | Allowed under a confirmed permit. It waits up to 5 s for one, then refuses with 429. |
| An eviction that a PodDisruptionBudget or a precondition forbids | Refused, without a permit. |
| A shorter grace period | An eviction's is ignored. A deletion's is refused, unless it is 0 or 1 s. |
| Deletion of its volume claim | The same, with a permit to lose the disk. None is needed for a stopped broker that is decommissioned or has never registered. |
| Eviction or deletion of a pod whose claim is being deleted | Needs that permit too, even if the pod does not run. |
| Any stop of a running pod whose StatefulSet was deleted | Refused until the operator has created it again and the pod is adopted. |
| Any of these while the controller is unreachable or isolated | Refused with 429, so a drain keeps retrying. |
| Any of these while no operator replica runs | Refused by the API server; a drain aborts. |
| A dry run | Allowed with a warning. It requests no permit. |
| Setting `activeDeadlineSeconds` | Refused. |
| The pod is terminating, or its container is not running | Allowed. The phase `Failed` does not count: `kubectl delete node` sets it on running pods. |
| The controller's pod is unready or `Failed`, and does not answer at its Service | Allowed. |

A pod's grace period is a year, because a node refuses SIGTERM while its last check is blocked. If a process still runs a
minute after its permit was confirmed, the operator kills it, once the gate passes again. Deleting a pod that is already
terminating with `--grace-period=1` or `--force` kills it without the gate.

A hung broker gets its permit without the gate. The operator then shortens the
pod's grace period to 1 s, so that it cannot resume first.

A refused request leaves its permit in the queue for 30 s, and a repeated request takes it up. The operator
withdraws a grant that nobody has used for 30 s, if its node is up. If an allowed request then fails for another reason,
the operator evicts the pod after 15 s, once the gate passes again and its disruption budgets allow it. It leaves a permit of `permit acquire` or of an
uninstallation alone, and a rollout waits for it. After an interrupted uninstallation,
revoke that permit.

The operator has two replicas and a disruption budget, and its own pods are not gated.

**In an emergency**, annotate a pod or volume claim with `stretchlog.io/skip-permit=true` and delete
it, a pod with `--grace-period=1`. That works without the operator and the controllers, and it can cost partitions their majority.
It is needed for the claim of a controller that is down, and for a pod that runs but never gets in sync.

The webhook cannot prevent node failures, node shutdowns and the kubelet's evictions under memory or
disk pressure. Replication alone covers those. If Kubernetes has tried in vain to remove a pod, as from
a failed node (the condition `DisruptionTarget`), the operator removes it under a permit.

Drain a node before you delete its Node object. Otherwise its pods leave their Services. A controller there
is not deleted while it accepts connections at its pod's address, and the region gets no permits meanwhile.
Shut that machine down, or delete the pod with `stretchlog.io/skip-permit`.
