# One `topic delete` deleted two topics

Reproducer: `topic-delete-retry`. Found by an independent model tester of gate and moves.

**Symptom.** The response was lost, an application created the topic again, and the repeated request deleted that too.

**Cause.** The command line repeated every request of unknown outcome, and a deletion named its topic only by name.

**Fix.** The command reads the topic's id once, and sends it with the deletion. Earlier controllers ignore the id, so it also compares the id before each attempt; `topic alter` does the latter. If a repeated write is refused, the error says that an earlier attempt may have taken effect.

**Tests.** `ClusterAdminTest`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** Two more reads per deletion. `topic create` still exits with 1 if only its response was lost. `topic alter` has no id in its request, so a recreation between its read and its write is not detected.
