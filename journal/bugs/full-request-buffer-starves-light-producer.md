# A full request buffer starved light producers

Script: `full-request-buffer-starves-light-producer`. Found by an independent model tester of the limits.

**Symptom.** Beside 40 producers with 4.8 MB outstanding each, one of 40 KB/s wrote 8 KB/s, and waited 55 s.

**Cause.** The Produce window shares fairly only among requests that have been read. A full request buffer gave each connection one frame per turn, whatever its size.

**Fix.** `RequestBudget` has a reserve of an eighth beyond the limit. A connection that holds less than an equal share of it is read without a turn, and so is any that holds under 17 KiB, such as a commit behind a held heartbeat. Turns are ordered by bytes, as in the window.

**Rejected, by reasoning.** Ordering the turns alone gives a light connection one frame per release of a large one. A share of the whole limit, as the note proposed, doubles the memory.

**Tests.** `ListenerTest.readsALightProducersPipelineWhileABacklogFillsTheRequestBuffer` and `RequestBudgetTest`.

**Script.** The light producer wrote 37 of 40 KB/s, and waited up to 9.1 s on saturated cores.

**Cost.** 16 MiB more of requests, and two atomic additions when a connection passes 17 KiB and returns.
