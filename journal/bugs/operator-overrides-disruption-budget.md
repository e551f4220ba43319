# The operator deleted a pod whose eviction a disruption budget had refused

Found by a model review of the source. The API server runs admission before it checks budgets and preconditions (`EvictionREST.Create`). The webhook had therefore confirmed a permit, and after 15 s the operator completed the stop with a deletion, which no budget limits.

| Option | Verdict |
| --- | --- |
| End the permit when the eviction is refused | A confirmed permit needs the operator's token to be revoked, because another admitted request may be in flight. Each retry of the drain would also drain the node again. |
| Evaluate budgets in the webhook | Repeats the API server's rules, which change between versions |
| A dry run of the eviction, before the request and again before the confirmation | Chosen. The dry run passes the webhook without side effects. |

A budget can still close between the second dry run and the API server's check. The operator then completes the stop by eviction, which it repeats until the budget allows it; the permit blocks the other regions meanwhile, and the condition `Reconciled` says why.

Tests: `AdmissionReviewerTest#evictionThatABudgetRefusesConfirmsNoPermit`, `StopPlannerTest`, `KubernetesIT#drainThatADisruptionBudgetRefusesTakesNoPermit`.
