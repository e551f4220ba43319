# A scale-down removed Services that brokers still advertised

Script: `scale-down-behind-load-balancer`. An independent model tester of Kubernetes found it. It is narrowed, and the case that remains is below.

With the chart's load balancer, 3 of 6 partitions were unwritable while the surplus broker was decommissioned.

**Cause.** The chart derived routes and Services from the desired count.

**Fix.** It also looks up the StatefulSet's size, and whether a broker's pod still advertises its Service, which covers `loadBalancer.enabled=false`.

**Alternatives and limits.** `helm rollback` and `helm template` do not look anything up, so they still remove the routes at once. Only an operator that owns the proxies would cover them, which was not attempted (`helm-template-removes-routes`).

**Test.** `KubernetesIT.scaleDownKeepsTheRoutesOfBrokersThatStillRun`. The script exits with 0 ("every partition accepts writes"). With `--control` it exits with 0.

**Cost.** Unused routes and Services stay until the next `helm upgrade`.

**Failed attempt without a lookup.** Manifests that are rendered without the cluster are the same whatever number of brokers runs, so they must route to every broker that can run. The chart was changed to do that, and its routes for 3 and 2 brokers were then equal. But a region of three brokers got 100 Services, and one HAProxy sent 200 queries per second instead of 6 to a mock DNS server that knew no name. Both backups of the last broker did not exist, and `loadBalancer.enabled=false` would still remove the routes at once. It was reverted: every installation would pay for a stall that `helm upgrade` avoids.
