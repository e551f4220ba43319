# Overload is judged as degradation

Script `k21-load-judged-as-degradation`, K21, which a model's review took from the benchmarks' results. Open for slowly growing loads; [a surge is now excused](../overload-control.md#verdicts-during-an-overload), and the script passed in its one run since.

- **Shows as:** while one region writes as fast as it can, a node counts as degraded in some runs, with no fault.
- **Likely cause, not traced:** a node's delays are compared with the other regions', so uneven load looks like a slow node.
- **Why it stays:** it delays and fails sends, but has lost no acknowledged record, and losses and wrong answers went first. [The design's attempts](../degraded-nodes.md) show how the thresholds were chosen.
