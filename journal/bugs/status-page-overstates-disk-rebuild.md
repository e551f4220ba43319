# The status page during a disk's rebuild

The page said that writes would survive another region's loss if no broker had more replicas out of sync than replicas with gaps.
A learner on an empty disk has gaps too, but does not vote, so the partitions stopped.

The two counts describe different sets, so no comparison of them is right. Each leader now reports whether all its voters follow the live tail,
and the controller counts the other partitions as `reducedQuorumCount`. `ReducedQuorumTest` compares that prediction with a real second failure.
A leader of 0.2.1 does not report it, so its lagging partitions count as reduced.
