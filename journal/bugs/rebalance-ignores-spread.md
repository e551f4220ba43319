# Rebalancing pinned topics that set their number of brokers

Reproducer: `rebalance-ignores-spread`. Found by an independent model tester of gate and moves.

**Symptom.** A topic with `stretchlog.brokers.per.region=10` on two brokers gave a third none of its replicas.

**Cause.** The setting was compared with 0, not with the number of brokers in use.

**Fix.** A topic may use another broker while it uses fewer than its setting. If the busiest broker has nothing to give, rebalancing tries the other overloaded ones.

**Tests.** `BrokerLoadsTest`, `MoveTest#addedBrokerIsFilledAlthoughTheBusiestBrokersReplicasCannotMove`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** While nothing can move, each overloaded broker costs one pass over the partitions every 2 s.
