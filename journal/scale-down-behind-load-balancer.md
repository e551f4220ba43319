# A scale-down removed Services that brokers still advertised

Script: `scale-down-behind-load-balancer`. An independent model tester of Kubernetes found it. It is narrowed, and the case that remains is below.

With the chart's load balancer, 3 of 6 partitions were unwritable while the surplus broker was decommissioned.

**Cause.** The chart derived routes and Services from the desired count.

**Fix.** It also looks up the StatefulSet's size, and whether a broker's pod still advertises its Service, which covers `loadBalancer.enabled=false`.

**Alternatives and limits.** `helm rollback` and `helm template` do not look anything up, so they still remove the routes at once. Only an operator that owns the proxies would cover them, which was not attempted.

**Test.** `KubernetesIT.scaleDownKeepsTheRoutesOfBrokersThatStillRun`. The script exits with 0 ("every partition accepts writes"). With `--control` it exits with 0.

**Cost.** Unused routes and Services stay until the next `helm upgrade`.
