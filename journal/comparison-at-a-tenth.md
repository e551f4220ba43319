# 0.3.0 against 0.3.1 on the same machines

## Question

At [full size](where-the-time-goes.md), writes resumed in 2.8 s against 0.9 s in 0.3.0, and more brokers were judged degraded. The hosts differed too, and one machine showed neither. Did the code cause it, and
is the [shared thread](shared-loop-thread.md) the part that did? Only machines whose traffic and hosts take CPU time can answer that. A tenth of the size is the smallest that has substitutes.
